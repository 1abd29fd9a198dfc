package trial

// This file draws a sample that stands for a backlog, since the detector and the rate may have changed while it grew. Each
// parked event has the same chance, whatever its block and its place in that block.

import (
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
)

const (
	// surveyedBlocks is how many blocks of a long backlog are counted at first. A production block has 3 MB of verdicts.
	surveyedBlocks = 64
	// surveyWindow bounds the verdicts of one block that are in memory at once.
	surveyWindow = 1 << 16
)

// dice gives the same numbers for the same seed, so that a repeated trial gives the same answer.
func dice(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// draw is the parked events that were chosen to stand for some blocks.
type draw struct {
	run    ids.Run
	events map[uint64]ids.Set // by block
	of     float64            // how many are parked there, which is an estimate if not all blocks were counted
}

// drawParked chooses up to most of the events that suitable menus have parked in some blocks.
func drawParked(ctx context.Context, reader *archive.Reader, run ids.Run, numbers ids.Set, suits func(*menu.Menu) bool, most uint64) (draw, error) {
	s := &survey{reader: reader, run: run, suits: suits, most: most, counted: map[uint64]census{}}
	for points := uint64(surveyedBlocks); ; points *= 4 {
		standsFor, err := s.choose(ctx, numbers, points)
		if err == nil {
			err = s.count(ctx, standsFor)
		}
		if err != nil {
			return draw{}, err
		}
		if d, enough := s.apportion(standsFor); enough || points >= numbers.Len() {
			return d, nil
		}
	}
}

// survey counts the parked events of some blocks of a backlog.
type survey struct {
	reader  *archive.Reader
	run     ids.Run
	suits   func(*menu.Menu) bool
	most    uint64
	counted map[uint64]census // by block
}

// census is what one block has parked.
type census struct {
	block, parked uint64
	some          []uint64 // IDs, drawn at random and in random order
}

// choose returns the blocks to count, and how many blocks like itself each stands for. If there are too many, it takes those
// that some points hit. The points are spread over the blocks' IDs, so that a few busy blocks are not missed.
func (s *survey) choose(ctx context.Context, numbers ids.Set, points uint64) (map[uint64]float64, error) {
	standsFor := map[uint64]float64{}
	if numbers.Len() <= points {
		for _, r := range numbers {
			for block := r.First; block < r.End; block++ {
				standsFor[block] = 1
			}
		}
		return standsFor, nil
	}
	var cuts []model.BlockCut
	var total, passed, point float64
	err := s.reader.EachBlock(ctx, archive.Query{Run: s.run, Blocks: numbers.Span()}, func(b model.Block) error {
		if numbers.Has(b.Block) {
			cuts, total = append(cuts, b.BlockCut), total+float64(b.Range().Len())
		}
		return nil
	})
	step, random := total/float64(points), dice(points)
	next := random.Float64() * step
	for _, cut := range cuts {
		size := float64(cut.Range().Len())
		for passed += size; next < passed; next = (point + random.Float64()) * step {
			standsFor[cut.Block] += step / size
			point++
		}
	}
	return standsFor, err
}

// count takes the census of those blocks that have none yet.
func (s *survey) count(ctx context.Context, blocks map[uint64]float64) error {
	lacking := slices.DeleteFunc(slices.Sorted(maps.Keys(blocks)), func(block uint64) bool {
		_, has := s.counted[block]
		return has
	})
	return mapCurrent(ctx, s.reader, s.run, lacking, s.censusOf, func(c census) error {
		s.counted[c.block] = c
		return nil
	})
}

func (s *survey) censusOf(ctx context.Context, b model.Block) (census, error) {
	c, random := census{block: b.Block}, dice(b.Block)
	err := s.reader.ReadInWindows(ctx, b, archive.Stream(archive.ParkedSample), surveyWindow, func(window *archive.Contents) error {
		for _, share := range window.Shares {
			if len(share.Sheet.Verdicts) > 0 && s.suits(share.Menu) {
				c.add(share.Sheet.IDs(), s.most, random)
			}
		}
		return nil
	})
	return c, err
}

// add counts events, and keeps a reservoir sample of up to most of them.
func (c *census) add(events ids.Set, most uint64, random *rand.Rand) {
	for _, r := range events {
		for id := r.First; id < r.End; id++ {
			c.parked++
			place := random.Uint64N(c.parked)
			if c.parked <= most {
				c.some = append(c.some, id)
				c.some[c.parked-1] = c.some[place]
			}
			if place < most {
				c.some[place] = id
			}
		}
	}
}

// apportion draws from each counted block in proportion to the parked events that it stands for. It reports whether they
// had enough for a full sample.
func (s *survey) apportion(standsFor map[uint64]float64) (_ draw, enough bool) {
	d, blocks := draw{run: s.run, events: map[uint64]ids.Set{}}, slices.Sorted(maps.Keys(standsFor))
	for _, block := range blocks {
		d.of += standsFor[block] * float64(s.counted[block].parked)
	}
	if d.of == 0 {
		return d, false
	}
	var passed float64
	var due, drawn uint64
	for _, block := range blocks {
		c, before := s.counted[block], due
		passed += standsFor[block] * float64(c.parked)
		due = uint64(math.Round(passed * min(float64(s.most)/d.of, 1)))
		var events ids.Set
		for _, id := range slices.Sorted(slices.Values(c.some[:min(due-before, uint64(len(c.some)))])) {
			events.Add(ids.One(id))
		}
		if drawn += events.Len(); len(events) > 0 {
			d.events[block] = events
		}
	}
	return d, drawn == s.most
}

// readDrawn takes those of the drawn events that are still parked.
func (s *sample) readDrawn(ctx context.Context, reader *archive.Reader, d draw) error {
	if len(d.events) == 0 {
		return nil
	}
	blocks := slices.Sorted(maps.Keys(d.events))
	var all ids.Set
	for _, block := range blocks {
		all.AddSet(d.events[block])
	}
	choice := archive.Stream(archive.ParkedSample).Among(all)
	return s.readBlocks(ctx, reader, d.run, archive.ParkedSample, choice, func(ctx context.Context, emit func(*archive.Contents) error) error {
		return mapCurrent(ctx, reader, d.run, blocks, func(ctx context.Context, b model.Block) (*archive.Contents, error) {
			return reader.Read(ctx, b, choice)
		}, emit)
	})
}

// mapCurrent is [archive.MapBlocks] for blocks of which only the numbers are known. It looks each one up just before it is read.
func mapCurrent[T any](ctx context.Context, reader *archive.Reader, run ids.Run, numbers []uint64,
	read func(context.Context, model.Block) (T, error), emit func(T) error) error {
	var blocks []model.Block
	for _, n := range numbers {
		blocks = append(blocks, model.Block{Run: run, BlockCut: model.BlockCut{Block: n}})
	}
	return archive.MapBlocks(ctx, reader, blocks, archive.BlocksAtOnce(), func(ctx context.Context, b model.Block) (none T, _ error) {
		err := reader.EachBlock(ctx, archive.Query{Run: run, Blocks: ids.One(b.Block), Sources: true}, func(now model.Block) error {
			b = now
			return nil
		})
		if err != nil {
			return none, err
		}
		return read(ctx, b)
	}, emit)
}
