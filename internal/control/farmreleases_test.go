package control

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/util/pace"
)

func TestAMenuWithAReleaseWaitsForEnoughOfTheFarm(t *testing.T) {
	sc := scenario.Default()
	sc.Cluster = scenario.Cluster{Readout: 1, Farm: 10, Store: 3, Control: 1, Racks: 3}
	s := sitefile.Local(sc, t.TempDir()).Site
	const setUp, never = 90 * time.Second, 10 * time.Minute
	for name, c := range map[string]struct {
		load           float64
		refusing, hung int
		want           error
		after          time.Duration
	}{
		"all are ready":                        {after: setUp},
		"one hangs":                            {hung: 1, after: setUp + mostStragglerWait},
		"one refuses":                          {refusing: 1, after: setUp},
		"two refuse, and the load is unknown":  {refusing: 2, want: rpc.ErrConflict, after: setUp},
		"four refuse, and six carry the beam":  {load: 0.4, refusing: 4, after: setUp},
		"four refuse, and the beam needs them": {load: 0.5, refusing: 4, want: rpc.ErrConflict, after: setUp},
		"four hang, and the beam needs them":   {load: 0.5, hung: 4, want: rpc.ErrNotReady, after: never},
		"half refuse, under a trickle of beam": {load: 0.01, refusing: 5, want: rpc.ErrConflict, after: setUp},
		"the farm is overloaded":               {load: 3, after: setUp},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				l := &leader{roster: newRoster(len(s.Nodes), began), commitWanted: pace.NewWakeUp(), tasksWaiting: pace.NewWakeUp()}
				l.term.Ledger = must(ledger.Open(ledger.Config{Nodes: s.Nodes, NewID: "id"}, nil, began))
				go func() {
					for ok := true; ok; ok = pace.Sleep(t.Context(), time.Second) {
						for i, node := range s.Of(site.Farm) {
							answers := nodeapi.MenuAnswers{Node: node.Name()}
							if time.Since(began) >= setUp && i >= c.hung {
								answers.Refusals = map[string]string{"v": map[bool]string{true: "other rows"}[i < c.refusing]}
							}
							l.roster.hear(nodeapi.Heartbeat{Node: node, Loads: []model.Load{{Resource: model.FarmResource, Load: c.load}}}, time.Now())
							l.algorithms.farm.hear(answers)
						}
					}
				}()
				err := l.checkSetUp(t.Context(), "v")
				for errors.Is(err, rpc.ErrNotReady) && time.Since(began) < never {
					err = l.checkSetUp(t.Context(), "v")
				}
				if took := time.Since(began); !errors.Is(err, c.want) || took < c.after || took > c.after+firstAnswerWait {
					t.Errorf("after %v the answer is %v", took, err)
				}
				if err != nil && !strings.Contains(err.Error(), "farm-0, farm-1") {
					t.Errorf("the nodes are not named in %q", err)
				}
			})
		})
	}
}

func TestAMenuIsPreparedAlthoughItRefusesTheComingBlocksPayloads(t *testing.T) {
	s := sitefile.Local(scenario.Default(), t.TempDir()).Site
	synctest.Test(t, func(t *testing.T) {
		l := &leader{roster: newRoster(len(s.Nodes), time.Now()), commitWanted: pace.NewWakeUp(), tasksWaiting: pace.NewWakeUp()}
		l.term.Ledger = must(ledger.Open(ledger.Config{Nodes: s.Nodes, NewID: "id"}, nil, time.Now()))
		l.algorithms.farm.ask("v")
		l.algorithms.farm.ask("v.old")
		for _, node := range s.Of(site.Farm) {
			l.roster.hear(nodeapi.Heartbeat{Node: node}, time.Now())
			l.algorithms.farm.hear(nodeapi.MenuAnswers{Node: node.Name(), Refusals: map[string]string{"v": "", "v.old": "another format"}})
		}
		if progress, err := l.prepare(t.Context(), "v.old"); err != nil || !progress.Enough {
			t.Errorf("the answer is %+v, %v", progress, err)
		}
	})
}

func TestANodeThatRestartsIsAskedOnlyAboutTheMenusThatAreWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var f farmMenus
		f.ask("last week's")
		for range 15 {
			f.ask("in force")
			time.Sleep(time.Second)
		}
		if asked, _ := f.hear(nodeapi.MenuAnswers{Node: "farm-0"}); len(asked) != 1 || asked[0] != "in force" {
			t.Errorf("it is asked about %v", asked)
		}
	})
}
