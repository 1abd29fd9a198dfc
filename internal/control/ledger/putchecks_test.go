package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/format/segment"
)

func TestALostReleaseStaysLostWhenItsStoresRestart(t *testing.T) {
	r := rigWithRelease(t)
	for _, d := range r.disks[:2] {
		d.files[modelSegment].rotten = true
	}
	r.Scrub("op", r.clock)
	r.pass(10 * time.Second)
	for _, d := range r.disks[:2] {
		d.restart()
	}
	for range 100 {
		if r.pass(TickPeriod); !r.Releases()[0].Lost {
			t.Fatal("the release passes for sound")
		}
	}
	r.disks[0].files[modelSegment].rotten = false // as from a backup
	r.disks[0].restart()
	if r.pass(10 * time.Second); r.Releases()[0].Lost {
		t.Error("an intact copy does not end the loss")
	}
}

func TestAPutSendsJustWhatTheStoresCannotRead(t *testing.T) {
	r := rigWithRelease(t)
	missing := func() []segment.ID {
		for {
			receipt, err := r.CheckPut("a", []segment.ID{codeSegment, modelSegment}, r.clock)
			if !errors.Is(err, catalog.ErrAgain) {
				r.must(err)
				return receipt.Missing
			}
			r.pass(TickPeriod)
		}
	}
	if got := missing(); len(got) > 0 {
		t.Errorf("a sound release lacks %v", got)
	}
	for _, d := range r.disks[:2] {
		d.files[modelSegment].rotten = true
	}
	if got := missing(); !slices.Equal(got, []segment.ID{modelSegment}) {
		t.Errorf("with one segment spoiled, it lacks %v", got)
	}
	r.write(modelSegment, nil, 0, 1)
	r.pass(time.Second)
	if got := missing(); len(got) > 0 {
		t.Errorf("once that is sent, it lacks %v", got)
	}
}
