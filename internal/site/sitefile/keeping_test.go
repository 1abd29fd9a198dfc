package sitefile

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/site"
)

const threeStores = "readout: [r]\nfarm: [f]\nstore: [a, b, c]\ncontrol: [a]\n"

func TestTheSiteFilesKeepingOverridesTheScenariosAndSurvivesSaving(t *testing.T) {
	want := site.Keeping{ArchiveCopies: 2, ProtectedReserve: time.Minute, ScrubPeriod: site.DefaultScrubPeriod}
	for _, boards := range []string{"", "board_program: none\n"} {
		s := parse(t, threeStores+boards+"archive_copies: 2\nscenario: {archive_copies: 3, protected_reserve: 1m}")
		path := filepath.Join(t.TempDir(), site.FileName)
		if err := s.Save(path); err != nil {
			t.Fatal(err)
		}
		if again, err := Load(path); err != nil || s.Keeping != want || again.Keeping != want {
			t.Errorf("the site has %+v, and loading it again gives %+v, %v", s.Keeping, again, err)
		}
	}
}

func TestKeepingThatCannotBeHonouredIsRefused(t *testing.T) {
	for keys, want := range map[string]string{
		"archive_copies: 1":            "between 2 and 3",
		"racks: 2\narchive_copies: 3":  "3 copies need stores in 3 racks",
		"protected_reserve: 0s":        "protected_reserve",
		"scenario: {scrub_period: 1s}": "scrub_period",
	} {
		if _, err := Parse("site.yaml", []byte(threeStores+keys)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", keys, err)
		}
	}
}
