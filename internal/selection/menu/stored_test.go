package menu_test

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestAStoredMenuNeedsNoAlgorithmThatItDoesNotUse(t *testing.T) {
	text := []byte(menutest.Text + "algorithms: {retired: 1, toy_fragile: 9}\ncalibration: {toy_gain: 1, retired_gain: 2}\nstage2_calibration: {retired_gain: 3}")
	if _, err := menu.ParseStored(menutest.Parse(t, menutest.Text).Version, text); err != nil {
		t.Error(err)
	}
	if _, err := menu.Parse("new.yaml", text); err == nil {
		t.Error("a new menu may name an algorithm that the program lacks")
	}
	if _, err := menu.ParseStored("0123456789abcdef", text); err == nil || !strings.Contains(err.Error(), "retired_gain") {
		t.Errorf("under another version: %v", err)
	}
}

func TestAStoredMenuKeepsItsVersionWhenAnAlgorithmGainsAConstant(t *testing.T) {
	// This is the version of the text in a program whose toy_particles has no constant.
	const version = "34cbebf7bd61f10c"
	m, err := menu.ParseStored(version, []byte(menutest.Text))
	if err != nil {
		t.Fatal(err)
	}
	if changes := menu.Diff(m, menutest.Parse(t, menutest.Text)); len(changes) > 0 || m.Calibration["toy_gain"].Value != 1 {
		t.Errorf("it has the constants %v, and differs from a new copy in %v", m.Calibration, changes)
	}
	off, err := m.WithOff(menutest.Soft)
	if err == nil {
		off, err = menu.ParseStored(off.Version, off.Text)
	}
	if err == nil {
		m, err = off.WithOff("")
	}
	if err != nil || m.Version != version {
		t.Errorf("switching a line off and on gave %+v and %v", m, err)
	}
}
