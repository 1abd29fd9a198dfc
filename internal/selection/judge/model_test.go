package judge

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/util/program"
	"valmont.example/kestrel/trigger"
)

const modelVariable = "KESTREL_TEST_MODEL"

// Both algorithms give the length of a file, which only some tests' children have.
func init() {
	load := func() trigger.Algorithm {
		model, _ := os.ReadFile(os.Getenv(modelVariable))
		return trigger.Func(func(_ *trigger.Input, out *trigger.Table) { out.Add(float64(len(model))) })
	}
	loaded := load()
	trigger.Register(trigger.Spec{Name: "modelled", Version: 1, Stage: 1, Columns: []string{"x"}, New: func(trigger.Setup) trigger.Algorithm { return loaded }})
	trigger.Register(trigger.Spec{Name: "modelled_in_new", Version: 1, Stage: 1, Columns: []string{"x"}, New: func(trigger.Setup) trigger.Algorithm { return load() }})
}

// Alignment 1 is built in, alignment 2 is the model file, and there are no others.
func init() {
	trigger.Register(trigger.Spec{Name: "aligned", Version: 1, Stage: 1, Columns: []string{"x"}, Calibration: map[string]float64{"alignment": 0}, New: func(s trigger.Setup) trigger.Algorithm {
		file, _ := os.ReadFile(os.Getenv(modelVariable))
		if number := s.Calibration["alignment"]; number == 1 {
			file = nil
		} else if number != 2 || len(file) == 0 {
			panic(fmt.Sprint("there is no alignment ", number))
		}
		return trigger.Func(func(in *trigger.Input, out *trigger.Table) { out.Add(float64(len(file) + in.Event.Size())) })
	}})
}

// newModel gives a function that writes the model file. Nothing is known of it yet.
func newModel(t *testing.T) (write func(text string)) {
	path := filepath.Join(t.TempDir(), "model")
	t.Setenv(modelVariable, path)
	confirmed.Clear()
	t.Cleanup(confirmed.Clear)
	return func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

// stored is a menu with one line, as control stores it and a farm node checks it.
func stored(t *testing.T, requirement string) *menu.Menu {
	t.Helper()
	m := menutest.Parse(t, "{name: m, streams: {s: {priority: protected}}, lines: [{name: l, stream: s, stage1: ["+requirement+"]}]}")
	own, err := Fingerprints(t.Context(), m)
	if err == nil {
		m, err = m.WithFingerprints(program.ID(), own)
	}
	if err == nil {
		err = Check(t.Context(), m)
	}
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// stageOneOf judges one event as the beam's are.
func (r *rig) stageOneOf(m *menu.Menu) (parcel.Reason, error) {
	b, out := r.load(toy{}), make([]parcel.Outcome, 1)
	b.Menu, b.Full = m, false
	_, err := r.Judge(r.t.Context(), b, out)
	return out[0].Reason, err
}

func TestAModelThatChangesUnderARunningNodeIsNoticed(t *testing.T) {
	write := newModel(t)
	m := stored(t, "{algorithm: modelled, cuts: [x == 0]}")
	before := newRig(t, PoolConfig{Workers: 1})
	before.menu = m
	before.prepare(t)
	write("retrained")
	if got, err := before.stageOneOf(m); got != parcel.Parked || err != nil {
		t.Errorf("a process that has the old model gave %v and %v", got, err)
	}
	if got, err := newRig(t, PoolConfig{Workers: 1}).stageOneOf(m); got != parcel.Unjudged || !errors.As(err, new(menu.ChangedError)) {
		t.Errorf("a process that has the new model gave %v and %v", got, err)
	}
	if err := Check(t.Context(), m); !errors.As(err, new(menu.ChangedError)) {
		t.Errorf("the check then gave %v", err)
	}
}

func TestAModelThatALaterSetUpLoadsIsNoticed(t *testing.T) {
	write := newModel(t)
	write("first")
	first, next := stored(t, "{algorithm: modelled_in_new, cuts: [x < 6]}"), stored(t, "{algorithm: modelled_in_new, cuts: [x < 7]}")
	r := newRig(t, PoolConfig{Workers: 1})
	if got, err := r.stageOneOf(first); got != parcel.Parked || err != nil {
		t.Fatalf("got %v and %v", got, err)
	}
	r.menu = first
	r.prepare(t)
	write("retrained")
	for _, w := range r.idleWorkers() {
		w.Dismiss()
	}
	if got, err := r.stageOneOf(next); got != parcel.Unjudged || !errors.As(err, new(menu.ChangedError)) {
		t.Errorf("got %v and %v", got, err)
	}
}

func TestAWrongModelUnderStageTwosConstantsJudgesNothing(t *testing.T) {
	write := newModel(t)
	write("right")
	m := menutest.Parse(t, "{name: m, calibration: {alignment: 1}, stage2_calibration: {alignment: 2}, streams: {s: {priority: protected}},"+
		"lines: [{name: l, stream: s, sample: 1, stage2: [{algorithm: aligned}]}]}")
	own, err := Fingerprints(t.Context(), m)
	if err == nil {
		m, err = m.WithFingerprints("control", own)
	}
	if err != nil || Check(t.Context(), m) != nil {
		t.Fatal("the right model is refused: ", err)
	}
	write("a wrong copy")
	if got, err := newRig(t, PoolConfig{Workers: 1}).stageOneOf(m); got != parcel.Unjudged || !errors.As(err, new(menu.ChangedError)) {
		t.Errorf("got %v and %v", got, err)
	}
}

func TestTheSameExecutableWithAnotherModelIsRefused(t *testing.T) {
	// Another gain stands for another model file.
	other, err := Fingerprints(t.Context(), menutest.Parse(t, menutest.Text+"calibration: {toy_gain: 1.000001}"))
	if err != nil {
		t.Fatal(err)
	}
	m, err := menutest.Parse(t, menutest.Text).WithFingerprints(program.ID(), other)
	if err != nil {
		t.Fatal(err)
	}
	if err := Check(t.Context(), m); !errors.As(err, new(menu.ChangedError)) {
		t.Errorf("the check gave %v", err)
	}
}

// The model changes this algorithm's rows only in the toy detector, which no fixed event is from.
func init() {
	trigger.Register(trigger.Spec{Name: "seldom_modelled", Version: 1, Stage: 1, Columns: []string{"x"}, New: func(trigger.Setup) trigger.Algorithm {
		model, _ := os.ReadFile(os.Getenv(modelVariable))
		return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
			if len(model) == 0 || len(in.Event.Offsets) != menutest.Boards {
				out.Add(1)
			}
		})
	}})
}

// This is the limit in docs/promises.md. A site at version 2 can still have a backlog under such a menu.
func TestAFingerprintIsTheSameAfterAChangeOutsideItsSample(t *testing.T) {
	write := newModel(t)
	var texts []string
	for model, want := range map[string]parcel.Reason{"": parcel.Parked, "retrained": parcel.Stage1} {
		write(model)
		r := newRig(t, PoolConfig{Workers: 1})
		r.menu = stored(t, "{algorithm: seldom_modelled}")
		if got, err := r.stageOneOf(r.menu); got != want || err != nil {
			t.Errorf("the model %q gives %v and %v", model, got, err)
		}
		texts = append(texts, string(r.menu.Text))
	}
	if texts[0] != texts[1] {
		t.Errorf("the stored menus differ, so the change could be noticed: %q", texts)
	}
}
