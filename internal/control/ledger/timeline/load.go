package timeline

import (
	"errors"
	"fmt"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
)

var ErrOutOfPlace = errors.New("it does not fit the other records")

// OfKey returns the fill whose number follows the key's prefix, or nil.
func (fs *Fills) OfKey(key, prefix string) *Fill {
	var number ids.Fill
	if _, err := fmt.Sscanf(key[len(prefix):], "%x", &number); err != nil {
		return nil
	}
	return fs.Get(number)
}

func (fs *Fills) Load(_ string, record *FillRecord) error {
	if record.Number <= fs.NewestNumber() || record.Number > MaxRuns {
		return ErrOutOfPlace
	}
	fs.Add(*record)
	return nil
}

func (fs *Fills) LoadRun(_ string, record *RunRecord) error {
	f, known := fs.Get(record.Fill), fs.Run(record.Number)
	switch {
	case f == nil || record.Number > MaxRuns:
		return ErrOutOfPlace
	case record.Number == record.Fill.FirstRun() && record.First == 0 && !record.Late:
		known.RunRecord = *record
	case known != nil || record.Number < f.LastRun().Number || record.First < f.LastRun().First:
		return ErrOutOfPlace
	default:
		fs.addRun(*record)
	}
	return nil
}

func (fs *Fills) LoadClaimed(key string, claimed *persist.PackedSet) error {
	f := fs.OfKey(key, persist.ClaimedPrefix)
	if f == nil {
		return ErrOutOfPlace
	}
	f.Claimed = persist.Union(f.Claimed, claimed.Set)
	f.Log.Keys, f.Log.Ranges = append(f.Log.Keys, key), f.Log.Ranges+len(claimed.Set)
	return nil
}

func (fs *Fills) LoadReach(key string, end *uint64) error {
	var fill ids.Fill
	var number uint64
	if _, err := fmt.Sscanf(key[len(persist.ReachPrefix):], "%x/%x", &fill, &number); err != nil || fs.Get(fill) == nil {
		return ErrOutOfPlace
	}
	fs.Get(fill).Reach[number] = *end
	return nil
}

func (fs *Fills) LoadBlock(key string, b *BlockRecord) error {
	f := fs.OfKey(key, persist.BlockPrefix)
	if f == nil || key != persist.BlockRecordKey(f.Number, b.Block) || f.VolumeOf(b.Block) != nil {
		return ErrOutOfPlace
	}
	f.Blocks[b.Block] = b
	f.Include(ids.One(b.Block), b.Range())
	return nil
}
