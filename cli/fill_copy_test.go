package cli

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestAFillFromACopyOfTheSiteFileKeepsAwayFromItsDestinations(t *testing.T) {
	copied := &sitefile.File{Site: &site.Site{}}
	copied.Transfer.To = []site.Destination{{URL: "file:///mnt/tape"}}
	place, err := new(options).rehearsalPlace(launch.Place{Site: copied}, scenario.Scenario{})
	openbug.Expect(t, err == nil && len(place.Site.Transfer.To) > 0, "L1: a fill without --dir uses the site file's destinations and hook")
}
