package judge

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/util/program"
	"valmont.example/kestrel/trigger"
)

const modelVariable = "KESTREL_TEST_MODEL"

func init() {
	model, _ := os.ReadFile(os.Getenv(modelVariable)) // only one test's children have it
	trigger.Register(trigger.Spec{Name: "modelled", Version: 1, Stage: 1, Columns: []string{"x"}, New: func(trigger.Setup) trigger.Algorithm {
		return trigger.Func(func(_ *trigger.Input, out *trigger.Table) { out.Add(float64(len(model))) })
	}})
}

func TestAModelThatChangesUnderARunningNodeIsNoticed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "model")
	t.Setenv(modelVariable, path)
	m := menutest.Parse(t, menutest.Text+"  - {name: l, stream: extra, stage1: [{algorithm: modelled}]}")
	before, err := Fingerprints(t.Context(), m)
	if err == nil {
		m, err = m.WithFingerprints(program.ID(), before)
	}
	if err = errors.Join(err, os.WriteFile(path, []byte("retrained"), 0o600)); err != nil {
		t.Fatal(err)
	}
	checked := Check(t.Context(), m)
	fingerprinted.Remove(m.Version) // as a restart does
	defer fingerprinted.Remove(m.Version)
	if err := Check(t.Context(), m); !errors.As(err, new(menu.ChangedError)) {
		t.Fatalf("after a restart the check gave %v", err)
	}
	openbug.Expect(t, checked == nil, "the next judging process loads the new model, and judges under the old version")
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
