package cli

import (
	"testing"

	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestAFillFromACopyOfTheSiteFileKeepsAwayFromItsDestinations(t *testing.T) {
	copied := &sitefile.File{Site: &site.Site{Dir: t.TempDir()}}
	copied.Transfer.To = []site.Destination{{URL: "file:///mnt/tape"}}
	place, err := new(options).rehearsalPlace(launch.Place{Site: copied}, scenario.Scenario{})
	if err != nil || len(place.Site.Transfer.To) > 0 {
		t.Errorf("a fill without --dir has the policy %+v: %v", place.Site.Transfer, err)
	}
}
