package export

// The table of a stream that keeps summaries has a row for each of them. Those rows are read as they were stored, so they
// need neither the menu's algorithms nor its release.

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/trigger"
)

// lookForSummaries finds whether the stream keeps summaries under any of the menus.
func (e *exporter) lookForSummaries(ctx context.Context, versions []string) error {
	for _, version := range versions {
		if e.ofSummaries || e.Stream == "" || e.menus[version] != nil || e.menus[conditions.Base(version)] != nil {
			continue
		}
		stored, err := e.Reader.Ledger.Menu(ctx, version) // which may be a prefix
		if err != nil {
			return err
		}
		m, err := e.Reader.Menu(ctx, stored.Version)
		if err != nil {
			return err
		}
		number := m.StreamNumber(e.Stream)
		if e.ofSummaries = number >= 0 && m.Streams[number].Keep != nil; e.ofSummaries {
			e.dropIdleAlgorithms()
		}
	}
	return nil
}

// dropIdleAlgorithms makes the menus that lack the stream as summaryMenu would have, had they been met after the first
// that keeps summaries.
func (e *exporter) dropIdleAlgorithms() {
	for version, x := range e.menus {
		if x.StreamNumber(e.Stream) < 0 {
			bare, idle := *x.Menu, *x
			bare.Algorithms = nil
			idle.Menu, idle.algorithms, idle.keep = &bare, nil, &menu.Keep{}
			e.menus[version] = &idle
		}
	}
	for i, m := range e.ordered {
		e.ordered[i] = e.menus[m.Version].Menu
	}
}

// summaryMenu returns a menu as a table of summaries needs it, or nil if the stream has whole events under that menu.
func (e *exporter) summaryMenu(ctx context.Context, version string) (*indexedMenu, error) {
	if !e.ofSummaries {
		return nil, nil
	}
	outline, err := e.Reader.Menu(ctx, version)
	if err != nil {
		return nil, err
	}
	keep := &menu.Keep{} // a menu that lacks the stream gives no rows, and so needs no algorithm either
	if number := outline.StreamNumber(e.Stream); number >= 0 {
		if keep = outline.Streams[number].Keep; keep == nil {
			return nil, nil
		}
	}
	m := *outline
	for number := range keep.Tables.All() {
		m.Algorithms = append(m.Algorithms, trigger.Spec{Name: m.KeptTables[number].Name, Columns: m.KeptTables[number].Columns})
	}
	x := index(&m)
	x.keep = keep
	return x, nil
}

// quarantinesSummaries reports whether the table is of quarantine, and may have summaries among its whole events.
func (e *exporter) quarantinesSummaries() bool {
	return e.Stream == archive.QuarantineStream && slices.ContainsFunc(e.ordered, (*menu.Menu).KeepsSummaries)
}

// addBoardColumns adds the payloads that the user has asked for, and those that the stream keeps. A table of summaries
// also says which of them each row has, since a board that was left out must not be taken for a masked one.
func (e *exporter) addBoardColumns(all *schema) error {
	asked, kept, anyWhole := parcel.SetOf(e.Payloads...), parcel.Set(""), false
	quarantinesSummaries := e.quarantinesSummaries()
	for _, m := range e.ordered {
		if keep := e.menus[m.Version].keep; keep != nil {
			kept = kept.Union(keep.Boards)
		} else {
			anyWhole = true
		}
		if quarantinesSummaries {
			_, boards := m.Kept(parcel.SetBelow(len(m.Streams)))
			kept = kept.Union(boards)
		}
	}
	if lacking := asked.Minus(kept); !anyWhole && !e.forAnyMenu && !lacking.Empty() {
		return fmt.Errorf("stream %s does not keep boards %s", e.Stream, lacking.Ranges())
	}
	e.payloads = asked.Union(kept)
	if e.ofSummaries {
		all.add("", ofKind([]column{scalar("saved_whole", func(r *row) bool { return r.Reason != parcel.Summarised })}))
	}
	if e.ofSummaries && !e.payloads.Empty() {
		columns := boardColumns("kept_boards", func(r *row) parcel.Set { return e.payloadsUnder(r.menu).Minus(r.sheet.Masked) })
		columns[1].always = e.payloads != kept || slices.ContainsFunc(e.ordered, func(m *menu.Menu) bool { return e.payloadsUnder(e.menus[m.Version]) != kept })
		all.add("", ofKind(columns))
	}
	if quarantinesSummaries {
		columns := append(boardColumns("kept_boards", e.boardsInQuarantine), scalar("summary_only", func(r *row) bool { return r.CutDown() }))
		columns[1].always, columns[2].always = !e.payloads.Empty(), true
		all.add("", columns)
	}
	for board := range e.payloads.All() {
		columns := payloadColumns(board)
		columns[1].always = asked.Has(board)
		all.add(fmt.Sprint("board ", board), columns)
	}
	return nil
}

