package rig

import (
	"encoding/json"
	"fmt"
	"slices"
	"syscall"

	"valmont.example/kestrel/internal/proto/model"
)

// The methods of this file are for a site that `kestrel up` or `kestrel fill` keeps in the folder "data".

// Up starts a command such as "up --dir data", and returns once the site is ready.
func (s Scratch) Up(line string) (stop func()) {
	up := s.Start(line)
	s.Await(up, "ready: ")
	return func() {
		s.Signal(up, syscall.SIGTERM)
		s.Finish(up, 0)
	}
}

// UpWith starts a scenario's cluster, with no run.
func (s Scratch) UpWith(scenario string) (stop func()) {
	s.Write("site.yaml", scenario)
	return s.Up("up site.yaml --dir data")
}

// WhileUp starts the site again, for as long as do takes.
func (s Scratch) WhileUp(do func()) {
	stop := s.Up("up --dir data")
	do()
	stop()
}

// JSONRows runs a command such as "run list" with --json, and decodes its rows.
func JSONRows[Row any](s Scratch, command string) []Row {
	s.Helper()
	return rowsIn[Row](s.Run(command+" --json --dir data", 0))
}

// StatusNow returns the site's status.
func (s Scratch) StatusNow() (now model.Status) {
	if err := json.Unmarshal([]byte(s.Run("status --json --dir data", 0)), &now); err != nil {
		s.Fatal(err)
	}
	return now
}

// AwaitAlarmOn waits until an alarm names a party.
func (s Scratch) AwaitAlarmOn(name string, party model.Party) {
	s.Helper()
	s.Eventually(fmt.Sprint("the alarm ", name, " on ", party), func() bool {
		return slices.ContainsFunc(s.StatusNow().Alarms, func(a model.Alarm) bool { return a.Name == name && slices.Contains(a.Parties, party) })
	})
}

// NewestRun returns the run with the highest number, or the zero value if there is none.
func (s Scratch) NewestRun() (run model.RunInfo) {
	for _, listed := range JSONRows[model.RunInfo](s, "run list") {
		if listed.Number > run.Number {
			run = listed
		}
	}
	return run
}

// AwaitRuns waits until the newest run meets a condition.
func (s Scratch) AwaitRuns(what string, holds func(newest model.RunInfo) bool) {
	s.Helper()
	s.Eventually(what, func() bool {
		listed := JSONRows[model.RunInfo](s, "run list")
		return holds(listed[len(listed)-1])
	})
}

// StopAndAudit stops the run, waits until it has drained, and replays it.
func (s Scratch) StopAndAudit() model.RunInfo {
	s.Run("run stop --dir data", 0)
	s.Eventually("the run drained", func() bool { return s.NewestRun().Drained })
	s.Run("replay --dir data", 0)
	return s.NewestRun()
}
