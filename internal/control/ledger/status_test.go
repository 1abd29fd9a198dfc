package ledger

import (
	"math"
	"testing"

	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

func TestTheBuffersFillIsThatOfTheRacksThatAWriteNeeds(t *testing.T) {
	for _, c := range []struct {
		racks []int
		used  []int64
		want  float64
	}{
		{[]int{0, 1, 2}, []int64{20, 30, 40}, 0.3},
		{[]int{0, 1, 0}, []int64{47, 94, 47}, 0.94},
		{[]int{0, 1, 2}, []int64{94, 94, 10}, 0.94},
		{[]int{0, 0, 0}, []int64{10, 20, 30}, 0.2},
	} {
		qu := queries{members: &roster.Members{}}
		for i, rack := range c.racks {
			st := &tracker.Store{NodeEntry: &tracker.NodeEntry{}, Live: true, Room: model.Room{BufferBytes: 100, UsedBytes: c.used[i]}}
			st.Node, st.Standing = site.Node{Rack: rack}, model.Present
			qu.members.Stores = append(qu.members.Stores, st)
		}
		if got := qu.buffer().Fill; math.Abs(got-c.want) > 1e-9 {
			t.Errorf("%+v: the fill is %v", c, got)
		}
	}
}
