package sitefile

import (
	"os"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

func TestAScenarioCannotReachTheSitesDestinationThroughALink(t *testing.T) {
	tape, link := t.TempDir(), t.TempDir()+"/link"
	if err := os.Symlink(tape, link); err != nil {
		t.Fatal(err)
	}
	s := &File{Site: &site.Site{}}
	s.Transfer.To = []site.Destination{{URL: "file://" + tape}}
	err := s.RehearseIn(t.TempDir(), scenario.Scenario{Transfer: &scenario.Transfer{To: []scenario.Destination{{URL: "file://" + link}}}})
	if err == nil || !strings.Contains(err.Error(), "the site's own destination") {
		t.Error(err)
	}
}
