package judge

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/sample"
	"valmont.example/kestrel/trigger"
)

func init() {
	examples := func(fault menutest.Fault) func() []event.Event {
		return func() []event.Event { return []event.Event{*toy{Pt: []float64{3}, Fault: fault}.View(1, 1)} }
	}
	for name, fault := range map[string]menutest.Fault{"hangs": menutest.Spin, "panics": menutest.Panic, "works": 0, "exits": 0} {
		trigger.Register(trigger.Spec{
			Name: name, Version: 1, Stage: 1, Columns: []string{"n"}, Needs: []string{"toy_particles"}, Examples: examples(fault),
			New: func(trigger.Setup) trigger.Algorithm {
				if name == "exits" {
					os.Exit(3)
				}
				return trigger.Func(func(in *trigger.Input, out *trigger.Table) { out.Add(float64(in.Needs[0].Len())) })
			},
		})
	}
	trigger.Register(trigger.Spec{
		Name: "picky", Version: 1, Stage: 1, Columns: []string{"pt"}, Needs: []string{"toy_particles"}, Examples: examples(0),
		New: func(trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
				if len(in.Event.Offsets) != menutest.Boards {
					os.Exit(3)
				}
				out.Add(in.Needs[0].Values[0])
			})
		},
	})
}

func TestFingerprintsSurviveAnyAlgorithm(t *testing.T) {
	t.Parallel()
	text := menutest.Text + "  - {name: all, stream: extra, stage1: [{algorithm: hangs}, {algorithm: exits}, {algorithm: panics}, {algorithm: works}]}"
	got, err := Fingerprints(t.Context(), menutest.Parse(t, text))
	if err != nil || len(got["hangs"]) != 16 || got["hangs"] == got["works"] || got["exits"] != menu.FatalFingerprint || len(got["panics"]) != 16 || got["works"] == got["panics"] {
		t.Errorf("got %v: %v", got, err)
	}
}

func TestAnAlgorithmThatExitsOnForeignEventsIsKnownByItsExamples(t *testing.T) {
	t.Parallel()
	// Another gain stands for another program's code.
	of := func(gain string) string {
		got, err := Fingerprints(t.Context(), menutest.Parse(t, menutest.Text+"  - {name: l, stream: extra, stage1: [{algorithm: picky}]}\ncalibration: {toy_gain: "+gain+"}"))
		if err != nil {
			t.Fatal(err)
		}
		return got["picky"]
	}
	if first, changed := of("1"), of("2"); first == changed {
		t.Errorf("both have the fingerprint %q", first)
	}
}

func TestChangedAlgorithmJudgesNothing(t *testing.T) {
	r := newRig(t, PoolConfig{Workers: 1})
	own, err := Fingerprints(t.Context(), r.menu)
	// Another gain stands for another program's code.
	other, otherErr := Fingerprints(t.Context(), menutest.Parse(t, menutest.Text+"calibration: {toy_gain: 1.000001}"))
	if err = errors.Join(err, otherErr); err != nil || maps.Equal(own, other) {
		t.Fatalf("got %v and %v: %v", own, other, err)
	}
	for want, stored := range map[string]map[string]string{"": own, "toy_particles": other} {
		b, out := r.load(toy{}), make([]parcel.Outcome, 1)
		if b.Menu, err = r.menu.WithFingerprints("another program", stored); err != nil || b.Menu.Version != r.menu.Version {
			t.Fatal(err)
		}
		_, err := r.Judge(t.Context(), b, out)
		if changed, _ := errors.AsType[menu.ChangedError](err); changed.Algorithm != want || out[0].Reason.Final() != (want == "") {
			t.Errorf("got %v and %v, want a change in %q", out[0].Reason, err, want)
		}
		if !strings.Contains(string(b.Menu.Text), stored["toy_sum"]) {
			t.Errorf("the text to store is\n%s", b.Menu.Text)
		}
	}
}

func TestAMenuWithTheFingerprintsOfAnEarlierKestrelStillJudges(t *testing.T) {
	// Those had no entry for stage two's constants. Some left borrowed examples out, and some said that they had them.
	m := menutest.Parse(t, "{name: m, stage2_calibration: {toy_gain: 2}, streams: {s: {priority: protected}}, lines: [{name: l, stream: s, sample: 1, stage2: [{algorithm: borrower}]}]}")
	for events, count := range map[string]int{"": sample.FixedEvents, menu.WithBorrowed: sample.FixedEvents + 1} {
		for surplus, want := range []parcel.Reason{parcel.Saved, parcel.Unjudged} {
			former, r := map[string]string{}, newRig(t, PoolConfig{Workers: 1})
			menu.Fingerprint{Hash: fmt.Sprintf("%016x", xxh3.HashString(strings.Repeat("0x1p+00 \n", count+surplus))), Events: events}.AddTo(former, "borrower")
			b, out := r.load(toy{}), make([]parcel.Outcome, 1)
			b.Menu, _ = m.WithFingerprints("earlier", former)
			if _, err := r.Judge(t.Context(), b, out); out[0].Reason != want {
				t.Errorf("with %v it gave %+v and %v", former, out, err)
			}
		}
	}
}

func init() {
	trigger.Register(trigger.Spec{Name: "borrower", Version: 1, Stage: 1, Columns: []string{"x"}, Needs: []string{"works"}, New: func(trigger.Setup) trigger.Algorithm {
		return trigger.Func(func(_ *trigger.Input, out *trigger.Table) { out.Add(1) })
	}})
}
