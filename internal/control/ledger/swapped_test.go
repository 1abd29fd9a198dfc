package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestAnInputThatReturnsIsNotDeletedWhileItsResultIsInQuestion(t *testing.T) {
	for _, closed := range []bool{false, true} {
		r := newRig(t, 1)
		parked := r.park(span(0, 100), 0, 2)
		r.pass(time.Second)
		if closed {
			r.cut(1, false)
		}
		putBack := r.unmount(0, 1)
		r.pass(10 * time.Second)
		r.drain(0, 1)
		if holders := r.holders(parked); len(holders) > 0 {
			t.Fatalf("the input is still on %v", holders)
		}
		putBack()
		r.disks[1].silent = true
		r.pass(2 * time.Second)
		r.disks[1].silent = false
		if r.pass(time.Minute); len(r.holders(parked)) == 0 {
			t.Errorf("the result went with the interim disks, and the input was deleted; block closed: %v", closed)
		}
	}
}

func TestARetiredStoreIsToldWhenItCanBeSwitchedOff(t *testing.T) {
	r := newRig(t, 1)
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	r.stand("store-1", model.Retired)
	if r.call(r.disks[1]).Emptied {
		t.Error("it is told before its data has moved")
	}
	if r.pass(time.Minute); !r.call(r.disks[1]).Emptied {
		t.Error("it is never told")
	}
}

func TestRecoveryKnowsEmptyDisksByTheirAddresses(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.relist(site.Store, "a new b newer c d e f")
	r.restore(nil)
	r.pass(time.Second)
	r.startEmpty(1, "new")
	r.startEmpty(3, "newer")
	r.pass(2 * tracker.SilentAfter)
	for range 20 {
		if _, err := r.Recover("op", userapi.Recover{}, r.clock); err != nil || r.Recovered() != nil {
			r.must(err)
			return
		}
		r.pass(TickPeriod)
	}
	t.Errorf("with every store running, the recovery waits for %v", r.recovery.awaited)
}

func TestASilentStoreWithAKeptSegmentIsNotReportedEmpty(t *testing.T) {
	r := finishedAt(t, 200)
	leftover := segment.ID{Kind: segment.Result, Name: 1, Bytes: 1}
	r.write(leftover, span(200, 420), 2)
	r.pass(time.Minute)
	r.wantInHistory("segment kept", leftover.String())
	r.silence(2)
	r.stand("store-2", model.Retired)
	if r.pass(time.Minute); r.emptied(2) {
		t.Error("the store may be switched off, with the only copy of some verdicts")
	}
}
