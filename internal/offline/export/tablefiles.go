package export

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

// layOut gives all files the columns of all the menus of the run so far, so that they can be read together.
func (e *exporter) layOut(ctx context.Context, run model.RunInfo) error {
	versions, closed := append([]string{run.Menu}, e.AlsoMenus...), e.laidOut
	err := e.Reader.EachBlock(ctx, archive.Query{Run: e.Run, Blocks: ids.Range{First: e.laidOut, End: run.Blocks}}, func(b model.Block) error {
		if b.State != model.Open && b.Block == closed {
			closed++
		}
		for _, share := range b.EveryShare() {
			if !slices.Contains(versions, share.Menu) {
				versions = append(versions, share.Menu)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	parked := slices.Clone(versions)
	for _, move := range e.moves {
		versions = append(versions, move.To)
		for _, version := range parked {
			if conditions.Base(version) == move.From {
				versions = append(versions, conditions.Rebase(version, move.To))
			}
		}
	}
	if err := e.lookForSummaries(ctx, versions); err != nil {
		return err
	}
	for _, version := range versions {
		if err := e.addMenu(ctx, version); err != nil {
			return err
		}
	}
	if e.laidOut = closed; len(e.ordered) == e.menusLaidOut {
		return nil
	}
	before := map[string]bool{}
	for _, c := range e.columns {
		before[c.name] = true
	}
	e.menusLaidOut = len(e.ordered)
	all := newSchema(e.ordered...)
	if err := e.addBoardColumns(all); err != nil {
		return err
	}
	if e.ofSummaries || e.quarantinesSummaries() { // a summary has no marks, so these would say that none of its candidates fired
		all.columns = slices.DeleteFunc(all.columns, func(c column) bool { return c.marks })
	}
	if e.columns, err = all.choose(e.Columns); e.forAnyMenu && errors.Is(err, errNoColumn) {
		if e.Notice != nil {
			e.Notice("warning: " + err.Error())
		}
		if len(e.columns) == 0 { // a table needs some
			e.columns, _ = all.choose([]string{"run", "event"})
		}
	} else if err != nil {
		return err
	}
	needed := map[string]bool{}
	for _, c := range e.columns {
		needed[c.algorithm], e.marks = true, e.marks || c.marks
	}
	delete(needed, "")
	e.algorithms = slices.Sorted(maps.Keys(needed))
	if len(e.algorithms) > 0 && e.examiner == nil && slices.ContainsFunc(e.ordered, func(m *menu.Menu) bool { return e.menus[m.Version].keep == nil }) {
		blocks := e.Blocks
		if run.Ended {
			blocks = blocks.Clip(ids.Range{End: run.Blocks})
		}
		if e.examiner, err = judge.NewReplayer(engine.NewHost(e.Reader.Releases), int(max(1, min(blocks.Len(), uint64(e.Workers), uint64(runtime.GOMAXPROCS(0)))))); err != nil {
			return err
		}
	}
	if err := e.finishJoined(); err != nil || !slices.ContainsFunc(e.columns, func(c column) bool { return !before[c.name] }) {
		return err
	}
	e.markNarrow(e.there)
	return nil
}

// hasMenusOf reports whether a block's menus were known when the columns were laid out.
func (e *exporter) hasMenusOf(b model.Block) bool {
	return !slices.ContainsFunc(b.EveryShare(), func(s model.Share) bool { return e.menus[s.Menu] == nil })
}

// rowsOf reads a block, and keeps its pieces until they are joined.
func (e *exporter) rowsOf(ctx context.Context, b model.Block) (*blockRows, error) {
	var waiting spool
	read, err := e.streamRows(ctx, b, func(p *piece, large bool) error { return waiting.add(p, large, e.Dir) })
	if err == nil {
		read.waiting = waiting
	}
	return read, err
}

func (e *exporter) addMenu(ctx context.Context, version string) error {
	if e.menus[version] != nil {
		return nil
	}
	stored, err := e.Reader.Ledger.Menu(ctx, version)
	if err != nil || e.menus[stored.Version] != nil {
		return err
	}
	if stored.Version != conditions.Base(stored.Version) {
		return e.addPayloads(ctx, stored)
	}
	if x, err := e.summaryMenu(ctx, stored.Version); err != nil {
		return err
	} else if x != nil {
		e.menus[x.Version], e.ordered = x, append(e.ordered, x.Menu)
		return nil
	}
	m, err := menu.ParseStored(stored.Version, stored.Text)
	if err == nil {
		err = judge.Check(ctx, m) // or the candidates would not be those that the lines saw
	}
	if err != nil {
		return err
	}
	if warning := m.Warning(); warning != "" && e.Notice != nil {
		e.Notice(warning)
	}
	e.menus[m.Version], e.ordered = index(m), append(e.ordered, m)
	return nil
}

// addPayloads adds a version that has payloads. A run can have thousands, so they share the memory of their stored menu.
func (e *exporter) addPayloads(ctx context.Context, stored model.Menu) error {
	heading, _ := conditions.SplitHeading(stored.Text)
	payloads, err := conditions.ParseHeading(stored.Version, heading)
	if err = cmp.Or(err, e.addMenu(ctx, conditions.Base(stored.Version))); err != nil {
		return err
	}
	indexed := *e.menus[conditions.Base(stored.Version)]
	indexed.Menu = indexed.WithPayloads(payloads)
	e.menus[stored.Version] = &indexed
	return nil
}

// beginTable checks the folder's lock once the unfinished file exists. A writer that takes the lock later removes that file.
func (e *exporter) beginTable() (*table, error) {
	t, err := newTable(e.Dir, e.Format, e.columns)
	if err != nil {
		return nil, err
	}
	if err := e.writer.Held(context.Background()); err != nil {
		return nil, errors.Join(err, t.discard())
	}
	return t, nil
}

// writeTable writes one block's file while it reads the block.
func (e *exporter) writeTable(ctx context.Context, b model.Block, f *File) error {
	t, err := e.beginTable()
	if err != nil {
		return err
	}
	rows, err := e.streamRows(ctx, b, func(p *piece, _ bool) error { return t.write(p) })
	if err == nil {
		err = t.add(rows)
	}
	if err != nil {
		return errors.Join(err, t.discard())
	}
	f.Events, f.Failures = t.events, t.failures
	return t.finish(f.Path, []note{jsonNote(blockNote, e.header(rows.Summary))})
}

// join adds a block to the file that is being written, which ends when it is large enough.
func (e *exporter) join(rows *blockRows) (err error) {
	if t := e.joined; t != nil && t.blocks[len(t.blocks)-1].Block+1 != rows.Block {
		err = e.finishJoined()
	}
	if err == nil && e.joined == nil {
		e.joined, err = e.beginTable()
	}
	if err == nil {
		err = e.joined.add(rows)
	}
	if err == nil && (e.joined.bytes >= e.FileBytes || e.joined.noted >= mostNoted) {
		return e.finishJoined()
	}
	return err
}

func (e *exporter) finishJoined() error {
	t := e.joined
	if t == nil {
		return nil
	}
	e.joined = nil
	first := t.blocks[0].Block
	path := e.path(ids.Range{First: first, End: first + uint64(len(t.blocks))})
	if err := t.finish(path, []note{jsonNote(blocksNote, t.blocks)}); err != nil {
		return err
	}
	return e.report(e.describe(t, path), true)
}

func (e *exporter) describe(t *table, path string) File {
	f := File{Run: e.Run, Block: t.blocks[0].Block, Blocks: uint64(len(t.blocks)), State: model.Complete, Path: path, Events: t.events, Failures: t.failures}
	if slices.ContainsFunc(t.blocks, func(s archive.Summary) bool { return s.State == model.Damaged }) {
		f.State = model.Damaged
	}
	return f
}
