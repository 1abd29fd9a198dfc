package health

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

var start = time.Unix(1000, 0)

func TestSilenceIsUnknownBeforeItIsANo(t *testing.T) {
	farm := site.Node{Role: site.Farm}
	heard := Pulse{}.Next(&nodeapi.Heartbeat{Node: farm, Ready: true}, start)
	for name, c := range map[string]struct {
		pulse             Pulse
		began, asked, now time.Duration
		want              Answer
	}{
		"just heard":                   {heard, 0, 0, time.Second, Yes},
		"heard before the question":    {heard, 0, time.Millisecond, time.Second, Unknown},
		"late":                         {heard, 0, 0, 2 * time.Second, Unknown},
		"silent":                       {heard, 0, 0, 5 * time.Second, No},
		"silent while control was not": {heard, time.Minute, 0, time.Minute + time.Second, Unknown},
		"not yet met":                  {Pulse{}, 0, 0, time.Second, Unknown},
		"never met":                    {Pulse{}, 0, 0, 5 * time.Second, No},
	} {
		v := View{Listener: Listen(10, start.Add(c.began)), Asked: start.Add(c.asked), Now: start.Add(c.now), Pulses: map[string]Pulse{"farm-0": c.pulse}}
		if got := v.Works(farm.Name()); got.Answer() != c.want {
			t.Errorf("%s: the answer is %d (%v)", name, got.Answer(), got)
		}
	}
}

func TestOnlyLastingOrExplainedUnreadinessIsANo(t *testing.T) {
	store := site.Node{Role: site.Store}
	v := View{Listener: Listen(10, start), Pulses: map[string]Pulse{}}
	for _, step := range []struct {
		at   time.Duration
		beat nodeapi.Heartbeat
		want Verdict
	}{
		{0, nodeapi.Heartbeat{Ready: true}, 0},
		{time.Second, nodeapi.Heartbeat{}, Pausing},
		{2 * time.Second, nodeapi.Heartbeat{Boot: 2}, Unready},
		{3 * time.Second, nodeapi.Heartbeat{Ready: true}, 0},
		{4 * time.Second, nodeapi.Heartbeat{Obstacle: &model.Obstacle{Lasting: true}}, Pausing | Refusing},
	} {
		v.Now = start.Add(step.at)
		v.Pulses["store-0"] = v.Pulses["store-0"].Next(&step.beat, v.Now)
		if got := v.Works(store.Name()); got != step.want {
			t.Errorf("after %v the verdict is %q", step.at, got)
		}
	}
}

func TestAFarmNodeIsNotBlamedForStoresThatAreDown(t *testing.T) {
	beat := &nodeapi.Heartbeat{Node: site.Node{Role: site.Farm}, Ready: true}
	beat.Metrics.Gauges = map[string]float64{model.StoreUnreached + "/store-1": 1}
	v := View{Listener: Listen(3, start.Add(-time.Hour)), Now: start, Pulses: map[string]Pulse{"farm-0": {Heartbeat: beat, At: start}}}
	v.Stores = []site.Node{{Role: site.Store}, {Role: site.Store, Index: 1, Rack: 1}}
	for i, want := range []Verdict{0, itMissesStores} {
		v.Pulses[v.Stores[i].Name()] = Pulse{Heartbeat: &nodeapi.Heartbeat{Node: v.Stores[i], Ready: true}, At: start}
		if got := v.Works(beat.Node.Name()); got != want {
			t.Errorf("with %d stores up, the verdict is %q", i+1, got)
		}
	}
}

func TestADispatchersWordThatItHasNoBuildersMustLast(t *testing.T) {
	var b Builders
	now := start
	hear := func(seconds int, beats ...nodeapi.Heartbeat) Answer {
		for range seconds {
			now = now.Add(time.Second)
			for _, beat := range beats {
				b.Hear(&beat, now)
			}
		}
		return b.Uses(0, now)
	}
	some, none := nodeapi.Heartbeat{Builders: ids.Of(ids.One(0))}, nodeapi.Heartbeat{NoBuilders: true}
	got := [...]Answer{hear(1), hear(10, some, none), hear(10), hear(2, none), hear(4, none), hear(10), hear(1, none)}
	if want := [...]Answer{Unknown, Yes, Unknown, Unknown, No, Unknown, Unknown}; got != want {
		t.Errorf("the answers are %v, want %v", got, want)
	}
}
