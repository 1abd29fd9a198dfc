package membership

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

func TestANewDiskAtAForgottenStoresAddressIsANewStore(t *testing.T) {
	place := site.Node{Role: site.Store, Index: 5, Host: "a", Port: 7000}
	gone := Member{Node: place, Standing: model.Retired, Disk: "old", Departed: true}
	table := Table{place.Name(): &gone}
	if number := table.NumberOf(Disk{Node: place, ID: "new"}, true); number != 6 || table.ExpectedAt(place) != nil {
		t.Errorf("a disk that joins there is store-%d, and %v is expected", number, table.ExpectedAt(place))
	}
	listed := List([]site.Node{place}, []Member{gone})[0].Member
	if listed.Node.Index != 6 || listed.Standing != model.Present {
		t.Errorf("an entry of the site file there is %+v", listed)
	}
	table[listed.Node.Name()] = &listed
	if number, moves := table.NumberOf(Disk{Node: place, ID: "old"}, true), table.Follow(place); number != 5 || len(moves) != 2 || !moves[1].Listed {
		t.Errorf("the old disk returns as store-%d, with the moves %+v", number, moves)
	}
}
