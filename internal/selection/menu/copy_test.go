package menu_test

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestAnEditedCopyIsNotHeldToTheStoredMenusFingerprints(t *testing.T) {
	stored, err := menutest.Parse(t, menutest.Text+"calibration: {toy_gain: 1.5}").WithFingerprints("control", map[string]string{"toy_particles": "0123456789abcdef"})
	if err != nil {
		t.Fatal(err)
	}
	edited := menutest.Parse(t, strings.Replace(string(stored.Text), "toy_gain: 1.5", "toy_gain: 2", 1))
	inChild, err := menu.ParseStored(edited.Version, edited.Text)
	if err != nil {
		t.Fatal(err)
	}
	if edited.Version == stored.Version || len(edited.Fingerprints)+len(inChild.Fingerprints) > 0 {
		t.Errorf("the copy is\n%s", edited.Text)
	}
}
