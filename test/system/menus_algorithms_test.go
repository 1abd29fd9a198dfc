package system

import (
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
	"valmont.example/kestrel/trigger"
)

// A copy of the test binary with one of these names appended stands for another build of a user's program.
const lacksAlgorithm, changedAlgorithm = "kestrel-lacking", "kestrel-changed"

// isBuild looks at the end of the executable, and not at its name, which a release does not keep.
func isBuild(name string) bool {
	self, err := os.Open(os.Args[0])
	if err != nil {
		return false
	}
	defer func() { _ = self.Close() }() // it was only read
	if _, err := self.Seek(-int64(len(name)), io.SeekEnd); err != nil {
		return false
	}
	end, _ := io.ReadAll(self)
	return string(end) == name
}

func init() {
	if isBuild(lacksAlgorithm) {
		return
	}
	scale := 1.0
	if isBuild(changedAlgorithm) {
		scale = 1.001
	}
	trigger.Register(trigger.Spec{
		Name: "first_muon", Version: 1, Stage: 1, Columns: []string{"pt", "scale"}, Needs: []string{"muons"},
		New: func(trigger.Setup) trigger.Algorithm {
			// It panics on an event without a muon.
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) { out.Add(scale*in.Needs[0].Values[0], scale) })
		},
	})
}

// firstMuonMenu has a sound protected line, and a broken one of this priority.
func firstMuonMenu(priority string) string {
	return `name: ` + priority + `
streams: {jets: {priority: protected}, study: {priority: ` + priority + `}}
lines:
  - {name: jet, stream: jets, stage1: [{algorithm: clusters, cuts: [et > 50]}]}
  - {name: broken, stream: study, stage1: [{algorithm: first_muon, cuts: [pt > 1e6]}]}
`
}

func TestBrokenLineCostsOnlyItself(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	defer s.UpWith(rig.Small)()
	s.Write("protected.yaml", firstMuonMenu("protected"))
	s.Write("low.yaml", firstMuonMenu("low"))
	algorithm := model.Party{Kind: model.PartyAlgorithm, Name: "first_muon"}

	s.Run("run start --dir data --menu protected.yaml", 0)
	before := s.StatusNow().Menu
	s.AwaitAlarmOn("algorithm_failing", algorithm)
	s.Eventually("a jet in debug and in its stream", func() bool {
		return strings.Contains(s.Run("events --json --dir data", 0), `"streams":["jets","debug"]`)
	})
	if s.StatusNow().Menu != before {
		t.Error("a protected line went off by itself")
	}
	if out := s.Run("menu off brokne --dir data", 1); !strings.Contains(out, "it has jet, broken") {
		t.Errorf("a wrong name gave %s", out)
	}
	s.Run("menu off broken --dir data", 0)
	s.AwaitAlarmOn("lines_off", model.Party{Kind: model.PartyLine, Name: "broken"})

	s.Run("menu switch low.yaml --dir data", 0)
	s.AwaitAlarmOn("lines_off", algorithm)
	if history := s.Run("history --dir data", 0); !strings.Contains(history, "off: broken; algorithm first_muon keeps failing") {
		t.Errorf("the history is\n%s", history)
	}
	off := s.StatusNow().Menu
	s.Eventually("decisions with the line off", func() bool { return len(rejectedUnder(s, off)) > 0 })
	if totals := s.StopAndAudit().Totals; totals.Unexamined["study"] == 0 || totals.Unexamined["jets"] > 0 || totals.Debug == 0 {
		t.Errorf("the totals are %+v", totals)
	}
}

func TestEventsThatKillOrHangCostOtherStreamsNothing(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("clean.yaml", rig.Small+"beam: [{for: 3s}]\n")
	s.Write("bad.yaml", rig.Small+"beam: [{for: 3s}]\nbad: {fatal: 0.01, poison: 0.2}\n")
	s.Run("fill clean.yaml --report clean.json", 0)
	s.Run("fill bad.yaml --report bad.json", 0)
	clean, bad := s.Report("clean.json"), s.Report("bad.json")
	for _, stream := range []string{"muons", "jets", "charm"} {
		if bad.Streams[stream] != clean.Streams[stream] || bad.Debug == 0 {
			t.Errorf("%s has %d events beside %d in debug, and %d with none", stream, bad.Streams[stream], bad.Debug, clean.Streams[stream])
		}
	}
}

