package control

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestAControlNodeIsChosenWhereItHasMovedTo(t *testing.T) {
	roll := rollOf(smallSite())
	roll.Pulses["control-0"].Node = site.Node{Role: site.Control, Host: "h1", Rack: 1}
	for selection, want := range map[*userapi.NodeSelection]bool{{Host: "h1"}: true, {Rack: new(1)}: true, {Host: "h0"}: true, {Host: "h2"}: false} {
		if chosen, err := roll.choose(smallSite(), *selection); err != nil || slices.Contains(namesOf(chosen), "control-0") != want {
			t.Errorf("%+v gives %v and %v", *selection, namesOf(chosen), err)
		}
	}
}
