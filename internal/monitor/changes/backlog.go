package changes

// Counts go to the run of their event, and stage two can be many runs behind. So the counts of several runs can grow at
// once, each under its own menu, and a minute of beam can arrive in a second.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	// LateNews is how long a change in a backlog stands after its counts have stopped showing it. No repair can end it.
	LateNews = 10 * time.Minute
	// mostBacklogs is how many runs are followed at once, and mostMenus how many menus have usual counts.
	mostBacklogs, mostMenus = 16, 4
)

// Growth is the counts that one histogram has gained in a run, under one menu. Its Reference is whole.
type Growth struct {
	model.Histogram
	Run  ids.Run
	Menu string
	// Blocks are those of the run that the counts may be from, and BlockLength is the beam time of each.
	Blocks      ids.Set
	BlockLength time.Duration
	// Pieces has the same counts, as the nodes have divided them by block. It may be empty.
	Pieces []Piece
	// Masked has the boards that were masked at any time in the run, and excusedThen those that were masked or stuck in
	// these blocks.
	Masked, excusedThen parcel.Set
}

// Describe fills in what only the ledger knows of the growth's run.
func (g *Growth) Describe(run model.RunInfo) {
	const unmaskLag = 5 * time.Second // from the command to the first event that has the board again
	g.BlockLength = run.Block
	beamTime := func(block uint64) int64 { return run.OffsetNs + int64(block)*int64(run.Block) }
	from, to := beamTime(g.Blocks.Span().First), beamTime(g.Blocks.Span().End)
	for i, mask := range run.Masks {
		g.Masked = g.Masked.Union(mask.Boards)
		if mask.GivenNs < to && (i+1 == len(run.Masks) || from < run.Masks[i+1].GivenNs+int64(unmaskLag)) {
			g.excusedThen = g.excusedThen.Union(mask.Boards)
		}
	}
}

// Backlog follows the histograms that have alarms, wherever a [Watcher] does not. Its zero value is ready, and it is not
// safe for concurrent use.
type Backlog struct {
	// BacklogRecord may be set before the first Check.
	BacklogRecord
	menus     []*menuTracks // the most recently used is last
	stretches map[stretchKey]*stretch
	// beam is as in the latest Check.
	beam    Moment
	excuses excuses

	checked time.Time
	saving
}

// BacklogRecord is what a Backlog leaves for the next leader's.
type BacklogRecord struct {
	// Source is as in a Moment. The runs before SourceSince had another, so they have no usual counts.
	Source      uint32  `json:"source,omitempty"`
	SourceSince ids.Run `json:"source_since,omitempty"`
	// Tracks has the usual counts under the menu that was used last.
	Tracks map[histogram.ID]trackRecord `json:"tracks,omitempty"`
	Found  []lateFinding                `json:"found,omitempty"`
}

// lateFinding is the latest change of one histogram's row.
type lateFinding struct {
	Finding Finding      `json:"finding"`
	ID      histogram.ID `json:"id"`
	Row     int          `json:"row"`
	// Run is the last that has shown it.
	Run   ids.Run   `json:"run"`
	Until time.Time `json:"until"`
}

// menuTracks has the usual counts under one menu. Its tracks borrow the windows and findings of each stretch in turn.
type menuTracks struct {
	menu   string
	tracks map[histogram.ID]*track
}

type stretchKey struct {
	run  ids.Run
	menu string
	id   histogram.ID
}

// stretch is all the Growth with one key.
type stretch struct {
	Growth
	grown   time.Time
	track   *track
	windows [len(windowLengths)]window
	found   map[int]*Finding
}

// Check takes the counts that have arrived since the last call. beam is the zero Moment unless a run is taking beam.
// The counts that live follows there are left to it, and it is only told their blocks, unless they are of another menu.
// Check returns a record if one is due to be stored.
func (b *Backlog) Check(growth []Growth, live *Watcher, beam Moment, now time.Time) *BacklogRecord {
	before := b.Findings()
	if live.Source != b.Source && live.Source != 0 { // it is 0 until live has seen beam
		if b.Source != 0 {
			b.SourceSince = live.Run
		}
		b.Source, b.Tracks, b.menus, b.stretches, b.unsaved = live.Source, nil, nil, nil, true
	}
	b.beam = beam
	b.excuses.note(beam)
	b.takeOverMeant(live)
	for _, g := range growth {
		g.excusedThen = g.excusedThen.Union(b.excuses.in(g.Run, g.Blocks))
		key := stretchKey{g.Run, g.Menu, g.Spec.ID()}
		t := live.tracks[key.id]
		followed := g.Run == beam.Run && g.Run == live.Run && t != nil
		switch {
		case followed && !t.takes(g.Menu):
			t.setAside(g.Histogram)
			b.grow(key, g, live, now)
		case followed:
			if t.blockLength = g.BlockLength; g.Spec.Stage == 2 && len(g.Blocks) > 0 {
				t.expect(g)
			}
		case g.Run == beam.Run && g.Run == live.Run && g.Reference == nil && live.Tracks[key.id].isOf(g.Menu):
			// These counts have waited for a new leader, whose live is about to resume the run.
		case g.Run >= b.SourceSince || g.Reference != nil:
			b.grow(key, g, live, now)
		}
	}
	inOrder := func(x, y stretchKey) int { return cmp.Or(cmp.Compare(x.run, y.run), cmp.Compare(x.id, y.id)) }
	for _, key := range slices.SortedFunc(maps.Keys(b.stretches), inOrder) {
		b.advance(key, now)
	}
	b.lend(live)
	b.handOnMeant(live, now)
	b.checked = now
	b.forgetOld(now)

	same := func(x, y Finding) bool { return Compare(x, y) == 0 }
	if !b.due(!slices.EqualFunc(before, b.Findings(), same), now) {
		return nil
	}
	return b.record()
}

