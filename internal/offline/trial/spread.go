package trial

// This file spreads a sample of parked events over a backlog, since the detector may have changed while it grew.

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// spreadOver is the least number of blocks that give to a sample, if there are so many.
const spreadOver = 32

// readParked takes parked events from all over some blocks. Each gives an equal share at first, and then those that have more
// make up for the others.
func (s *sample) readParked(ctx context.Context, reader *archive.Reader, run ids.Run, numbers ids.Set) error {
	if len(numbers) == 0 {
		return nil
	}
	blocks, offered := spread(run, numbers), map[uint64]ids.Set{}
	offer := func(block uint64, events ids.Set) ids.Set {
		earlier := offered[block]
		events = events.Minus(earlier)
		earlier.AddSet(events)
		offered[block] = earlier
		return events
	}
	read := func(most uint64) error {
		choice := archive.Stream(archive.ParkedSample).First(most)
		contents := func(ctx context.Context, b model.Block) (*archive.Contents, error) {
			err := reader.EachBlock(ctx, archive.Query{Run: run, Blocks: ids.One(b.Block), Sources: true}, func(now model.Block) error {
				b = now
				return nil
			})
			if err != nil {
				return nil, err
			}
			return reader.Read(ctx, b, choice)
		}
		return s.readBlocks(ctx, reader, run, archive.ParkedSample, choice, func(ctx context.Context, emit func(*archive.Contents) error) error {
			return archive.MapBlocks(ctx, reader, blocks, archive.BlocksAtOnce(), contents, emit)
		}, offer)
	}
	share := s.left/min(numbers.Len(), spreadOver) + 1
	if err := read(share); err != nil || s.left == 0 {
		return err
	}
	blocks = slices.DeleteFunc(blocks, func(b model.Block) bool { return offered[b.Block].Len() < share })
	return read(share + s.left)
}

// spread orders blocks so that the first few of them, however few, lie evenly among all. It gives only their numbers.
func spread(run ids.Run, numbers ids.Set) (blocks []model.Block) {
	place := map[uint64]uint64{}
	for _, r := range numbers {
		for n := r.First; n < r.End; n++ {
			place[n] = bits.Reverse64(uint64(len(blocks)))
			blocks = append(blocks, model.Block{Run: run, BlockCut: model.BlockCut{Block: n}})
		}
	}
	slices.SortFunc(blocks, func(a, b model.Block) int { return cmp.Compare(place[a.Block], place[b.Block]) })
	return blocks
}
