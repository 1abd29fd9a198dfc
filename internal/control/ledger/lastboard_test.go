package ledger

import (
	"errors"
	"testing"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestMasksAndAbsencesTogetherLeaveSomeBoard(t *testing.T) {
	for _, maskFirst := range []bool{true, false} {
		r := newRig(t, 2)
		for i, n := range r.config.Nodes {
			if n.Role == site.Readout {
				r.config.Nodes[i].FirstBoard, r.config.Nodes[i].Boards = 2*n.Index, 2
			}
		}
		r.elect()
		r.pass(tracker.SilentAfter)
		mask := func(masked bool, boards ...int) error {
			_, err := r.MaskBoards("op", userapi.MaskBoards{Boards: boards, Masked: masked}, 4, r.clock)
			return err
		}
		absent := func() error {
			return r.SetStanding("op", userapi.SetStanding{Node: "readout-1", Standing: model.Absent}, r.clock)
		}
		r.must(mask(true, 0))
		first, second := absent, func() error { return mask(true, 1) }
		if maskFirst {
			first, second = second, first
		}
		r.must(first())
		if err := second(); !errors.Is(err, rpc.ErrConflict) {
			t.Errorf("mask first: %v: the command that leaves no board gave %v", maskFirst, err)
		}
		r.must(mask(false, 0))
		r.must(second())
	}
}
