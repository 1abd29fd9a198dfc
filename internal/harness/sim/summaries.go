package sim

// Some seeds are played once more, under menus with two further streams. One keeps tables and a share of whole events,
// and the other keeps a board. The product's stage two cuts the events down, and its archives carry the summaries.

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
)

// summariesEvery is how many seeds there are to one that is also played with summaries. Like backlogEvery, it shares no
// factor with the ten digits that choose a seed's family.
const summariesEvery = 7

// withSummaries names that playing where a family is expected.
const withSummaries family = "summaries"

// The streams that keep summaries. Each has one line, with the same number.
const tableStream, boardStream = 2, 3

var (
	summaryStreams = []string{"protected", "low", "tables", "boards"}
	summaryMenus   = []model.Menu{
		{Version: "s", Streams: summaryStreams, Levels: 4},
		{Version: "t", Streams: summaryStreams, Levels: 4},
		{Version: "u", Streams: summaryStreams, Levels: 2},
	}
)

func playWithSummaries(seed uint64, trace io.Writer) (Outcome, error) {
	return play(seed, trace, func(w *world) {
		w.logf("the schedule is played with summaries")
		w.menus = summaryMenus
		w.draw(variant{})
	})
}

func keepsSummaries(version string) bool {
	return slices.ContainsFunc(summaryMenus, func(m model.Menu) bool { return m.Version == stageOneOf(version) })
}

// keptBoard is the board that a menu keeps. A move changes it, unless the detector has only one.
func (w *world) keptBoard(version string) int {
	if isMoved(version) {
		return len(w.cards) - 1
	}
	return 0
}

// addStreams gives stage two what it needs of a menu's streams to cut events down.
func (w *world) addStreams(m *menu.Menu) *menu.Menu {
	if keepsSummaries(m.Version) {
		for _, name := range summaryStreams {
			m.Streams = append(m.Streams, menu.Stream{Name: name})
		}
		m.Streams[tableStream].Keep = &menu.Keep{Tables: parcel.SetOf(0)}
		m.Streams[boardStream].Keep = &menu.Keep{Boards: parcel.SetOf(w.keptBoard(m.Version))}
	}
	return m
}

// alsoSummarised adds what the lines of the two streams make of an event to the outcome of the other lines. They select
// some events that those save, and some that those reject in either stage.
func alsoSummarised(o parcel.Outcome, hash uint64, version string) parcel.Outcome {
	lines := parcel.SetOfWord(hash >> 32 % 4 << tableStream)
	if kind := hash % 8; !keepsSummaries(version) || lines.Empty() || kind == 1 || kind > 4 {
		return o
	}
	o.Passed, o.Fired, o.Summaries = o.Passed.Union(lines), o.Fired.Union(lines), lines
	if inWholeShare := (hash>>40%3 == 0) != isMoved(version); inWholeShare && lines.Has(tableStream) {
		o.Streams = o.Streams.Union(parcel.SetOf(tableStream))
	}
	if o.Reason, o.Unexamined = parcel.Saved, ""; o.Streams.Empty() {
		o.Reason = parcel.Summarised
	}
	return o
}

// summaryOf is an event's one right summary under a menu, or nil if its outcome calls for none.
func summaryOf(fill ids.Fill, id uint64, version string, o parcel.Outcome) []byte {
	if o.Summaries.Empty() {
		return nil
	}
	encoded := summary.Begin(nil, int64(id))
	if o.Summaries.Has(tableStream) {
		first := binary.LittleEndian.Uint16([]byte(version + " "))
		encoded = summary.AppendTable(encoded, 0, 2, []float64{float64(fill), float64(first)})
	}
	return encoded
}

// summarised checks that an event has its summary in its parcel once, if its verdict calls for one. If the event is not
// saved too, the record must have the kept board and no other. Quarantine has exactly the summary of an incomplete event
// that would only have been summarised.
func (c *checker) summarised(p *parcel.Parcel, id uint64, v parcel.Verdict) {
	s := &p.Sheet
	if !keepsSummaries(s.Menu) || c.event(s.Fill, id).transferred {
		return
	}
	copies := slices.DeleteFunc(slices.Clone(p.Events), func(e parcel.Stored) bool { return e.ID != id })
	ifWhole := decision(s.Fill, id, s.Setting)
	quarantined := v.Reason == parcel.Incomplete && !v.Fired.Empty() && ifWhole.Reason == parcel.Summarised
	if quarantined && v.Summaries != ifWhole.Summaries {
		c.w.failf("wrong summary: event %d of run %d is in quarantine without its streams' summary", id, s.Fill)
	}
	if v.Summaries.Empty() {
		if slices.ContainsFunc(copies, func(e parcel.Stored) bool { return len(e.Summary) > 0 }) {
			c.w.failf("wrong summary: event %d of run %d is %v, and has one", id, s.Fill, v.Reason)
		}
		return
	}
	var fragments []byte
	if board := c.w.keptBoard(s.Menu); v.Summaries.Has(boardStream) && !s.Masked.Has(board) && !parcel.SetOf(v.Boards...).Has(board) {
		fragments = appendFragment(nil, board, s.Fill, id)
	}
	switch {
	case v.Reason != parcel.Summarised && v.Reason != parcel.Saved && !quarantined:
		c.w.failf("two decisions: event %d of run %d has a summary, and is %v", id, s.Fill, v.Reason)
	case len(copies) != 1:
		c.w.failf("not once: the summary of event %d of run %d is in its segment %d times", id, s.Fill, len(copies))
	case !bytes.Equal(copies[0].Summary, summaryOf(s.Fill, id, s.Menu, v.Outcome)):
		c.w.failf("wrong summary: event %d of run %d has %x", id, s.Fill, copies[0].Summary)
	case v.Reason == parcel.Saved:
		c.w.seen["saved event with a summary"]++
	case !bytes.Equal(copies[0].Data, fragments):
		c.w.failf("wrong summary: event %d of run %d has the fragments %x", id, s.Fill, copies[0].Data)
	case isMoved(s.Menu):
		c.w.seen["summary under a moved menu"]++
	default:
		c.w.seen["summary"]++
	}
}
