package system

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/test/system/rig"
)

// mixedSite is a site whose nodes can each run another program. Do gives its commands with this checkout's.
type mixedSite struct {
	*rig.Machines
	runs map[string]string // the program of each node, by its path
	ids  map[string]string // how the status shows each program

	histogram string // the one that editHistogram last gave the menu
}

// mixedRacks has the nodes of the site that is upgraded, by rack.
var mixedRacks = [][]string{
	{"store-0", "control-0", "farm-0", "readout-0"},
	{"store-1", "control-1", "farm-1", "readout-1"},
	{"store-2", "control-2", "farm-2"},
}

func thisProgram(t *testing.T) string {
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return program
}

// startMixed starts the nodes with one program. Each must have the index that follows the earlier ones of its role.
func startMixed(t *testing.T, scenario, program string, nodes []string) *mixedSite {
	m := &rig.Machines{Scratch: rig.New(t), Net: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)), Programs: map[string]*rig.Program{}}
	s := &mixedSite{Machines: m, runs: map[string]string{}, ids: map[string]string{}}
	hosts, text := map[string][]string{}, "dir: data\nscenario: scenario.yaml\n"
	for i, name := range nodes {
		role, _, _ := strings.Cut(name, "-")
		host := fmt.Sprint(s.Net, i+1)
		if role == "farm" {
			host = "{hosts: " + host + ", workers: 1}"
		}
		hosts[role] = append(hosts[role], host)
	}
	for role, list := range hosts {
		text += fmt.Sprintf("%s: [%s]\n", role, strings.Join(list, ", "))
	}
	s.Write("scenario.yaml", scenario)
	s.Write("site.yaml", text)
	s.Finish(s.StartAs(program, "site init site.yaml"), 0)
	t.Cleanup(func() {
		for name, p := range s.Programs {
			if _ = p.Wait(); t.Failed() { // the test's context has ended it
				t.Logf("%s:\n%s", name, p)
			}
		}
	})
	for _, name := range nodes {
		s.startWith(program, name)
	}
	return s
}

func (s *mixedSite) startWith(program, name string) {
	s.runs[name], s.Programs[name] = program, s.StartAs(program, strings.Replace(name, "-", " --site site.yaml --index ", 1))
}

// stop asks a node to end, and waits until it has.
func (s *mixedSite) stop(name string) {
	s.Signal(s.Programs[name], syscall.SIGTERM)
	s.Finish(s.Programs[name], 0)
	delete(s.Programs, name)
}

// give runs a command with a program. It must end with the status, and print the text.
func (s *mixedSite) give(program, command string, status int, text string) string {
	s.Helper()
	output := s.Finish(s.StartAs(program, command+" --site site.yaml"), status)
	if !strings.Contains(output, text) {
		s.Fatalf("`%s` does not say %q:\n%s", command, text, output)
	}
	return output
}

// upgradeState is the output of `upgrade check --json`.
type upgradeState struct {
	SiteVersion siteversion.Version   `json:"site_version"`
	Program     string                `json:"program"`
	Speaks      siteversion.Range     `json:"speaks"`
	CanGoBack   bool                  `json:"can_go_back"`
	CanFinish   bool                  `json:"can_finish"`
	Nodes       []userapi.NodeProgram `json:"nodes"`
}

func (s *mixedSite) checkUpgrade(program string) (state upgradeState) {
	s.Helper()
	if err := json.Unmarshal([]byte(s.give(program, "upgrade check --json", 0, "")), &state); err != nil {
		s.Fatal(err)
	}
	s.ids[program] = state.Program
	return state
}

func (s *mixedSite) status() model.Status { return rig.RowsOf[model.Status](s.Machines, "status")[0] }

// bringBack starts nodes that have ended, each with the given program, and waits until the new processes are ready.
func (s *mixedSite) bringBack(programs map[string]string) {
	s.Helper()
	for name, program := range programs {
		s.startWith(program, name)
	}
	for name, program := range programs {
		// The last heartbeat of the process that ended may still be on its way, so two must come.
		since := time.Now()
		for range 2 {
			s.Eventually(name+" ready", func() bool {
				status := s.status()
				n := status.Nodes[slices.IndexFunc(status.Nodes, func(n model.NodeStatus) bool { return n.Name == name })]
				fresh := n.Alive && n.Ready && n.Version == s.ids[program] && n.SilentS < status.Time.Sub(since).Seconds()
				if fresh {
					since = status.Time
				}
				return fresh
			})
		}
	}
}

// startTwin starts a site that takes the same collisions as run 1 of the scenario, and that nothing disturbs.
func startTwin(t *testing.T, scenario, program string) *mixedSite {
	twin := startMixed(t, scenario, program, []string{"control-0", "store-0", "store-1", "farm-0", "readout-0"})
	twin.give(program, "run start --wait 2m", 0, "")
	return twin
}

// wantTheEventsOf ends run 1, and checks that nothing was lost, and that it saved just what its twin did.
func (s *mixedSite) wantTheEventsOf(twin *mixedSite, program string) {
	s.Helper()
	s.give(program, "run stop --drain", 0, "")
	run := s.Runs()[0]
	if sum := run.Totals; run.Complete != run.Blocks || sum.DeadTime+sum.Incomplete+sum.Debug+sum.PartlyBuilt > 0 {
		s.Fatalf("%d of %d blocks are complete, with %+v", run.Complete, run.Blocks, sum)
	}
	twin.Eventually("as many blocks in the twin", func() bool { return twin.Runs()[0].Blocks >= run.Blocks })
	twin.give(twin.runs["control-0"], "run stop --drain", 0, "")
	saved := func(of *mixedSite, program string) []map[string]any {
		rows := objectsIn(s.Scratch, of.give(program, "events --run 1 --json", 0, ""))
		return slices.DeleteFunc(rows, func(row map[string]any) bool { return row["id"].(float64) >= float64(run.IDs.End) })
	}
	expectSameRows(s.Scratch, "the list of saved events", saved(twin, twin.runs["control-0"]), saved(s, program))
	s.give(program, "scrub", 0, "")
	s.give(program, "audit --run 1", 0, "")
	s.Logf("%d events in %d blocks, of which both sites saved the same %d", run.IDs.Len(), run.Blocks, run.Totals.Saved)
}
