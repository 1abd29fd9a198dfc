package judge

import (
	"maps"
	"os"
	"strings"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

// Both algorithms end their process on the fixed events, and add a byte to the model file each time. Only one has an example.
func init() {
	spec := trigger.Spec{Name: "foreign", Version: 1, Stage: 1, Columns: []string{"x"}, New: func(trigger.Setup) trigger.Algorithm {
		return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
			if len(in.Event.Offsets) != menutest.Boards {
				mark()
				os.Exit(3)
			}
			out.Add(1)
		})
	}}
	trigger.Register(spec)
	spec.Name, spec.Examples = "foreign_with_example", func() []event.Event { return []event.Event{*toy{}.View(1, 1)} }
	trigger.Register(spec)
	trigger.Register(trigger.Spec{Name: "marks_set_up", Version: 1, Stage: 1, Columns: []string{"x"}, New: func(trigger.Setup) trigger.Algorithm {
		mark()
		return trigger.Func(func(_ *trigger.Input, out *trigger.Table) { out.Add(1) })
	}})
}

func mark() {
	if f, err := os.OpenFile(os.Getenv(modelVariable), os.O_WRONLY|os.O_APPEND, 0); err == nil {
		_, _ = f.WriteString("x")
		_ = f.Close()
	}
}

func marks() int {
	text, _ := os.ReadFile(os.Getenv(modelVariable))
	return len(text)
}

func TestANodeMeetsNoEventThatWasFatalWhenTheMenuWasStored(t *testing.T) {
	for _, algorithm := range []string{"foreign", "foreign_with_example"} {
		write := newModel(t)
		m := stored(t, "{algorithm: "+algorithm+"}")
		confirmed.Clear()
		write("")
		if err := Check(t.Context(), m); err != nil {
			t.Fatal(err)
		}
		if got, err := newRig(t, PoolConfig{Workers: 1}).stageOneOf(m); got != parcel.Parked || err != nil || marks() > 0 {
			t.Errorf("%s gave %v and %v, after %d deaths", algorithm, got, err, marks())
		}
	}
}

func TestAMenuThatDoesNotNameItsFingerprintsEventsStillRuns(t *testing.T) {
	newModel(t)
	m := stored(t, "{algorithm: foreign_with_example}")
	hashes := maps.Clone(m.Fingerprints)
	maps.DeleteFunc(hashes, func(key, _ string) bool { return strings.Contains(key, " ") })
	if hashes["foreign_with_example"] != "27727e8c52483753" { // as 4bd0615 has it
		t.Errorf("the fingerprint has changed, to %v", hashes)
	}
	m, err := m.WithFingerprints("an earlier program", hashes)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := newRig(t, PoolConfig{Workers: 1}).stageOneOf(m); got != parcel.Parked || err != nil {
		t.Errorf("got %v and %v", got, err)
	}
}

func TestAChangeOfLinesTakesNoFingerprintAgain(t *testing.T) {
	write := newModel(t)
	m := stored(t, "{algorithm: marks_set_up}")
	off, err := m.WithOff(m.AllLines())
	if write(""); err == nil {
		err = Check(t.Context(), off)
	}
	if err != nil || marks() > 0 {
		t.Errorf("the check gave %v, after %d set-ups", err, marks())
	}
}
