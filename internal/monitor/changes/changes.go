// Package changes finds the live histograms, and the boards in them, whose contents have changed.
//
// It cuts a run's counts into windows, and holds each window against a reference: the run that the histogram names, or else
// the *usual* counts, which it learns from the first windows. It does no I/O and reads no clock. journal/contents-alarm.md
// has the reasons for its tests and constants.
package changes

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

// Period is how often [Watcher.Check] must be called while a run takes beam.
const Period = time.Second

// Place is a block of a run.
type Place struct {
	Run   ids.Run `json:"run"`
	Block uint64  `json:"block"`
}

// Moment is the state of the site when a run's counts were taken.
type Moment struct {
	Time time.Time
	Place
	Fill ids.Fill
	// Source changes with the beam's source: real boards, or one synthetic scenario.
	Source uint32
	Menu   string
	// Excused has the boards that are not to be judged or learnt from, because their trouble is known.
	Excused parcel.Set
	// blocks is how many of the run's blocks a histogram of stage two has counts from, and blockLength is their beam time.
	blocks      uint64
	blockLength time.Duration
}

// Finding is a change that has lasted.
type Finding struct {
	Histogram string `json:"histogram"`
	// Board is -1 if the histogram is not by board.
	Board int `json:"board"`
	// What is a phrase such as "amplitude at 50%".
	What string `json:"what"`
	// Strength is how surprising the last window that showed it was, as a multiple of what is significant.
	Strength float64 `json:"-"`
	// Reference is the run from which the histogram differs, or 0 for its usual counts.
	Reference ids.Run `json:"reference,omitempty"`
	// Since is a little before the change, unless that took long to show or events were built late.
	Since Place `json:"since"`
	// Length is that of the shortest windows that show the change.
	Length int `json:"length"`
	// Meant says that the crew has called the change right, so that the next run takes it as usual. Its key is from when
	// every acknowledgement said so.
	Meant bool `json:"acknowledged,omitempty"`
}

// Record is what a watcher leaves for the next leader's.
type Record struct {
	Source uint32                       `json:"source"`
	Fill   ids.Fill                     `json:"fill"`
	Run    ids.Run                      `json:"run"`
	Tracks map[histogram.ID]trackRecord `json:"tracks,omitempty"`
}

// Watcher follows the histograms that have alarms. Its zero value is ready, and it is not safe for concurrent use.
type Watcher struct {
	// Record may be set before the first Check. Its Tracks are taken up by that.
	Record
	tracks map[histogram.ID]*track
	saving
}

// Check takes the counts so far of the run that is taking beam, and keeps them. It returns a record if one is due to be stored.
func (w *Watcher) Check(histograms []model.Histogram, at Moment) *Record {
	before := w.Findings()
	if at.Source != w.Source {
		w.Tracks, w.tracks = nil, nil
	}
	tracks, newRun := map[histogram.ID]*track{}, at.Run != w.Run
	for _, h := range histograms {
		id := h.Spec.ID()
		t := w.tracks[id]
		if t == nil {
			t = newTrack(h.Spec, w.Tracks[id])
		}
		tracks[id], t.Spec = t, h.Spec
		t.follow(h, at, newRun, at.Fill != w.Fill)
		at.blocks, at.blockLength = t.blocks.Len(), t.blockLength
		w.judge(t, h, at)
	}
	w.Record, w.tracks = Record{Source: at.Source, Fill: at.Fill, Run: at.Run}, tracks

	same := func(a, b Finding) bool { return Compare(a, b) == 0 }
	w.unsaved = w.unsaved || newRun && len(before) > 0 // or the next leader would take this run for a new one
	if !w.due(!slices.EqualFunc(before, w.Findings(), same), at.Time) {
		return nil
	}
	return w.record()
}

func (w *Watcher) record() *Record {
	record := w.Record
	record.Tracks = map[histogram.ID]trackRecord{}
	maps.Copy(record.Tracks, w.Tracks)
	for id, t := range w.tracks {
		record.Tracks[id] = t.record()
	}
	return &record
}

// ForThirdVersion returns the record without what only site version 4 may store. A leader that resumes from it has only
// the usual counts at the present luminosity.
func (r Record) ForThirdVersion() *Record {
	r.Tracks = maps.Clone(r.Tracks)
	for id, t := range r.Tracks {
		t.First, t.Levels, t.Apart = packed{}, nil, nil
		r.Tracks[id] = t
	}
	return &r
}

// CallMeant has the next run take as usual the changes that stand, either those of boards or the others. It returns a
// record to be stored, or nil if all were called so before.
func (w *Watcher) CallMeant(ofBoards bool) *Record {
	changed := false
	for found := range w.standing {
		if (found.Board >= 0) == ofBoards && !found.Meant {
			found.Meant, changed = true, true
		}
	}
	if !changed {
		return nil
	}
	return w.record()
}

// follow takes note of a new run, fill or menu.
func (t *track) follow(h model.Histogram, at Moment, newRun, newFill bool) {
	var meant []int
	for row, found := range t.Found {
		switch {
		case newRun && found.Meant:
			meant, t.meant = append(meant, t.board(row)), append(t.meant, row)
			t.forget(row)
			t.clear(row)
		case newFill: // it may have been repaired meanwhile
			t.clear(row)
		}
	}
	if newRun {
		t.settled = meant != nil
	} else if t.windows[0].streaks == nil {
		t.settled = t.isOf(at.Menu)
	}
	if meant != nil {
		t.setApart(meant)
		t.judged = at.Time // so that no backlog's older counts undo this
	}
	// Other cuts or constants may rightly change an algorithm's table, but not the boards' data.
	newMenu := at.Menu != t.Menu && !t.BuiltIn && len(t.Found) == 0
	if t.Menu = at.Menu; newMenu {
		t.Levels = nil
		t.learnAfresh()
	}
	if first := &t.windows[0]; newRun || newMenu || first.streaks == nil || h.Events < first.events {
		t.restart(h.Cells, h.Events, at)
	}
}

// Findings returns the changes that stand, by board and histogram.
func (w *Watcher) Findings() (findings []Finding) {
	for found := range w.standing {
		findings = append(findings, *found)
	}
	slices.SortFunc(findings, Compare)
	return findings
}

// standing yields the findings, whether or not a Check has taken up the last leader's.
func (w *Watcher) standing(yield func(*Finding) bool) {
	records := slices.Collect(maps.Values(w.Tracks))
	for _, t := range w.tracks {
		records = append(records, t.trackRecord)
	}
	for _, r := range records {
		for _, found := range r.Found {
			if !yield(found) {
				return
			}
		}
	}
}

// Compare orders findings by board and histogram.
func Compare(a, b Finding) int { return cmp.Or(a.Board-b.Board, cmp.Compare(a.Histogram, b.Histogram)) }
