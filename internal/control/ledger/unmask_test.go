package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/userapi"
)

func TestAMaskOnABoardThatWasRemovedCanBeLifted(t *testing.T) {
	r := newRig(t, 2)
	_, err := r.MaskBoards("op", userapi.MaskBoards{Boards: []int{11}, Masked: true}, 12, r.clock)
	r.must(err)
	r.pass(time.Second)
	if mask, err := r.MaskBoards("op", userapi.MaskBoards{Boards: []int{11}}, 8, r.clock); err != nil || !mask.Boards.Empty() {
		t.Errorf("got %+v and %v", mask, err)
	}
}
