package trial

// This file works out how many bytes an event adds to what lines and streams keep, whether whole or as a summary.

import (
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// piece is a part of an event's summary, which is stored once if any of some streams keeps the summary.
type piece struct {
	streams parcel.Set
	bytes   int
	// inEvent means that it is fragments, which cost nothing more if the event is saved whole.
	inEvent bool
}

// piecesOf measures the summaries that the fired lines' streams would keep of the current event.
func piecesOf(ev *menu.Evaluator, fired []int) (pieces []piece) {
	m := ev.Menu()
	var keeping []int
	for s := range m.StreamsOf(parcel.SetOf(fired...)).All() {
		if m.Streams[s].Keep != nil {
			keeping = append(keeping, s)
		}
	}
	add := func(bytes int, inEvent bool, keeps func(*menu.Keep) bool) {
		streams := parcel.SetOf(slices.DeleteFunc(slices.Clone(keeping), func(s int) bool { return !keeps(m.Streams[s].Keep) })...)
		if last := len(pieces) - 1; last >= 0 && pieces[last].streams == streams && pieces[last].inEvent == inEvent {
			pieces[last].bytes += bytes
		} else {
			pieces = append(pieces, piece{streams, bytes, inEvent})
		}
	}
	if len(keeping) == 0 {
		return nil
	}
	add(menu.EmptySummaryBytes, false, func(*menu.Keep) bool { return true })
	tables, boards := m.Kept(parcel.SetOf(keeping...))
	for number := range tables.All() {
		add(ev.KeptTableBytes(number), false, func(k *menu.Keep) bool { return k.Tables.Has(number) })
	}
	for board := range boards.Intersect(parcel.SetBelow(len(ev.Event().Offsets))).All() {
		add(len(ev.Event().Fragment(board)), true, func(k *menu.Keep) bool { return k.Boards.Has(board) })
	}
	return pieces
}

// amount is an event's chance of being selected, and the bytes that are kept of it on average.
type amount struct{ chance, bytes float64 }

// parked is the amount for lines that have passed an event in stage one, which parks it whole.
func parked(m *menu.Menu, e weighed, passed ...int) amount {
	p := chance(m, passed...)
	return amount{p, p * e.bytes}
}

// kept is the amount that some of the fired lines add to some streams.
func (f finding) kept(m *menu.Menu, e weighed, streams parcel.Set, lines ...int) amount {
	if len(f.Pieces) == 0 {
		return parked(m, e, lines...)
	}
	feeding := func(takes func(stream int) bool) float64 {
		return chance(m, slices.DeleteFunc(slices.Clone(lines), func(line int) bool {
			return !slices.ContainsFunc(m.Lines[line].Streams, func(s int) bool { return streams.Has(s) && takes(s) })
		})...)
	}
	notWhole := 1 - feeding(func(s int) bool { return m.Streams[s].Keep == nil })
	for s := range m.StreamsOf(parcel.SetOf(lines...)).All() {
		if k := m.Streams[s].Keep; k != nil && k.WholeOneIn > 0 {
			notWhole *= 1 - feeding(func(other int) bool { return other == s })/float64(k.WholeOneIn)
		}
	}
	a := amount{chance(m, lines...), (1 - notWhole) * e.bytes}
	for _, p := range f.Pieces {
		share := feeding(p.streams.Has)
		if p.inEvent {
			share *= notWhole
		}
		a.bytes += share * float64(p.bytes)
	}
	return a
}
