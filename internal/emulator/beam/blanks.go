package beam

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

const (
	// identityBytes is the tail without its CRC: ID, time and run.
	identityBytes = event.TailBytes - 4
	// margin lies before and after the records, for wide loads that overhang them.
	margin = 256
)

// blanks holds each collision's record as it would be for run 0, ID 0 and time 0.
//
// A CRC is linear, and all of an event's fragments end in the same identity. So
// the true CRC of each is the blank's CRC xor one number that depends on the
// identity alone, and making a record is a copy with three words changed in each
// fragment.
type blanks struct {
	bytes  []byte
	starts []int // of each record, and the end of the last
	// tails has a bit for each 8-byte word of bytes, set where a tail begins.
	tails []byte
}

func newBlanks(collisions, firstBoard, boards int, payload func(collision, board int) []byte) (*blanks, error) {
	b := &blanks{starts: []int{margin}}
	for c := range collisions {
		size := 0
		for board := firstBoard; board < firstBoard+boards; board++ {
			n := len(payload(c, board))
			if size += event.MinFragmentBytes + (n+7)&^7; size > event.MaxEventBytes {
				return nil, fmt.Errorf("collision %d is too large at board %d: an event may have %d bytes", c, board, event.MaxEventBytes)
			}
		}
		b.starts = append(b.starts, b.starts[c]+size)
	}
	total := b.starts[collisions] + margin
	b.bytes, b.tails = allocateHuge(total), make([]byte, total/64+1)
	var filling errgroup.Group
	filling.SetLimit(runtime.GOMAXPROCS(0))
	// Each worker takes a long stretch, so that workers seldom wait for the same huge page to be cleared.
	for first := 0; first < collisions; first += 64 {
		filling.Go(func() error {
			filled := b.bytes[:b.starts[first]]
			for c := first; c < min(first+64, collisions); c++ {
				for board := firstBoard; board < firstBoard+boards; board++ {
					filled = event.AppendFragment(filled, uint16(board), 0, 0, 0, payload(c, board))
				}
			}
			return nil
		})
	}
	end := margin
	for c := range collisions {
		for board := firstBoard; board < firstBoard+boards; board++ {
			end += event.MinFragmentBytes + (len(payload(c, board))+7)&^7
			word := (end - event.TailBytes) / 8
			b.tails[word/8] |= 1 << (word % 8)
		}
	}
	return b, filling.Wait()
}

// allocateHuge asks for huge pages, since records are picked at random from far
// more memory than the TLB covers.
func allocateHuge(n int) []byte {
	page := os.Getpagesize()
	memory := make([]byte, n+page)
	memory = memory[-int(uintptr(unsafe.Pointer(&memory[0])))&(page-1):][:n]
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // only speed depends on it
	return memory
}

func (b *blanks) record(collision int) []byte {
	return b.bytes[b.starts[collision]:b.starts[collision+1]]
}

// identityCRCGeneric is the number by which an identity changes the CRC of a blank fragment.
func identityCRCGeneric(fill ids.Fill, id uint64, beamNs int64) uint32 {
	var identity [identityBytes]byte
	var crc uint32
	for _, b := range le.AppendUint32(le.AppendUint64(le.AppendUint64(identity[:0], id), uint64(beamNs)), uint32(fill)) {
		crc = castagnoli[byte(crc)^b] ^ crc>>8 // crc32.Update would move the identity to the heap
	}
	return crc
}

// fillIn copies a blank record to dst, which is as long, with the given identity.
func fillIn(dst, blank []byte, fill ids.Fill, id uint64, beamNs int64) {
	copy(dst, blank)
	change := uint64(fill) | uint64(identityCRC(fill, id, beamNs))<<32
	for end := 0; end < len(blank); {
		end += fragmentBytes(blank[end:])
		tail := dst[end-event.TailBytes : end]
		le.PutUint64(tail, id)
		le.PutUint64(tail[8:], uint64(beamNs))
		le.PutUint64(tail[16:], le.Uint64(blank[end-8:])^change)
	}
}

// stageGeneric makes the records of consecutive events at the start of dst, for as long as they fit.
func (b *blanks) stageGeneric(dst []byte, collisions []int32, times []int64, fill ids.Fill, first uint64) (events, bytes int) {
	for i, collision := range collisions {
		blank := b.record(int(collision))
		if bytes+len(blank) > len(dst) {
			return i, bytes
		}
		fillIn(dst[bytes:][:len(blank)], blank, fill, first+uint64(i), times[i])
		bytes += len(blank)
	}
	return len(collisions), bytes
}

// placeInLine is how far into a cache line some memory starts.
func placeInLine(memory []byte) int { return int(uintptr(unsafe.Pointer(&memory[0])) % lineBytes) }