func (b *Backlog) grow(key stretchKey, g Growth, live *Watcher, now time.Time) {
	s := b.stretches[key]
	if s == nil {
		s = &stretch{track: b.trackFor(key, g.Spec, live), found: map[int]*Finding{}}
		start := Place{g.Run, g.Blocks.Span().First}
		for i := range s.windows {
			s.windows[i] = window{began: now, start: start, before: start, streaks: map[int]streak{}}
		}
		if b.stretches == nil {
			b.stretches = map[stretchKey]*stretch{}
		}
		b.stretches[key] = s
	}
	s.windows[0].keepPieces(g)
	g.Cells, g.Pieces = slices.Clone(g.Cells), nil // the windows keep the earlier sums
	for i, count := range s.Cells {
		g.Cells[i] += count
	}
	s.Blocks.AddSet(g.Blocks)
	g.Events, g.Blocks = g.Events+s.Events, s.Blocks
	s.Growth, s.grown, s.track.Spec = g, now, g.Spec
}

// trackFor returns the usual counts for a new stretch. Those of live are taken over if it has used them more recently.
func (b *Backlog) trackFor(key stretchKey, spec histogram.Spec, live *Watcher) *track {
	of := &menuTracks{key.menu, map[histogram.ID]*track{}}
	if at := slices.IndexFunc(b.menus, func(m *menuTracks) bool { return m.menu == key.menu }); at >= 0 {
		of = b.menus[at]
		b.menus = slices.Delete(b.menus, at, at+1)
	}
	b.menus = append(slices.Delete(b.menus, 0, max(len(b.menus)+1-mostMenus, 0)), of)
	t := of.tracks[key.id]
	if t == nil {
		record := b.Tracks[key.id]
		if record.Menu != key.menu {
			record = trackRecord{Menu: key.menu}
		}
		if stored := live.Tracks[key.id]; !record.isOf(key.menu) && stored.isOf(key.menu) { // a new leader's live has seen no beam yet
			record = stored
			record.Found = nil
		}
		t = newTrack(spec, record)
		of.tracks[key.id] = t
	}
	if other := live.tracks[key.id]; other != nil && other.Menu == key.menu && (t.Windows == 0 || other.judged.After(t.judged)) {
		*t = *newTrack(spec, other.record())
		t.judged, t.Found = other.judged, nil
	}
	liveIsNext := key.run == b.beam.Run && key.run != live.Run && live.tracks[key.id] != nil // so a meant change waits for it
	b.Found = slices.DeleteFunc(b.Found, func(f lateFinding) bool {
		meant := f.Finding.Meant && f.ID == key.id && f.Run < key.run
		if meant {
			t.forget(f.Row)
		}
		return meant && !liveIsNext
	})
	return t
}

// lend gives live the usual counts that backlogs have learnt since it last judged any. It takes them only before its first
// window of a run or menu, since the two may be at different luminosities while both are at work.
func (b *Backlog) lend(live *Watcher) {
	for id, t := range live.tracks {
		if !t.unjudged || t.settled || len(t.Found) > 0 {
			continue
		}
		record, judged := b.Tracks[id], time.Time{}
		var other *track
		if at := slices.IndexFunc(b.menus, func(m *menuTracks) bool { return m.menu == t.Menu }); at >= 0 {
			other = b.menus[at].tracks[id]
		}
		if other != nil {
			record, judged = other.trackRecord, other.judged
		}
		if !record.isOf(t.Menu) || !judged.After(t.judged) && (t.Windows > 0 || !t.judged.IsZero()) {
			continue
		}
		if other != nil {
			record = other.record()
		}
		lent := newTrack(t.Spec, record)
		t.usual, t.first, t.Windows, t.Levels, t.Apart = lent.usual, lent.first, lent.Windows, slices.Clone(lent.Levels), slices.Clone(lent.Apart)
		t.judged, live.unsaved = judged, true
	}
}

