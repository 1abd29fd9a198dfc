// Package boardwatch works out, from what builders find in their slices, for how long each board has been sick or sound.
// It does no I/O and reads no clock.
package boardwatch

import (
	"maps"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// longestGap is the most time that one slice can add to a streak. A gap in the beam thus counts for next to nothing.
const longestGap = 150 * time.Millisecond

// streak is an unbroken series of slices that all found a board sick, or all found it sound.
type streak struct {
	firstID, lastID uint64 // the ends of its first and furthest slices
	began, heard    time.Time
	lasted          time.Duration
	builder         string // of the first slice
	seconded        bool   // another builder has found the same
}

// Watch follows the boards of one fill. Its zero value is ready for use.
type Watch struct {
	masked, watched parcel.Set
	// streaks has, by board, a streak of soundness for a watched board, and of sickness for a board that is not masked.
	streaks map[int]*streak
	front   uint64 // the end of the furthest slice
}

// Follow takes the boards that are masked, and those of them that are watched for their recovery. Evidence from before a
// board was masked or put back is forgotten.
func (w *Watch) Follow(masked, watched parcel.Set) {
	if masked == w.masked && watched == w.watched {
		return
	}
	maps.DeleteFunc(w.streaks, func(board int, _ *streak) bool {
		return masked.Has(board) != w.masked.Has(board) || watched.Has(board) != w.watched.Has(board)
	})
	w.masked, w.watched = masked, watched
}

// Hear takes a builder's findings.
//
// Slices end out of order, and a backlog may be built long after its beam. So only the furthest slice can begin a streak,
// and slices from before a streak neither lengthen nor break it.
func (w *Watch) Hear(now time.Time, builder string, found wire.Findings) {
	furthest := found.EndID > w.front
	w.front = max(w.front, found.EndID)
	if len(w.streaks) == 0 && found.Sick.Empty() && w.watched.Empty() {
		return
	}
	supported := found.Sick.Minus(w.masked).Union(w.watched.Minus(found.Sick).Minus(found.Unchecked))
	maps.DeleteFunc(w.streaks, func(board int, s *streak) bool {
		return found.EndID >= s.firstID && !supported.Has(board) && !found.Unchecked.Has(board)
	})
	for board := range supported.All() {
		switch s := w.streaks[board]; {
		case s != nil && found.EndID >= s.firstID:
			s.lasted += min(now.Sub(s.heard), longestGap)
			s.lastID, s.heard, s.seconded = max(s.lastID, found.EndID), now, s.seconded || builder != s.builder
		case s == nil && furthest:
			if w.streaks == nil {
				w.streaks = map[int]*streak{}
			}
			w.streaks[board] = &streak{firstID: found.EndID, lastID: found.EndID, began: now, heard: now, builder: builder}
		}
	}
}

// Forget ends the streaks of a range of boards.
func (w *Watch) Forget(firstBoard, boards int) {
	maps.DeleteFunc(w.streaks, func(board int, _ *streak) bool { return board >= firstBoard && board < firstBoard+boards })
}

// Suspects reports whether some board that is not masked was sick when it was last seen, which was before the given ID.
func (w *Watch) Suspects(id uint64) bool {
	for board, s := range w.streaks {
		if !w.watched.Has(board) && s.lastID < id {
			return true
		}
	}
	return false
}

// Beam describes the present moment of a fill.
type Beam struct {
	EventsPerS float64
	// RecentID is the first ID that counts as recent. A streak that has not reached it says nothing about the present.
	RecentID uint64
	// LiveID takes the place of RecentID while the farm is not catching up. A farm that is short never gets to a recent ID.
	// It is 0 if it is not known.
	LiveID uint64
	// LoneBuilder means that the site has only one farm node, so that no second builder can confirm anything.
	LoneBuilder bool
}

// Streaks returns for how long each board has been sick, and each watched board sound. A streak that rests on one
// builder's word does not count, since that builder may be the faulty part.
func (w *Watch) Streaks(beam Beam) (sick, sound map[int]time.Duration) {
	if len(w.streaks) == 0 || beam.EventsPerS <= 0 {
		return nil, nil
	}
	sick, sound = map[int]time.Duration{}, map[int]time.Duration{}
	for board, s := range w.streaks {
		// A slow farm can spend seconds on a short burst of bad events, so the streak is also measured in beam.
		seconds := min(s.lasted.Seconds(), float64(s.lastID-s.firstID)/beam.EventsPerS)
		switch lasted := time.Duration(seconds * float64(time.Second)); {
		case lasted == 0 || !s.current(beam) || !s.seconded && !beam.LoneBuilder:
		case w.watched.Has(board):
			sound[board] = lasted
		default:
			sick[board] = lasted
		}
	}
	return sick, sound
}

// current reports whether a streak is the best evidence of the present that the farm is going to give.
func (s *streak) current(beam Beam) bool {
	catchingUp := float64(s.lastID-s.firstID) > 1.1*beam.EventsPerS*s.heard.Sub(s.began).Seconds()
	return s.lastID >= beam.RecentID || beam.LiveID > 0 && s.lastID >= beam.LiveID && !catchingUp
}
