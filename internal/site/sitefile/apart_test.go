package sitefile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

func siteWithRealPlaces(t *testing.T, policy string) *File {
	s, err := Parse(filepath.Join(t.TempDir(), "site.yaml"), []byte(policy+`
readout: [127.0.0.1]
farm: [127.0.0.1]
control: [127.0.0.1]
store: [{hosts: 127.0.0.1, rack: 0, disks: [/data/0, ../beside]}, {hosts: 127.0.0.2, rack: 1, disks: [inside]}]`))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestARehearsalsFolderKeepsItFromTheSitesDisksAndDestinations(t *testing.T) {
	for _, policy := range []string{"transfer: {to: [file:///tape], on_file: [register]}", "scenario: {transfer: {to: [file:///tape]}}"} {
		dir := t.TempDir()
		fill, later := siteWithRealPlaces(t, policy), siteWithRealPlaces(t, policy)
		if err := fill.RehearseIn(dir, scenario.Default()); err != nil {
			t.Fatal(err)
		}
		if err := later.MoveTo(dir); err != nil {
			t.Fatal(err)
		}
		for _, s := range []*File{fill, later} {
			path := filepath.Join(dir, site.FileName)
			if err := new(s.Under(s.Scenario)).Save(path); err != nil {
				t.Fatal(err)
			}
			nodes, err := Load(path)
			if err != nil {
				t.Fatal(err)
			}
			if len(nodes.Transfer.To)+len(nodes.Transfer.OnFile)+len(nodes.Of(site.Mover)) > 0 {
				t.Errorf("the rehearsal has the policy %+v", nodes.Transfer)
			}
			for _, n := range nodes.Nodes {
				if !strings.HasPrefix(nodes.DiskDir(n), dir+"/") {
					t.Errorf("%s would write to %s", n.Name(), nodes.DiskDir(n))
				}
			}
		}
	}
}

func TestARehearsalThatCannotBeKeptApartIsRefused(t *testing.T) {
	s, dir := siteWithRealPlaces(t, "transfer: {to: [file:///tape]}"), t.TempDir()
	toTape := scenario.Scenario{Transfer: &scenario.Transfer{To: []scenario.Destination{{URL: "file:///tape/"}}}}
	if err := s.RehearseIn(dir, toTape); err == nil {
		t.Error("a scenario may use the site's destination")
	}
	if err := os.Mkdir(filepath.Join(dir, "control-0"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := s.RehearseIn(dir, scenario.Default()); err == nil {
		t.Error("the folder of the site's own nodes has become a rehearsal's")
	}
	if err := s.MoveTo(dir); err != nil || s.DiskDir(s.Of(site.Store)[0]) != "/data/0" || len(s.Transfer.To) != 1 {
		t.Errorf("those nodes have lost their disks or their policy: %v", err)
	}
}

func TestARehearsalsFolderStaysApartFromAPolicyThatComesLater(t *testing.T) {
	dir, early := t.TempDir(), Local(scenario.Default(), t.TempDir())
	if err := early.RehearseIn(dir, scenario.Default()); err != nil {
		t.Fatal(err)
	}
	later := siteWithRealPlaces(t, "transfer: {to: [file:///tape]}")
	if err := later.MoveTo(dir); err != nil || len(later.Transfer.To) > 0 {
		t.Errorf("the rehearsal has the policy %+v: %v", later.Transfer, err)
	}
}