// handOnMeant has live take a change that was meant as usual, if it is the first to begin a later run.
func (b *Backlog) handOnMeant(live *Watcher, now time.Time) {
	b.Found = slices.DeleteFunc(b.Found, func(f lateFinding) bool {
		t := live.tracks[f.ID]
		if !f.Finding.Meant || f.Run >= live.Run || t == nil || !t.unjudged {
			return false
		}
		t.forget(f.Row)
		t.judged, t.settled, live.unsaved = now, true, true
		b.forget(f.ID, f.Row)
		return true
	})
}

// takeOverMeant takes as usual the changes that live has just taken so, since the rest of their run may still be draining.
func (b *Backlog) takeOverMeant(live *Watcher) {
	for id, t := range live.tracks {
		for _, row := range t.meant {
			b.forget(id, row)
			b.Found = slices.DeleteFunc(b.Found, func(f lateFinding) bool { return f.ID == id && f.Row == row })
		}
		t.meant = nil
	}
}

// forget makes a histogram's row learn afresh, in every menu and stretch.
func (b *Backlog) forget(id histogram.ID, row int) {
	for _, of := range b.menus {
		if t := of.tracks[id]; t != nil {
			t.forget(row)
		}
	}
	for key, s := range b.stretches {
		if key.id == id {
			s.track.forget(row) // its menu may no longer be among those
			delete(s.found, row)
			for i := range s.windows {
				delete(s.windows[i].streaks, row)
			}
		}
	}
	b.saving = saving{unsaved: true} // at once, or a new leader would go by the old counts
}

// advance judges a stretch's windows that are full, and lists the changes that they show.
func (b *Backlog) advance(key stretchKey, now time.Time) {
	s := b.stretches[key]
	t, judged := s.track, s.windows[0].events
	at := Moment{Time: now, Place: Place{key.run, s.Blocks.Span().End}, Excused: s.excusedThen.Union(s.Masked)}
	if key.run == b.beam.Run { // which may go on for hours after a mask is lifted, so its boards are excused as by a Watcher
		at.Excused = s.excusedThen.Union(b.beam.Excused)
		b.Found = slices.DeleteFunc(b.Found, func(f lateFinding) bool {
			return f.ID == key.id && f.Finding.Since.Run == key.run && f.Finding.Board >= 0 && b.beam.Excused.Has(f.Finding.Board)
		})
	}
	at.blocks, at.blockLength = s.Blocks.Len(), s.BlockLength
	t.windows, t.Found = s.windows, s.found
	b.judge(t, s.Histogram, at)
	if s.windows, t.Found = t.windows, nil; s.windows[0].events == judged {
		return
	}
	for row, found := range s.found {
		late := lateFinding{*found, key.id, row, key.run, now.Add(LateNews)}
		if at := slices.IndexFunc(b.Found, func(f lateFinding) bool { return f.ID == key.id && f.Row == row }); at < 0 {
			b.Found = append(b.Found, late)
		} else {
			first := b.Found[at]
			late.Finding.Since, late.Finding.Meant, late.Run = first.Finding.Since, first.Finding.Meant, max(first.Run, key.run)
			b.Found[at] = late
		}
		b.unsaved = true
	}
}

func (b *Backlog) forgetOld(now time.Time) {
	grown := map[ids.Run]time.Time{}
	for key, s := range b.stretches {
		if s.grown.After(grown[key.run]) {
			grown[key.run] = s.grown
		}
	}
	runs := slices.SortedFunc(maps.Keys(grown), func(x, y ids.Run) int { return cmp.Or(grown[y].Compare(grown[x]), cmp.Compare(y, x)) })
	maps.DeleteFunc(b.stretches, func(key stretchKey, s *stretch) bool {
		return now.Sub(s.grown) > LateNews || slices.Index(runs, key.run) >= mostBacklogs
	})
	// A change that was meant waits unseen for the next run.
	b.Found = slices.DeleteFunc(b.Found, func(f lateFinding) bool { return now.After(f.Until) && !f.Finding.Meant })
}

func (b *Backlog) record() *BacklogRecord {
	record := b.BacklogRecord
	if record.Found = slices.Clone(b.Found); len(b.menus) > 0 {
		last := b.menus[len(b.menus)-1]
		record.Tracks = maps.Collect(maps.All(b.Tracks))
		maps.DeleteFunc(record.Tracks, func(_ histogram.ID, r trackRecord) bool { return r.Menu != last.menu })
		for id, t := range last.tracks {
			record.Tracks[id] = t.record()
		}
	}
	return &record
}

// CallMeant is as for a [Watcher]. The next run is the next whose counts begin to arrive.
func (b *Backlog) CallMeant(ofBoards bool) *BacklogRecord {
	changed := false
	for i := range b.Found {
		if found := &b.Found[i].Finding; (found.Board >= 0) == ofBoards && !found.Meant {
			found.Meant, changed = true, true
		}
	}
	if !changed {
		return nil
	}
	return b.record()
}

// Findings returns the changes that stand, by board and histogram.
func (b *Backlog) Findings() (findings []Finding) {
	for _, f := range b.Found {
		if !b.checked.After(f.Until) {
			findings = append(findings, f.Finding)
		}
	}
	slices.SortFunc(findings, Compare)
	return findings
}