// joinAs starts one more farm node, from a copy of this program that differs from it.
func joinAs(s rig.Scratch, name string, index int) *rig.Program {
	self, err := os.ReadFile("/proc/self/exe")
	if err == nil {
		err = os.WriteFile(s.Path(name), append(self, name...), 0o700)
	}
	var free net.Listener
	if err == nil {
		free, err = net.Listen("tcp", "127.0.0.1:0")
	}
	if err != nil || free.Close() != nil {
		s.Fatal(err)
	}
	node := s.StartAs(s.Path(name), fmt.Sprintf("farm --dir data --index %d --port %d", index, free.Addr().(*net.TCPAddr).Port))
	s.Eventually(name+" in the status", func() bool {
		return slices.ContainsFunc(s.StatusNow().Nodes, func(n model.NodeStatus) bool { return n.Name == fmt.Sprint("farm-", index) && n.Alive })
	})
	return node
}

// The farm runs the program that gave the command, as a release. So it does not matter which algorithms a node's or a
// reader's own program has.
func TestAProgramsOwnAlgorithmsBecomeAReleaseThatEveryNodeAndReaderUses(t *testing.T) {
	rig.NeedsCores(t, 6) // ten nodes, and commands that each copy and hash the whole test binary
	s := rig.New(t)      // not parallel: a file that any process has open for writing cannot be run
	defer s.UpWith(rig.Small)()
	text := `name: own
streams: {all: {priority: protected}, scaled: {priority: protected}}
lines:
  - {name: muon, stream: all, stage1: [{algorithm: muons}, {algorithm: first_muon, cuts: [pt > 0]}]}
  - {name: scaled, stream: scaled, stage1: [{algorithm: muons}, {algorithm: first_muon, cuts: [scale > 1]}]}
`
	s.Write("menu.yaml", text)
	s.Write("cut.yaml", strings.Replace(text, "pt > 0", "pt > 0.001", 1))
	s.Run("run start --dir data", 0)
	others := []*rig.Program{joinAs(s, lacksAlgorithm, 7), joinAs(s, changedAlgorithm, 8)}
	as := func(program, command string, status int) string {
		return s.Finish(s.StartAs(s.Path(program), command+" --dir data"), status)
	}
	releases := func() int { return len(rig.JSONRows[model.ReleaseInfo](s, "release list")) }
	// savedTo counts the events that the menu in force has saved to a stream, once it has saved twenty in all.
	savedTo := func(stream string) int {
		under := `"menu":"` + s.StatusNow().Menu
		s.Eventually("events saved under the new menu", func() bool { return strings.Count(s.Run("events --json --dir data", 0), under) > 20 })
		return strings.Count(s.Run("events --json --dir data --stream "+stream, 0), under)
	}

	checked := s.Run("menu check menu.yaml --dir data", 0)
	if out := as(lacksAlgorithm, "menu switch menu.yaml", 1); !strings.Contains(out, "with the program that registers them") || releases() != 0 {
		t.Errorf("with no release in force, a program that lacks the algorithm gives %s", out)
	}
	s.Run("menu switch menu.yaml --dir data", 0)
	if !strings.Contains(checked, s.StatusNow().Menu) {
		t.Errorf("menu %s is in force, and the check said %s", s.StatusNow().Menu, checked)
	}
	s.Run("node retire farm-0 --dir data", 0)
	s.Run("node retire farm-1 --dir data", 0)
	as(lacksAlgorithm, "menu switch cut.yaml", 0)
	if savedTo("scaled") > 0 || releases() != 1 {
		t.Error("a node has used its own algorithm, or a change of cuts has not kept the release in force")
	}
	before := s.StatusNow().Menu
	const note = "another build than this program"
	if !strings.Contains(as(changedAlgorithm, "menu switch "+before, 0), note) || strings.Contains(as(changedAlgorithm, "menu switch cut.yaml", 0), note) {
		t.Error("a rebuilt program must say so exactly if the menu runs an earlier build")
	}
	if s.StatusNow().Menu == before || savedTo("scaled") < 20 || releases() != 2 {
		t.Error("the changed program's command has not given a new release and a new version")
	}
	if totals := s.StopAndAudit().Totals; totals.Debug > 0 {
		t.Errorf("the totals are %+v", totals)
	}
	for _, program := range []string{lacksAlgorithm, changedAlgorithm} {
		as(program, "audit", 0)
	}
	as(lacksAlgorithm, "export", 0)
	for _, node := range others {
		s.Signal(node, syscall.SIGTERM)
		s.Finish(node, 0)
	}
}
