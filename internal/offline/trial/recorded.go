package trial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

// errEnough ends the reading of a sample.
var errEnough = errors.New("the sample is large enough")

// sample reads saved or parked events of a run or of raw files.
type sample struct {
	left uint64 // events that it may yet take
	// take is called with each event, its verdict and the streams that its block is read from, from several goroutines. The
	// case's Menu is the outline of the recorded menu, and its Data is valid only during the call.
	take func(c judge.Case, v parcel.Verdict, from streams) error
	// suits, unless nil, says whether events that were recorded under a menu may be taken.
	suits func(was *menu.Menu) bool
	// debug takes events in debug too. A move leaves them out, since not all of their lines judged them.
	debug bool
	// inTurn reads one block after another. Workers would be set up again and again for a mix of events with different payloads.
	inTurn bool
	biased bool // some event was not saved to the sample's streams by a blind line
}

// streams names those that a block's events are read from. The empty name stands for every stream.
type streams []string

func (s streams) has(name string) bool { return slices.Contains(s, name) || slices.Contains(s, "") }

func (s *sample) takes(v *parcel.Verdict) bool {
	return v.Reason == parcel.Saved || v.Reason == parcel.Parked || v.Reason == parcel.Debug && s.debug
}

// choose picks the first saved or parked events among those offered, up to the limit.
func (s *sample) choose(was *menu.Menu, from streams, sheet *parcel.Sheet, offered ids.Set) (chosen ids.Set) {
	if len(offered) == 0 || s.suits != nil && !s.suits(was) {
		return nil
	}
	var blind parcel.Set
	for i, l := range was.Lines {
		if l.Blind && was.WholeOneIn(feeding(was, from, parcel.SetOf(i))) > 0 {
			blind = blind.Union(parcel.SetOf(i))
		}
	}
	for _, v := range sheet.Verdicts {
		if !s.takes(&v) {
			continue
		}
		for _, part := range offered.Within(v.Range) {
			if part.End = part.First + min(part.Len(), s.left); !part.Empty() {
				chosen.Add(part)
				s.left, s.biased = s.left-part.Len(), s.biased || v.Fired.Intersect(blind).Empty()
			}
		}
	}
	return chosen
}

// feeding returns those of some lines' streams that a sample is read from.
func feeding(was *menu.Menu, from streams, lines parcel.Set) []int {
	return slices.DeleteFunc(slices.Collect(was.StreamsOf(lines).All()), func(s int) bool { return !from.has(was.Streams[s].Name) })
}

// weightOf is how many events a recorded one stands for. The others were dropped by prescales, or have only summaries.
func weightOf(was *menu.Menu, v parcel.Verdict, level int, from streams) float64 {
	if v.Fired.Empty() { // it is only in debug
		if !v.Failed.Minus(v.Passed).Empty() { // a failure in stage one keeps it whatever the prescales
			return 1
		}
		return was.Weight(v.Passed, level)
	}
	weight := was.Weight(v.Passed, level)
	if v.Summaries.Empty() || v.Reason == parcel.Debug && from.has(archive.DebugStream) { // debug has all its events whole
		return weight
	}
	return weight * max(was.WholeOneIn(feeding(was, from, v.Fired)), 1)
}

// read takes the chosen events of one sheet. of has their recorded menu, their block and the number of boards.
func (s *sample) read(ctx context.Context, of judge.Case, from streams, sheet *parcel.Sheet, chosen ids.Set, events parcel.Events) error {
	return events(func(stored parcel.Stored) error {
		if !chosen.Has(stored.ID) {
			return ctx.Err()
		}
		e, _ := event.Parse(stored.Data, uint32(sheet.Fill), stored.ID, of.Boards)
		if missing := sheet.Mask(e.Offsets); len(missing) > 0 {
			return fmt.Errorf("saved event %d lacks boards %v", e.ID, missing)
		}
		v, _ := sheet.Find(stored.ID)
		c := of
		c.Stored, c.Fill, c.Setting = stored, sheet.Fill, sheet.Setting
		return cmp.Or(s.take(c, v, from), ctx.Err())
	})
}

// readRun takes the first events of a run's stream.
func (s *sample) readRun(ctx context.Context, reader *archive.Reader, run ids.Run, stream string) error {
	choice := archive.Stream(stream)
	if stream == archive.ParkedSample { // the others have events in debug, which may not count toward the limit
		choice = choice.First(s.left)
	}
	return s.readBlocks(ctx, reader, run, stream, choice, func(ctx context.Context, emit func(*archive.Contents) error) error {
		return archive.Map(ctx, reader, archive.Query{Run: run, Blocks: archive.AllBlocks, Sources: true}, archive.BlocksAtOnce(),
			func(ctx context.Context, b model.Block) (*archive.Contents, error) {
				return reader.Read(ctx, b, choice)
			}, emit)
	})
}

// readBlocks takes events of the blocks that each emits, until it has enough.
func (s *sample) readBlocks(ctx context.Context, reader *archive.Reader, run ids.Run, stream string, choice archive.Choice,
	each func(context.Context, func(*archive.Contents) error) error) error {
	detector, err := reader.Detector(ctx, run)
	if err != nil {
		return err
	}
	reading, ctx := errgroup.WithContext(ctx)
	if reading.SetLimit(archive.BlocksAtOnce()); s.inTurn {
		reading.SetLimit(1)
	}
	err = each(ctx, func(c *archive.Contents) error {
		for _, share := range c.Shares {
			chosen := s.choose(share.Menu, streams{stream}, &share.Sheet, share.Sheet.IDs())
			reading.Go(func() error {
				of := judge.Case{Menu: share.Menu, Block: c.Block.Block, Boards: detector.Boards}
				return s.read(ctx, of, streams{stream}, &share.Sheet, chosen, following(ctx, reader, c, choice, chosen))
			})
		}
		if s.left == 0 {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return cmp.Or(reading.Wait(), err)
}

// following scans the wanted events of a block that stage two may be working on. If their segment is replaced
// meanwhile, it goes on with those of them that are still of the choice.
func following(ctx context.Context, reader *archive.Reader, c *archive.Contents, choice archive.Choice, wanted ids.Set) parcel.Events {
	return func(take func(parcel.Stored) error) error {
		left := wanted.Clone()
		var refusal error
		err := reader.Scan(ctx, c, wanted)(func(e parcel.Stored) error {
			left.Remove(ids.One(e.ID))
			refusal = take(e)
			return refusal
		})
		for b := c.Block; err != nil && refusal == nil; {
			var moved bool
			if b, moved = reader.Moved(ctx, b); !moved {
				break
			}
			var now *archive.Contents
			if now, err = reader.Read(ctx, b, choice); err == nil {
				return following(ctx, reader, now, choice, left)(take)
			}
		}
		return err
	}
}