// payloadsUnder returns those of the boards with columns that a menu's rows have.
func (e *exporter) payloadsUnder(m *indexedMenu) parcel.Set {
	if m.keep != nil {
		return m.keep.Boards
	}
	return e.payloads
}

// readSummaryRows is readEvents for a menu under which the stream keeps summaries.
func (e *exporter) readSummaryRows(ctx context.Context, contents *archive.Contents, share *archive.Share, m *indexedMenu) ([]*row, error) {
	want := share.Sheet.IDs()
	count, tables := int(want.Len()), len(m.Algorithms)
	rows, memory, allFound := make([]*row, 0, count), make([]row, count), make([]found, count*tables)
	var unpacked archive.Unpacked
	var values []byte
	weights := map[parcel.Set]float64{}
	err := e.Reader.Scan(ctx, contents, want)(func(stored parcel.Stored) error {
		if err := unpacked.Unpack(stored, &share.Sheet, m.Menu, m.keep, e.boards); err != nil {
			return err
		}
		r := &memory[len(rows)]
		*r = row{block: &contents.Block, sheet: &share.Sheet, menu: m, id: stored.ID, offsetNs: e.offsetNs, beamNs: unpacked.BeamNs - e.offsetNs}
		r.Verdict, _ = share.Sheet.Find(stored.ID)
		if r.weight = weights[r.Passed]; r.weight == 0 {
			r.weight = m.Weight(r.Passed, share.Sheet.Level)
			weights[r.Passed] = r.weight
		}
		r.found, allFound = allFound[:0:tables], allFound[tables:]
		for number := range m.keep.Tables.All() {
			r.found = append(r.found, foundIn(unpacked.Find(number), &values))
		}
		r.copyPayloads(&unpacked.Event, m.keep.Boards)
		rows = append(rows, r)
		return nil
	})
	return rows, err
}

// boardsInQuarantine returns those of the boards with columns that an incomplete event's row has.
func (e *exporter) boardsInQuarantine(r *row) parcel.Set {
	boards := e.payloads
	if r.CutDown() {
		_, boards = r.menu.Kept(r.Summaries)
	}
	return boards.Minus(r.sheet.Masked).Minus(parcel.SetOf(r.Boards...))
}

// fillQuarantinedSummary makes the row of an incomplete event that is cut down to its summary. The row is among those of
// whole events, so the algorithms whose tables it lacks have columns too. They are marked as failed.
func (e *exporter) fillQuarantinedSummary(r *row, stored parcel.Stored) error {
	m, keep := r.menu, &menu.Keep{}
	keep.Tables, keep.Boards = m.Kept(r.Summaries)
	var unpacked archive.Unpacked
	if err := unpacked.Unpack(stored, r.sheet, m.Menu, keep, e.boards); err != nil {
		return err
	}
	r.beamNs, r.weight = unpacked.BeamNs-r.offsetNs, m.Weight(r.Passed, r.sheet.Level)
	r.found = slices.Repeat([]found{{failure: leftOut}}, len(m.Algorithms))
	for number := range keep.Tables.All() {
		t := unpacked.Find(number)
		values := make([]byte, 0, len(t.Values))
		r.found[m.algorithm(m.KeptTables[number].Name)] = foundIn(t, &values)
	}
	r.copyPayloads(&unpacked.Event, keep.Boards)
	return nil
}

// leftOut is the failure of a table that a row's summary or menu does not have. It is no fault, so it is not reported.
const leftOut = "this table was not kept for the event"

// foundIn copies a table's values to the spare part of memory, which it replaces if that is too small.
func foundIn(t *summary.Table, memory *[]byte) found {
	if t.Failed {
		return found{failure: "stage two could not keep the table, so the event is saved whole in debug unless it is incomplete"}
	}
	if cap(*memory) < len(t.Values) {
		*memory = make([]byte, 0, max(len(t.Values), pieceBytes))
	}
	values := (*memory)[:len(t.Values)]
	*memory = values[len(values):]
	for column, to := 0, values; column < t.Width; column++ {
		for from := column * valueBytes; from < len(t.Values); from, to = from+t.Width*valueBytes, to[valueBytes:] {
			binary.BigEndian.PutUint64(to, binary.LittleEndian.Uint64(t.Values[from:]))
		}
	}
	return found{rows: t.Rows, values: values}
}
