package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
)

// The load was measured with four farm nodes, of which two could not bear it.
func TestALoadIsSharedAmongTheNodesThatItWasMeasuredWith(t *testing.T) {
	for name, leave := range map[string]func(*stopQuestion, *ledger.Member){
		"retired": func(_ *stopQuestion, m *ledger.Member) { m.Standing = model.Retired },
		"drained": func(q *stopQuestion, m *ledger.Member) { m.Drain.Until = q.Now },
		"dead":    func(q *stopQuestion, m *ledger.Member) { delete(q.Pulses, m.Node.Name()) },
	} {
		for ago, refused := range map[time.Duration]bool{5 * time.Second: true, 10 * time.Second: false} {
			roll := rollOf(smallSite())
			r := newRoster(len(smallSite()), roll.Began)
			r.nodes = roll.Pulses
			r.noteWorking(model.Status{Nodes: []model.NodeStatus{{Name: "farm-3", Alive: true, Ready: true, Standing: model.Present}}}, roll.Now.Add(-ago), loadLag(2*time.Second))
			roll.countsUntil = r.countedOn()
			q := newStopQuestion(roll, smallSite(), "farm-2")
			leave(q, &q.members[slices.IndexFunc(q.members, func(m ledger.Member) bool { return m.Node.Name() == "farm-3" })])
			q.status.Loads = []model.Load{{Resource: model.FarmResource, Load: 0.61}}
			q.checkLastNodes(func(string) bool { return false }, model.Buffer{})
			if got := fmt.Sprint(q.obstacles); strings.Contains(got, "122% of the farm") != refused || q.fleeting != refused {
				t.Errorf("%v after a node is %s, the next retirement meets %s", ago, name, got)
			}
		}
	}
}

func TestALoadThatIsNotKnownDoesNotCountAsNone(t *testing.T) {
	for name, c := range map[string]struct {
		age     time.Duration
		rates   model.Rates
		load    float64
		refused bool
	}{
		"the run has just begun":   {time.Second, model.Rates{Known: true}, 0, true},
		"the beam is not measured": {time.Hour, model.Rates{Known: true, Input: 100}, 0, true},
		"no readout is heard":      {time.Hour, model.Rates{}, 0, true},
		"there is no beam":         {time.Hour, model.Rates{Known: true}, 0, false},
		"the load is known":        {3 * time.Second, model.Rates{Known: true, Input: 100}, 0.1, false},
	} {
		for _, node := range []string{"farm-0", "store-0"} {
			q := newStopQuestion(rollOf(smallSite()), smallSite(), node)
			q.status.Run, q.status.Rates = &model.RunInfo{}, c.rates
			if q.status.Run.Start = q.Now.Add(-c.age); c.load > 0 {
				q.status.Loads = []model.Load{{Resource: model.FarmResource, Load: c.load}}
			}
			q.checkLastNodes(func(string) bool { return false }, model.Buffer{})
			if len(q.obstacles) > 0 != c.refused || q.fleeting != c.refused {
				t.Errorf("%s: retiring %s meets %v", name, node, q.obstacles)
			}
		}
	}
}

// With a readout_buffer of 20 s, a true load of 0.77 first reads as 0.61. Three of four farm nodes could not bear it.
func TestAFirstReadingOfTheLoadIsNotTrusted(t *testing.T) {
	for name, c := range map[string]struct {
		age, offset time.Duration
		load        float64
		refused     bool
	}{
		"a first reading":       {6 * time.Second, 0, 0.61, true},
		"a far lower one":       {6 * time.Second, 0, 0.1, false},
		"a settled one":         {8 * time.Second, 0, 0.74, false},
		"a fill's second run's": {6 * time.Second, time.Hour, 0.61, false},
	} {
		q := newStopQuestion(rollOf(smallSite()), smallSite(), "farm-0")
		q.readoutBuffer = 20 * time.Second
		q.status.Run, q.status.Rates = &model.RunInfo{OffsetNs: int64(c.offset)}, model.Rates{Known: true, Input: 100}
		q.status.Run.Start, q.status.Loads = q.Now.Add(-c.age), []model.Load{{Resource: model.FarmResource, Load: c.load}}
		q.checkLastNodes(func(string) bool { return false }, model.Buffer{})
		if len(q.obstacles) > 0 != c.refused || q.fleeting != c.refused {
			t.Errorf("with %s, a retirement meets %v", name, q.obstacles)
		}
	}
}
