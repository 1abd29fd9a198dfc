// Package intruder changes a segment in ten ways that ownership_test.go must notice.
package intruder

import (
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
)

func Intrude(s, other *tracker.Segment, st *tracker.Store) {
	s.Gone = true
	s.Order++
	s.IDs[0].Add(ids.One(1))
	s.Salvage.Spoiled[0].IDs = nil
	s.CopyOn(st).Damaged = true
	s.MakeIdle()
	delete(st.Held, s)
	*s = *other
	_ = &s.Copies[0]
	_ = tracker.Segment{}
}

// Behave does only what any package may do.
func Behave(s *tracker.Segment) {
	record := s.Record
	record.Gone = true
	s.Copies[0].Store.Live = false
	s.BecomeGone()
}
