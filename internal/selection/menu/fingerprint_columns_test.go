package menu_test

import (
	"bytes"
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestColumnsThatChangePlacesAreAChangeOfAlgorithm(t *testing.T) {
	rows := map[string]string{"toy_particles": "1", "toy_sum": "2"}
	m, err := menutest.Parse(t, menutest.Text).WithFingerprints("another program", rows)
	if err != nil || len(m.Changed(rows)) > 0 {
		t.Fatalf("%v, with the changes %v", err, m.Changed(rows))
	}
	m, err = menu.ParseStored(m.Version, bytes.Replace(m.Text, []byte("sum highest"), []byte("highest sum"), 1))
	if changed := m.Changed(rows); err != nil || len(changed) != 1 || changed[0].Algorithm != "toy_sum" {
		t.Errorf("%v, with the changes %v", err, changed)
	}
}
