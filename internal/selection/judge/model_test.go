package judge

import (
	"errors"
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/util/program"
)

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
