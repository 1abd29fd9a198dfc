package system

import (
	"encoding/json"
	"fmt"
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

// A copy of the test binary under one of these names stands for another build of a user's program.
const lacksAlgorithm, changedAlgorithm = "kestrel-lacking", "kestrel-changed"

func init() {
	if strings.HasSuffix(os.Args[0], lacksAlgorithm) {
		return
	}
	scale := 1.0
	if strings.HasSuffix(os.Args[0], changedAlgorithm) {
		scale = 1.001
	}
	trigger.Register(trigger.Spec{
		Name: "first_muon", Version: 1, Stage: 1, Columns: []string{"pt"}, Needs: []string{"muons"},
		New: func(trigger.Setup) trigger.Algorithm {
			// It panics on an event without a muon.
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) { out.Add(scale * in.Needs[0].Values[0]) })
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

func TestFarmNodesThatCannotRunAMenuAreNamedAndGetNoneOfItsWork(t *testing.T) {
	s := rig.New(t) // not parallel: a file that any process has open for writing cannot be run
	defer s.UpWith(rig.Small)()
	s.Write("menu.yaml", strings.Replace(firstMuonMenu("protected"), "stage1: [{algorithm: first_muon", "stage1: [{algorithm: muons}, {algorithm: first_muon", 1))
	s.Run("run start --dir data", 0)
	others := []*rig.Program{joinAs(s, lacksAlgorithm, 7), joinAs(s, changedAlgorithm, 8)}
	versions := map[string]bool{}
	for _, n := range s.StatusNow().Nodes {
		versions[n.Version] = true
	}
	if len(versions) != 3 || versions[""] {
		t.Errorf("the nodes have versions %v", versions)
	}
	out := s.Run("menu switch menu.yaml --dir data", 1)
	for _, want := range []string{"farm-7 (", `no algorithm "first_muon"`, "farm-8 (version 1 of algorithm first_muon gives other rows"} {
		if !strings.Contains(out, want) || strings.Contains(out, "farm-0") {
			t.Errorf("the refusal lacks %q: %s", want, out)
		}
	}

	s.Run("node retire farm-7 --dir data", 0)
	s.Run("node retire farm-8 --dir data", 0)
	s.Run("menu switch menu.yaml --dir data", 0)
	s.Run("node present farm-7 --dir data", 0)
	s.Run("node present farm-8 --dir data", 0)
	s.AwaitAlarmOn("menu_unrunnable", model.Party{Kind: model.PartyNode, Name: "farm-8"})
	switched := s.StatusNow()
	s.Eventually("decisions under the new menu", func() bool { return len(rejectedUnder(s, switched.Menu)) > 20 })
	s.StopAndAudit()
	for line := range strings.Lines(s.Run("blocks --programs --json --dir data", 0)) {
		var b struct {
			Menu             string
			Events           int
			Programs, Shares []any
		}
		if err := json.Unmarshal([]byte(line), &b); err != nil || b.Menu == switched.Menu && b.Events > 0 && b.Shares == nil && !slices.Equal(b.Programs, []any{switched.Nodes[0].Version}) {
			t.Errorf("%v: %s", err, line)
		}
	}
	for _, command := range []string{"replay", "export"} {
		if out := s.Finish(s.StartAs(s.Path(changedAlgorithm), command+" --dir data"), 1); !strings.Contains(out, "gives other rows") {
			t.Errorf("%s by the changed program gave %s", command, out)
		}
	}
	for _, node := range others {
		s.Signal(node, syscall.SIGTERM)
		s.Finish(node, 0)
	}
}
