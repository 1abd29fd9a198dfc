package menu_test

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site/parts"
)

func parseFor(names parts.Names, text string) (*menu.Menu, error) {
	return menu.Chooser{Parts: func() (parts.Names, error) { return names, nil }}.Parse("m", []byte(text))
}

func TestAMenusVersionCoversTheBoardsAndNotTheirNames(t *testing.T) {
	with := func(boards string) string {
		return edited(t, "toy_particles", "gains") + "calibration: {gain: {default: 3, boards: {" + boards + "}}}"
	}
	plain, err := parseFor(nil, with("1: 4, 2: 4, 5: 4"))
	if err != nil {
		t.Fatal(err)
	}
	for _, boards := range []string{"ecal: &g 4, 5: *g", "1-2: 4, 5: 4", `"ecal, 5": 4`} {
		m, err := parseFor(parts.Names{"ecal": "1-2"}, with(boards))
		if err != nil || m.Version != plain.Version {
			t.Fatalf("%s gives %+v, %v", boards, m, err)
		}
		// What is stored needs no names, and is what every earlier program reads.
		if _, err := menu.ParseStored(m.Version, m.Text); err != nil || strings.Contains(string(m.Text), "ecal") || strings.Contains(string(m.Text), "1-2") {
			t.Errorf("%s is stored as\n%s\n%v", boards, m.Text, err)
		}
	}
	if m, err := parseFor(parts.Names{"ecal": "1-3"}, with("ecal: 4, 5: 4")); err != nil || m.Version == plain.Version {
		t.Errorf("a part with other boards gives the same version, or %v", err)
	}
	for boards, want := range map[string]string{"ecal: 4, 2: 5": "board 2 is in both `ecal` and `2`", "hcal: 4": `no part named "hcal"; it has: ecal`} {
		if _, err := parseFor(parts.Names{"ecal": "1-2"}, with(boards)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", boards, err)
		}
	}
}
