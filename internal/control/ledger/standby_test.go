package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
)

func TestStageTwoReadsTheStandbyCopyLast(t *testing.T) {
	for standby, want := range [][]string{{"store-1", "store-0"}, {"store-0", "store-1"}} {
		r := newRig(t, 1)
		r.cut(1, false)
		r.write(segment.ID{Kind: segment.Buffer, Name: segment.WithStandby(1<<40, standby), Bytes: 1000}, span(0, 100), 0, 1)
		r.pass(time.Second)
		if got := r.Lease("farm-0", r.clock).Inputs[0].Stores; !slices.Equal(got, want) {
			t.Errorf("with store-%d as the standby, the order is %v", standby, got)
		}
	}
}
