package beam

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"time"
)

func example(seed uint64) Beam {
	return Beam{Seed: seed, Run: 3, FirstID: 1000, Rate: 333, Block: time.Second, Boards: 12, EventBytes: 2000, Signal: 0.2, Flawed: 0.5, Voids: true}
}

func TestMarksAgreeWithTimes(t *testing.T) {
	for seed := range uint64(40) {
		b := example(seed)
		for id := b.FirstID; id < b.First(2*cycleBlocks); id++ {
			at := b.Time(id)
			if b.Next(at) != id || b.Next(at+1) != id+1 || b.BlockOf(id) != int(at/b.Block) {
				t.Fatalf("seed %d: event %d at %v is in block %d, between marks %d and %d", seed, id, at, b.BlockOf(id), b.Next(at), b.Next(at+1))
			}
		}
	}
}

// absentBoards reads a readout's record by the rules of docs/formats/fragment.md.
func absentBoards(data []byte, run uint32, id uint64, served Boards) (absent []int) {
	le, intact := binary.LittleEndian, map[int][]string{}
	for len(data) >= framingBytes {
		n := int(le.Uint32(data[4:]))
		if data[0] != 0x4B || data[1] != 1 || n < framingBytes || n%8 != 0 || n > len(data) || le.Uint64(data[n-24:]) != id ||
			le.Uint32(data[n-8:]) != run || le.Uint32(data[n-4:]) != crc32.Checksum(data[:n-4], castagnoli) {
			data = data[8:]
			continue
		}
		board := int(le.Uint16(data[2:]))
		intact[board], data = append(intact[board], string(data[:n])), data[n:]
	}
	for board := served.First; served.Has(board); board++ {
		if len(slices.Compact(intact[board])) != 1 {
			absent = append(absent, board)
		}
	}
	return absent
}

func TestFlawsSpoilTheBoardsThatAbsentNames(t *testing.T) {
	b, seen := example(1), map[Flaw]bool{}
	for id := b.FirstID; id < b.FirstID+2000; id++ {
		var absent []int
		for _, served := range []Boards{{0, 5}, {5, 7}} {
			absent = append(absent, absentBoards(b.AppendSent(nil, id, served), b.Run, id, served)...)
		}
		flaw, _ := b.Flaw(id)
		seen[flaw] = true
		if flaw != OutOfStep && !slices.Equal(absent, b.Absent(id)) { // only the vote of all boards shows that one
			t.Fatalf("event %d with flaw %d lacks %v, not %v", id, flaw, absent, b.Absent(id))
		}
	}
	if len(seen) != int(Void)+1 {
		t.Errorf("only these flaws occur: %v", seen)
	}
}
