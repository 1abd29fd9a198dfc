package control

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
)

func TestTheFarmGetsTheTimeThatASlowCheckTakes(t *testing.T) {
	sc := scenario.Default()
	sc.Cluster = scenario.Cluster{Readout: 1, Farm: 1, Store: 3, Control: 1, Racks: 3}
	s := sitefile.Local(sc, t.TempDir()).Site
	const answerAfter = 100 * time.Second
	for refusal, want := range map[string]error{"other rows": rpc.ErrConflict, "": nil} {
		synctest.Test(t, func(t *testing.T) {
			began, node := time.Now(), s.Of(site.Farm)[0]
			l := &leader{roster: newRoster(len(s.Nodes), began), commitWanted: pace.NewWakeUp(), tasksWaiting: pace.NewWakeUp()}
			l.term.Ledger = must(ledger.Open(ledger.Config{Nodes: s.Nodes, NewID: "id"}, nil, began))
			call := func() {
				answers := nodeapi.MenuAnswers{Node: node.Name(), Program: program.ID()}
				if time.Since(began) >= answerAfter {
					answers.Refusals = map[string]string{"v": refusal}
				}
				l.roster.hear(nodeapi.Heartbeat{Node: node, Program: program.ID()}, time.Now())
				l.algorithms.farm.hear(answers)
			}
			call()
			go func() {
				for pace.Sleep(t.Context(), time.Second) {
					call()
				}
			}()
			err := l.askFarm(t.Context(), "v", true)
			for errors.Is(err, rpc.ErrNotReady) {
				err = l.askFarm(t.Context(), "v", true)
			}
			if !errors.Is(err, want) || time.Since(began) < answerAfter || time.Since(began) > answerAfter+userapi.MenuWait {
				t.Errorf("after %v, with an answer due in %v, the answer is %v", time.Since(began), answerAfter, err)
			}
		})
	}
}

func TestAFarmThatHasYetToCallHasNotConsented(t *testing.T) {
	var f farmMenus
	f.ask("v")
	if _, _, patience := f.objections("v", map[string]string{"farm-0": program.ID()}); patience != firstAnswerWait {
		t.Errorf("it waits %v", patience)
	}
}
