package membership

import (
	"testing"

	"valmont.example/kestrel/internal/site"
)

func TestADiskMovesToAnotherRackOnlyOnceItsOldAddressIsSilent(t *testing.T) {
	original := site.Node{Role: site.Store, Index: 1, Host: "b", Port: 7000, Rack: 1}
	for rack := range 2 {
		place := site.Node{Role: site.Store, Host: "a", Port: 7000, Rack: rack}
		table := Table{
			place.Name():    {Node: place, Listed: true, Disk: "lost", RanAt: place.DataAddr()},
			original.Name(): {Node: original, Listed: true, Disk: "cloned", RanAt: original.DataAddr()},
		}
		place.Index = original.Index
		clone := Disk{Node: place, ID: "cloned", Tied: true}
		if early, late := table.CheckMove(clone, Unheard), table.CheckMove(clone, Silent); (early != nil) != (rack != original.Rack) || late != nil {
			t.Errorf("a move to rack %d gives %v, and later %v", rack, early, late)
		}
	}
}
