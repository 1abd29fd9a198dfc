package trial

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

// errEnough ends the reading of a sample.
var errEnough = errors.New("the sample is large enough")

// sample reads saved or parked events of a run or of raw files.
type sample struct {
	left uint64 // events that it may yet take
	// take is called with each event, its verdict and the stream that it was read from, from several goroutines. The
	// case's Menu is the outline of the recorded menu, and its Data is valid only during the call.
	take func(c judge.Case, v parcel.Verdict, stream string) error
	// suits, unless nil, says whether events that were recorded under a menu may be taken.
	suits func(was *menu.Menu) bool
	// debug takes events in debug too. A move leaves them out, since not all of their lines judged them.
	debug bool
	// inTurn reads one block after another. Workers would be set up again and again for a mix of events with different payloads.
	inTurn bool
	// inFiles has the events of the raw files so far. An event is in the file of every stream that has saved it.
	inFiles map[exportedFill]ids.Set
	biased  bool // some event was not saved to its stream by a blind line
}

// exportedFill is a fill in one folder of raw files. A file does not name its site, and another site's fill may have the same number.
type exportedFill struct {
	folder string
	number ids.Fill
}

// choose picks the first saved or parked events among those offered, up to the limit. They are all of one stream, or
// of any if that is empty.
func (s *sample) choose(was *menu.Menu, stream string, sheet *parcel.Sheet, offered ids.Set) (chosen ids.Set) {
	if len(offered) == 0 || s.suits != nil && !s.suits(was) {
		return nil
	}
	var blind parcel.Set
	for i, l := range was.Lines {
		if l.Blind && was.WholeOneIn(feeding(was, stream, parcel.SetOf(i))) > 0 {
			blind = blind.Union(parcel.SetOf(i))
		}
	}
	for _, v := range sheet.Verdicts {
		if v.Reason != parcel.Saved && v.Reason != parcel.Parked && (v.Reason != parcel.Debug || !s.debug) {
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

// feeding returns those of some lines' streams that a sample is read from. The empty name stands for every stream.
func feeding(was *menu.Menu, stream string, lines parcel.Set) []int {
	return slices.DeleteFunc(slices.Collect(was.StreamsOf(lines).All()), func(s int) bool { return stream != "" && was.Streams[s].Name != stream })
}

// weightOf is how many events a recorded one stands for. The others were dropped by prescales, or have only summaries.
func weightOf(was *menu.Menu, v parcel.Verdict, level int, stream string) float64 {
	if v.Fired.Empty() { // it is only in debug, which has no prescale
		return 1
	}
	weight := was.Weight(v.Passed, level)
	if v.Summaries.Empty() || v.Reason == parcel.Debug && stream == "" { // debug has all its events whole
		return weight
	}
	return weight * max(was.WholeOneIn(feeding(was, stream, v.Fired)), 1)
}

// read takes the chosen events of one sheet. of has their recorded menu, their block and the number of boards.
func (s *sample) read(ctx context.Context, of judge.Case, stream string, sheet *parcel.Sheet, chosen ids.Set, events parcel.Events) error {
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
		return cmp.Or(s.take(c, v, stream), ctx.Err())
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
			chosen := s.choose(share.Menu, stream, &share.Sheet, share.Sheet.IDs())
			reading.Go(func() error {
				of := judge.Case{Menu: share.Menu, Block: c.Block.Block, Boards: detector.Boards}
				return s.read(ctx, of, stream, &share.Sheet, chosen, following(ctx, reader, c, choice, chosen))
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

func (s *sample) readFiles(ctx context.Context, paths []string) error {
	var menus menu.Cache
	s.inFiles = map[exportedFill]ids.Set{}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(archive.BlocksAtOnce())
	for _, path := range paths {
		if s.left == 0 {
			break
		}
		if err := cmp.Or(ctx.Err(), s.readFile(ctx, reading, &menus, path)); err != nil {
			return cmp.Or(reading.Wait(), fmt.Errorf("%s: %w", path, err))
		}
	}
	return reading.Wait()
}

func (s *sample) readFile(ctx context.Context, reading *errgroup.Group, menus *menu.Cache, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	var was *menu.Menu
	reader, err := raw.NewReader(bufio.NewReader(file))
	if err == nil {
		was, err = menus.Outline(reader.Sheet.Menu, reader.Menu)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	fill := exportedFill{filepath.Dir(path), reader.Sheet.Fill}
	earlier := s.inFiles[fill]
	chosen := s.choose(was, reader.Header.Stream, &reader.Sheet, reader.Sheet.Held().Minus(earlier))
	earlier.AddSet(chosen)
	s.inFiles[fill] = earlier
	reading.Go(func() error {
		if err := errors.Join(s.read(ctx, judge.Case{Menu: was, Boards: reader.Header.Boards}, reader.Header.Stream, &reader.Sheet, chosen, reader.Events), file.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	})
	return nil
}
