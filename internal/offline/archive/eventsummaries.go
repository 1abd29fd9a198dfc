package archive

// This file reads the summaries that streams keep of events. That takes only the outline of a menu, and no algorithm.

import (
	"context"
	"fmt"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
)

// Summarised is what the summary of an event has.
type Summarised struct {
	Tables       map[string]int `json:"tables"` // the number of rows in each
	FailedTables []string       `json:"failed_tables,omitempty"`
	// KeptBoards has the boards that its streams keep, but for those that are masked or missing.
	KeptBoards parcel.Set `json:"kept_boards,omitempty"`
	// Whole means that the event is saved too.
	Whole bool `json:"whole"`
}

// Summaries is Events for the summaries that a stream keeps. The empty name stands for every stream.
func (r *Reader) Summaries(ctx context.Context, b model.Block, stream string) (Listing, error) {
	return r.list(ctx, b, Summaries(stream), true, (*lister).describeSummary)
}

func (l *lister) describeSummary(stored parcel.Stored) (Event, error) {
	v, share := l.contents.find(stored.ID)
	var u Unpacked
	tables, boards := share.Menu.Kept(v.Summaries)
	if err := u.Unpack(stored, &share.Sheet, share.Menu, &menu.Keep{Tables: tables, Boards: boards}, l.boards); err != nil {
		return Event{}, err
	}
	boards = boards.Minus(share.Sheet.Masked).Minus(parcel.SetOf(v.Boards...))
	e := l.outline(stored.ID, &v, share, parcel.AppendFragments(slices.Clip(stored.Summary), &u.Event, boards))
	e.Streams, e.Fragments = share.Menu.StreamNames(v.Summaries), boards.Len()
	if v.Reason == parcel.Incomplete {
		e.Streams, e.SelectedBy, e.Boards = []string{QuarantineStream}, e.Streams, v.Boards
	}
	e.Summarised = &Summarised{Tables: map[string]int{}, KeptBoards: boards, Whole: !v.CutDown()}
	for number := range tables.All() {
		if t, name := u.Find(number), share.Menu.KeptTables[number].Name; t.Failed {
			e.FailedTables = append(e.FailedTables, name)
		} else {
			e.Tables[name] = t.Rows
		}
	}
	return e, nil
}

// Unpacked is an event's summary and fragments. It shares the memory of what it was unpacked from.
type Unpacked struct {
	summary.Summary
	// Event is empty unless some board was asked for. Which of the other boards it has is not defined.
	Event event.Event
}

// Unpack replaces u with a stored event of a sheet, whose detector has that many boards. It fails unless the event has
// every table that keep names, and every such board that is neither masked nor named as missing by its verdict.
func (u *Unpacked) Unpack(stored parcel.Stored, sheet *parcel.Sheet, m *menu.Menu, keep *menu.Keep, boards int) error {
	if err := u.Decode(stored.Summary); err != nil {
		return fmt.Errorf("event %d: %w", stored.ID, err)
	}
	for number := range keep.Tables.All() {
		if t, kept := u.Find(number), &m.KeptTables[number]; t == nil || t.Width != len(kept.Columns) {
			return fmt.Errorf("the summary of event %d lacks the table %s as menu %s describes it", stored.ID, kept.Name, m.Version)
		}
	}
	if u.Event = (event.Event{}); keep.Boards.Empty() {
		return nil
	}
	u.Event, _ = event.Parse(stored.Data, uint32(sheet.Fill), stored.ID, boards)
	sheet.Mask(u.Event.Offsets)
	for board := range keep.Boards.All() {
		if u.Event.Fragment(board) == nil && board < boards && !sheet.Masked.Has(board) {
			if v, _ := sheet.Find(stored.ID); !slices.Contains(v.Boards, uint16(board)) {
				return fmt.Errorf("the summary of event %d lacks board %d", stored.ID, board)
			}
		}
	}
	return nil
}
