package ledger

// A volume is seven rows for each block, each in a series of its own:
//
//	numbers     IDs in it, level, closing time in Unix ns, the eight plain counts,
//	            and then, if it has an archive, that segment's name and bytes
//	menu        0 and the bytes of its version; empty if as in the block before
//	prescaled, streams, lines
//	gone        the first and the end of each range
//	shares      0 and the bytes of their JSON; empty if it has none

import (
	"encoding/json"
	"reflect"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/uvarint"
	"valmont.example/kestrel/internal/proto/api"
)

type volumeSeries struct{ numbers, menu, prescaled, streams, lines, gone, shares series }

// rowOf spells out text, in a row that is never empty. textOf does the reverse.
func rowOf(text []byte) []uint64 {
	row := []uint64{0}
	for _, letter := range text {
		row = append(row, uint64(letter))
	}
	return row
}

func textOf(row []uint64) (text []byte) {
	for _, letter := range row[1:] {
		text = append(text, byte(letter))
	}
	return text
}

func plainCounts(c *parcel.Counts) [8]*uint64 {
	return [...]*uint64{&c.Rejected, &c.Saved, &c.Undecided, &c.DeadTime, &c.Stage1Passed, &c.Incomplete, &c.Debug, &c.Late}
}

// rareFields is what most blocks lack. Ledger version 2 has only the list of shares in its place.
type rareFields struct {
	Shares *[]api.Share   `json:"shares"`
	Counts *parcel.Counts `json:"counts"`
}

func encodeVolume(blocks []*block) (dst []byte) {
	var s volumeSeries
	for i, b := range blocks {
		numbers := []uint64{b.End - b.First, uint64(b.Level), uint64(b.Closed.UnixNano())}
		for _, count := range plainCounts(&b.Counts) {
			numbers = append(numbers, *count)
		}
		if b.Archive != nil {
			numbers = append(numbers, b.Archive.Name, uint64(b.Archive.Bytes))
		}
		var menu, gone, shares []uint64
		if i == 0 || b.Menu != blocks[i-1].Menu {
			menu = rowOf([]byte(b.Menu))
		}
		rare := parcel.Counts{PartlyBuilt: b.Counts.PartlyBuilt, Unexamined: b.Counts.Unexamined, Quarantined: b.Counts.Quarantined}
		if len(b.Shares) > 0 || !reflect.ValueOf(rare).IsZero() {
			shares = rowOf(mustJSON(rareFields{&b.Shares, &rare}))
		}
		for _, r := range b.Gone.Set {
			gone = append(gone, r.First, r.End)
		}
		dst = s.numbers.append(dst, numbers...)
		dst = s.menu.append(dst, menu...)
		dst = s.prescaled.append(dst, b.Counts.Prescaled...)
		dst = s.streams.append(dst, b.Counts.Streams...)
		dst = s.lines.append(dst, b.Counts.Lines...)
		dst = s.gone.append(dst, gone...)
		dst = s.shares.append(dst, shares...)
	}
	return dst
}

// decodeVolume reads a volume that must reach from one place to another.
func decodeVolume(record []byte, at, end volumeEnd) (blocks []*block, err error) {
	var s volumeSeries
	var menu string
	for in := (&uvarint.Reader{Rest: record}); len(in.Rest) > 0; {
		b := &block{}
		counts, numbers := plainCounts(&b.Counts), s.numbers.read(in)
		if row := s.menu.read(in); row != nil {
			menu = string(textOf(row))
		}
		b.Counts.Prescaled, b.Counts.Streams, b.Counts.Lines = s.prescaled.read(in), s.streams.read(in), s.lines.read(in)
		for gone := s.gone.read(in); len(gone) >= 2; gone = gone[2:] {
			b.Gone.Add(ids.Range{First: gone[0], End: gone[1]})
		}
		if row := s.shares.read(in); len(row) > 1 && row[1] == '{' {
			err = json.Unmarshal(textOf(row), &rareFields{&b.Shares, &b.Counts})
		} else if row != nil {
			err = json.Unmarshal(textOf(row), &b.Shares)
		}
		if err != nil || in.Bad || len(numbers) < 3+len(counts) {
			return nil, errBadRows
		}
		b.BlockCut = api.BlockCut{Block: at.Block, First: at.ID, End: at.ID + numbers[0], Menu: menu, Level: int(numbers[1])}
		b.Closed = time.Unix(0, int64(numbers[2])).UTC()
		for i, count := range counts {
			*count = numbers[3+i]
		}
		if archive := numbers[3+len(counts):]; len(archive) == 2 {
			b.Archive = new(archiveID(archive[0], archive[1]))
		}
		blocks, at = append(blocks, b), volumeEnd{b.Block + 1, b.End}
	}
	if at != end {
		return nil, errOutOfPlace
	}
	return blocks, nil
}
