package disks

import (
	"testing"

	"valmont.example/kestrel/internal/site"
)

func TestAPlaceWithoutItsDiskSharesNoRoom(t *testing.T) {
	s := &site.Site{Dir: t.TempDir(), Credentials: t.TempDir()}
	var places []Place
	for index := range 2 {
		s.Nodes = append(s.Nodes, site.Node{Role: site.Store, Index: index, Host: "a", Port: 7000 + 10*index})
		places = append(places, PlaceOf(s, s.Nodes[index]))
		if err := places[index].Remember(newLabel(index), true); err != nil {
			t.Fatal(err)
		}
	}
	before := places[0].Sharers()
	if err := places[1].NoteVacant(); err != nil || before != 2 || places[0].Sharers() != 1 {
		t.Errorf("%d stores share the device, and %d once one has no disk (%v)", before, places[0].Sharers(), err)
	}
}
