package drive

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

// The checker feeds and records fills. Users read by run, so this file turns a reading of
// a fill's blocks into commands on its runs.

// listRuns reads `run list`, and gives each fill its runs.
func (s *session) listRuns(ctx context.Context) error {
	s.listing.Lock() // so that each list in the record is newer than the one before
	defer s.listing.Unlock()
	listed, err := ask[record.Run](ctx, s, "run", "list")
	for _, first := range listed {
		if first.Run != first.Fill {
			continue
		}
		if r := s.runOf(first.Run, first.Start); r != nil {
			own := slices.DeleteFunc(slices.Clone(listed), func(line record.Run) bool { return line.Fill != first.Fill })
			s.note(func() { r.Lists, r.Listed = append(r.Lists, own), record.Join(own) })
		}
	}
	return err
}

// lastRun is the number of the newest run that a fill is known to have.
func (s *session) lastRun(r *run) (number uint32) {
	s.note(func() {
		number = r.Beam.Run
		for _, next := range r.Nexts {
			number = max(number, next.Run)
		}
	})
	return number
}

// A part is the blocks of a scope that lie in one run, by their numbers in that run.
type part struct {
	run         uint32
	shift       int // the fill's number for the run's block 0
	first, last int
}

func (p part) flag() string { return fmt.Sprintf("--run=%d", p.run) }

func (p part) blockFlag() string { return fmt.Sprintf("--block=%d-%d", p.first, p.last) }

// parts splits a scope by the last list of runs. It stops at a run that had not ended, since more of its blocks may come first.
func (s *session) parts(sc scope) (parts []part) {
	var runs []record.Run
	s.note(func() { runs = sc.Runs() })
	for _, r := range runs {
		shift, end := int(time.Duration(r.OffsetNs)/sc.Beam.Block), math.MaxInt
		if r.Ended {
			end = shift + r.Blocks
		}
		if first, last := max(sc.first, shift), min(sc.last, end-1); first <= last {
			parts = append(parts, part{r.Run, shift, first - shift, last - shift})
		}
		if !r.Ended {
			break
		}
	}
	return parts
}
