package stagetwo

// A judge task is the one place where an event is cut down to its summary. From there on, the record is copied as it is.

import (
	"context"
	"fmt"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/menu"
)

// resultFetcher gives the events that a decided sheet holds, each with its summary, and without the fragments that no
// stream keeps. m is nil if the task has judged none of the sheet's events.
func (j *judging) resultFetcher(ctx context.Context, s *parcel.Sheet, m *menu.Menu) fetcher {
	inputs := []input{j.input}
	if m == nil || !m.KeepsSummaries() {
		return func(window []uint64, most int) ([]parcel.Stored, error) {
			return j.fetch(ctx, inputs, s.Fill, window, most, j.scratch.clone)
		}
	}
	// A kept result is for an expert who asks what a block lacks, so its events stay whole.
	cutTo := func(id uint64) (boards parcel.Set, isCut bool) {
		v, _ := s.Find(id)
		if _, judged := j.verdicts[nodeapi.EventRef{Fill: s.Fill, ID: id}]; !judged || !v.CutDown() || j.task.Kept {
			return "", false
		}
		_, boards = m.Kept(v.Summaries)
		return boards.Minus(parcel.SetOf(v.Boards...)), true
	}
	cutDown := func(stored parcel.Stored) parcel.Stored {
		boards, isCut := cutTo(stored.ID)
		if !isCut {
			return j.scratch.clone(stored)
		}
		e, _ := event.Parse(stored.Data, uint32(s.Fill), stored.ID, j.boards[s.Fill])
		return parcel.Stored{ID: stored.ID, Data: parcel.AppendFragments(nil, &e, boards.Minus(s.Masked))}
	}
	return func(window []uint64, most int) ([]parcel.Stored, error) {
		var unread []parcel.Stored
		var toRead []uint64
		for _, id := range window {
			if most -= summaryWeight * j.stash.bytesOf(nodeapi.EventRef{Fill: s.Fill, ID: id}); most < 0 {
				return nil, errTooMuch
			}
			if boards, isCut := cutTo(id); isCut && boards.Empty() {
				unread = append(unread, parcel.Stored{ID: id})
			} else {
				toRead = append(toRead, id)
			}
		}
		events, err := j.fetch(ctx, inputs, s.Fill, toRead, most, cutDown)
		if err != nil {
			return nil, err
		}
		events = append(events, unread...)
		slices.SortFunc(events, byID)
		return events, j.addSummaries(s, events)
	}
}

// addSummaries gives the events the summaries that their judgements made.
func (j *judging) addSummaries(s *parcel.Sheet, events []parcel.Stored) (err error) {
	for i := range events {
		e := &events[i]
		if v, _ := s.Find(e.ID); v.Summaries.Empty() || len(e.Summary) > 0 {
			continue
		}
		if e.Summary, err = j.stash.get(nodeapi.EventRef{Fill: s.Fill, ID: e.ID}); err != nil {
			return fmt.Errorf("the summary of event %d of run %d: %w", e.ID, s.Fill, err)
		}
	}
	return nil
}
