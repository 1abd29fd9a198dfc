package readout

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/pace"
)

const ringBytesVariable = "KESTREL_RING_BYTES"

// replaceOutdated ends a board program that an earlier readout started with other settings, such as other boards.
// It waits until no run is open, since a run's events may be in that program's ring.
func (p *boardProgram) replaceOutdated(ctx context.Context, inRun func() bool) {
	for signal := syscall.SIGTERM; ctx.Err() == nil; signal = syscall.SIGKILL {
		processes, setting := p.outdated()
		if len(processes) == 0 {
			break
		}
		p.Log.Warn("the board program is out of date, and is replaced once no run is open", "it_has", setting)
		p.note(func() {
			p.hindrance = &model.Obstacle{Cause: fmt.Sprintf("its board program was started with %s, and is replaced once the readout has no open run", setting)}
		})
		for inRun() && p.locked() && pace.Sleep(ctx, programCheck) { // one that has died is replaced at once
		}
		for _, process := range processes {
			if ctx.Err() == nil {
				_ = process.Signal(signal) // a process that survives is found again by the next pass
			}
			_ = process.Release()
		}
		for began := time.Now(); p.locked() && time.Since(began) < programLastPause && pace.Sleep(ctx, programCheck); {
		}
	}
	p.note(func() { p.hindrance = nil })
}

// endFormer ends the board program that this readout started when it had another number, and so another folder.
func (p *boardProgram) endFormer(ctx context.Context, inRun func() bool) {
	if p.FormerDir == "" {
		return
	}
	former := &boardProgram{Env: p.Env}
	former.Dir = p.FormerDir
	processes, _ := former.outdated() // only now, since another readout of this machine may take that folder later
	for len(processes) > 0 && inRun() && pace.Sleep(ctx, programCheck) {
	}
	for _, process := range processes {
		if ctx.Err() == nil {
			_ = process.Signal(syscall.SIGTERM)
		}
	}
	for began := time.Now(); former.locked() && time.Since(began) < programLastPause && pace.Sleep(ctx, programCheck); {
	}
	for _, process := range processes {
		if ctx.Err() == nil {
			_ = process.Kill() // most likely it has ended
		}
		_ = process.Release()
	}
}

func (p *boardProgram) locked() bool {
	folder, err := p.lock()
	if err == nil {
		_ = folder.Close() // only read
	}
	return errors.Is(err, unix.EWOULDBLOCK)
}

// outdated lists the processes that hold the folder's lock and were started with a setting that the site no longer has.
// It also returns that setting.
func (p *boardProgram) outdated() (processes []*os.Process, setting string) {
	folder, err := os.Stat(p.Dir)
	if err != nil || !p.locked() {
		return nil, ""
	}
	all, _ := procfs.AllProcs() // a program that cannot be seen is still checked by the boards that it attaches
	settings := p.settings()
	for _, proc := range all {
		environment, _ := proc.Environ()
		stale := staleSetting(environment, settings)
		if stale == "" {
			continue
		}
		process, _ := os.FindProcess(proc.PID) // a pidfd, so that a later process with the same ID is never signalled
		if held, err := os.Stat(fmt.Sprintf("/proc/%d/fd/3", proc.PID)); err == nil && os.SameFile(held, folder) {
			processes, setting = append(processes, process), stale
		} else {
			_ = process.Release()
		}
	}
	return processes, setting
}

// staleSetting returns an entry of an environment that contradicts the settings, or "". A ring that is larger than
// needed is no contradiction.
func staleSetting(environment []string, settings map[string]string) string {
	for _, entry := range environment {
		name, value, _ := strings.Cut(entry, "=")
		want, set := settings[name]
		has, _ := strconv.ParseInt(value, 10, 64)
		needs, _ := strconv.ParseInt(want, 10, 64)
		if set && value != want && (name != ringBytesVariable || has < needs) {
			return entry
		}
	}
	return ""
}
