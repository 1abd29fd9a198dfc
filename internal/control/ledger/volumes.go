package ledger

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
)

// defaultVolumeBlocks makes a volume about 70 KB.
const defaultVolumeBlocks = 1024

// filed is what stays in memory of a run's oldest blocks. They are all closed, so
// their records never change, and lie in cold volumes of consecutive blocks.
type filed struct {
	FirstID uint64      `json:"first_id"`
	Volumes []volumeEnd `json:"volumes"`
	Damaged packedSet   `json:"damaged,omitzero"` // block numbers
	closedSum
}

// volumeEnd is the first block and the first ID after a volume.
type volumeEnd struct {
	Block uint64 `json:"block"`
	ID    uint64 `json:"id"`
}

// closedSum adds up closed blocks.
type closedSum struct {
	Totals     api.Totals `json:"totals"`
	LastClosed time.Time  `json:"last_closed"`
}

func (l *Ledger) addClosed(sum *closedSum, b *block) {
	l.count(&sum.Totals, b)
	if b.Closed.After(sum.LastClosed) {
		sum.LastClosed = b.Closed
	}
}

// before is where a volume starts.
func (f *filed) before(volume int) volumeEnd {
	if volume == 0 {
		return volumeEnd{ID: f.FirstID}
	}
	return f.Volumes[volume-1]
}

func (f *filed) end() volumeEnd { return f.before(len(f.Volumes)) }

// fileBlocks makes one volume, if some run has enough closed blocks or has drained.
func (l *Ledger) fileBlocks() {
	for _, r := range l.runs {
		closed := int(r.firstOpen - r.filed.end().Block)
		if closed >= l.volumeBlocks+rateBlocks || closed > 0 && r.drained() {
			l.makeVolume(r, min(closed, l.volumeBlocks))
			return
		}
	}
}

func (l *Ledger) makeVolume(r *run, count int) {
	f, blocks := &r.filed, r.blocks[:count]
	l.cold.put(runRecordKey(volumePrefix, r.Number, uint64(len(f.Volumes))), encodeVolume(blocks))
	for _, b := range blocks {
		l.dirty[blockRecordKey(r.Number, b.Block)] = nil
		if l.addClosed(&f.closedSum, b); !b.whole() {
			f.Damaged.Add(ids.One(b.Block))
		}
	}
	last := blocks[count-1]
	f.FirstID = r.span().First
	f.Volumes = append(f.Volumes, volumeEnd{last.Block + 1, last.End})
	r.blocks = append([]*block(nil), r.blocks[count:]...)
	l.dirty[numberedKey(filedPrefix, uint64(r.Number))] = f
	if r.drained() { // let go of the room that the run needed at its busiest
		r.open, r.claimed = map[uint64]*work{}, r.claimed.Clone()
	}
}

func (l *Ledger) loadFiled(key string, f *filed) error {
	r := l.runOfKey(key, filedPrefix)
	if r == nil || !slices.IsSortedFunc(f.Volumes, func(a, b volumeEnd) int { return cmp.Compare(a.Block, b.Block) }) {
		return errOutOfPlace
	}
	r.filed, r.firstOpen, r.damaged = *f, f.end().Block, f.Damaged.Len()
	r.complete, r.LastClosed = r.firstOpen-r.damaged, f.LastClosed
	r.Totals.Merge(f.Totals)
	return nil
}

// stretch returns the blocks of the first volume whose end satisfies past, or
// else those in memory.
func (l *Ledger) stretch(r *run, past func(volumeEnd) bool) ([]*block, error) {
	f := &r.filed
	volume := sort.Search(len(f.Volumes), func(i int) bool { return past(f.Volumes[i]) })
	if volume == len(f.Volumes) {
		return r.blocks, nil
	}
	return getCold(&l.cold, runRecordKey(volumePrefix, r.Number, uint64(volume)), func(record []byte) ([]*block, error) {
		return decodeVolume(record, f.before(volume), f.Volumes[volume])
	})
}

// blocksFrom returns a block that the run has, and some that follow it.
func (l *Ledger) blocksFrom(r *run, number uint64) ([]*block, error) {
	blocks, err := l.stretch(r, func(end volumeEnd) bool { return end.Block > number })
	if err != nil {
		return nil, err
	}
	return blocks[number-blocks[0].Block:], nil
}

// blocksFromID is blocksFrom for the block with an ID that is in the run's span.
func (l *Ledger) blocksFromID(r *run, id uint64) ([]*block, error) {
	blocks, err := l.stretch(r, func(end volumeEnd) bool { return end.ID > id })
	return blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i].End > id }):], err
}
