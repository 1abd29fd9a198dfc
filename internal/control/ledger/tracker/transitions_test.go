package tracker

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

var buffer = segment.ID{Kind: segment.Buffer, Name: 1, Bytes: 1}

func storeInRack(rack int) *Store {
	return NewStore(&NodeEntry{NodeRecord: NewNodeRecord(site.Node{Role: site.Store, Index: rack, Rack: rack})}, time.Time{})
}

func part(first, end uint64) []model.Part {
	return []model.Part{{Fill: 1, IDs: ids.Of(ids.Range{First: first, End: end})}}
}

func TestAnOfferLosesAllThatItDoesNotWin(t *testing.T) {
	for name, c := range map[string]struct {
		won, deferred           []model.Part
		better, contested, idle bool
		lost                    uint64
	}{
		"all won":            {won: part(0, 10), better: true},
		"some lost":          {won: part(0, 4), lost: 6},
		"a better part lost": {won: part(0, 4), better: true, lost: 6, contested: true},
		"all deferred":       {deferred: part(0, 10), lost: 10, contested: true, idle: true},
	} {
		s := NewOffered(buffer, 1, &Offer{Parts: part(0, 10)})
		s.Win(persist.GroupByBlock(c.won), c.deferred, func(model.Part) bool { return c.better })
		if s.Lost[1].Len() != c.lost || s.Contested != c.contested || s.AwaitsJudging() == c.idle || len(s.Blocks) != 1 {
			t.Errorf("%s: the record is %+v", name, s.Record)
		}
	}
}

func TestARevivedSegmentTakesOverTheCopies(t *testing.T) {
	old, sound, damaged := NewSegment(buffer, Record{Order: 1}), storeInRack(0), storeInRack(1)
	old.ConfirmCopy(sound)
	old.SetCopy(damaged, true)
	old.OrderCopy(sound, false)
	old.BecomeGone()
	copies := slices.Clone(old.Copies)

	s := old.Revived()
	old.DropCopies()
	if s.Gone || !old.Gone || !slices.Equal(s.Copies, copies) {
		t.Errorf("%+v has succeeded %+v", s, old)
	}
	for _, st := range []*Store{sound, damaged} {
		if _, listed := st.Held[s]; !listed || len(st.Held) != 1 || len(st.Copying) != 0 {
			t.Errorf("%s holds %v, and copies %v", st.Node.Name(), st.Held, st.Copying)
		}
	}
}
