package sitefile

import (
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site"
)

func TestTheSiteFilesUpkeepOverridesTheScenariosAndSurvivesSaving(t *testing.T) {
	want := site.Upkeep{StartNeeds: site.StartNeeds{Farm: site.Quota{Percent: 90}, Stores: site.Quota{Nodes: 2}, Racks: 3}, WriteOffAfter: site.NeverWriteOff}
	for _, boards := range []string{"", "board_program: none\n"} {
		s := parse(t, threeStores+boards+"write_off_after: never\nscenario: {write_off_after: 1m, start_needs: {farm: 90%, stores: 2, racks: 3}}")
		path := filepath.Join(t.TempDir(), site.FileName)
		if err := s.Save(path); err != nil {
			t.Fatal(err)
		}
		if again, err := Load(path); err != nil || s.Upkeep != want || again.Upkeep != want {
			t.Errorf("the site has %+v, and loading it again gives %+v, %v", s.Upkeep, again, err)
		}
	}
}

func TestUpkeepThatCannotBeHonouredIsRefused(t *testing.T) {
	for keys, want := range map[string]string{
		"write_off_after: 0s":        "at least 10s",
		"write_off_after: 30":        "at least 10s",
		"write_off_after: -1ns":      "at least 10s",
		"start_needs: {farm: 0.9}":   "such as 90%",
		"start_needs: {farm: 101%}":  "such as 90%",
		"start_needs: {farm: 0}":     "from 1 up",
		"start_needs: {stores: 4}":   "the site has 3",
		"start_needs: {racks: 4}":    "between 2 and 3",
		"start_needs: {readouts: 1}": "readouts",
	} {
		if _, err := Parse("site.yaml", []byte(threeStores+keys)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", keys, err)
		}
	}
}
