package beam

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"slices"
)

// A Flaw is something that goes wrong with the fragment of one board of an event.
type Flaw int

// The flaws up to Shuffled leave the event whole. The others make it incomplete.
const (
	Sound          Flaw = iota
	Repeated            // sent twice
	DamagedThenOK       // a damaged copy, then the intact one
	ForeignRunToo       // another run's fragment as well
	ForeignBoard        // other readouts send a different intact fragment of this board, which is not theirs
	Shuffled            // the boards come in reverse order
	Missing             // not sent
	Damaged             // one bit flipped
	BadLength           // its length field spoiled
	ForeignRun          // replaced by another run's
	ForeignEvent        // replaced by another event's
	OutOfStep           // intact, but with another collision's beam time
	Conflicting         // two intact fragments that differ
	OnlyAtStranger      // intact, but sent only by readouts that do not serve the board
	Void                // nothing is sent for any board
)

// Purposes of the draws from the seed.
const (
	drawFlawed = iota + 1
	drawFlaw
	drawBoard
	drawSignal
	drawEnergy
	drawPayload
	drawBit
	drawFailing
	drawFatal
)

const framingBytes = 32

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Boards is the run of boards that one readout serves.
type Boards struct{ First, Count int }

// Has reports whether the board is among them.
func (s Boards) Has(board int) bool { return board >= s.First && board < s.First+s.Count }

// Flaw gives an event's flaw and the board that has it.
func (b Beam) Flaw(id uint64) (Flaw, int) {
	for _, s := range b.Sick {
		if id >= s.First && id < s.End {
			return s.Flaw, s.Board
		}
	}
	if !b.chance(drawFlawed, id, b.Flawed) {
		return Sound, 0
	}
	last := OnlyAtStranger
	if b.Voids {
		last = Void
	}
	return 1 + Flaw(b.hash(drawFlaw, id)%uint64(last)), int(b.hash(drawBoard, id) % uint64(b.Boards))
}

// Absent lists the boards for which no usable fragment is sent.
func (b Beam) Absent(id uint64) []int {
	switch flaw, board := b.Flaw(id); {
	case flaw == Void:
		all := make([]int, b.Boards)
		for i := range all {
			all[i] = i
		}
		return all
	case flaw >= Missing:
		return []int{board}
	}
	return nil
}

// AppendSent appends the bytes that a readout is sent for an event.
func (b Beam) AppendSent(dst []byte, id uint64, served Boards) []byte {
	flaw, flawed := b.Flaw(id)
	if flaw == Void {
		return dst
	}
	e := b.event(id)
	if !served.Has(flawed) && flaw == ForeignBoard {
		dst = e.variant().appendFragment(dst, flawed)
	}
	if !served.Has(flawed) && flaw == OnlyAtStranger {
		dst = e.appendFragment(dst, flawed)
	}
	for i := range served.Count {
		board := served.First + i
		if flaw == Shuffled {
			board = served.First + served.Count - 1 - i
		}
		if board == flawed {
			dst = e.appendFlawed(dst, board, flaw)
		} else {
			dst = e.appendFragment(dst, board)
		}
	}
	return dst
}

// AppendIntact appends one intact fragment of each of the boards but those left out, in order.
func (b Beam) AppendIntact(dst []byte, id uint64, boards Boards, without []int) []byte {
	e := b.event(id)
	for board := boards.First; boards.Has(board); board++ {
		if !slices.Contains(without, board) {
			dst = e.appendFragment(dst, board)
		}
	}
	return dst
}

// IntactSum is the SHA-256 of an event that has all boards but those left out.
func (b Beam) IntactSum(id uint64, without []int) string {
	return Sum(b.AppendIntact(nil, id, Boards{0, b.Boards}, without))
}

// Sum is a SHA-256 in hexadecimal.
func Sum(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

type event struct {
	beam       Beam
	run        uint32
	id, beamNs uint64
	noise      uint64
	energyGeV  int
}

func (b Beam) event(id uint64) event {
	return event{b, b.Run, id, uint64(b.Time(id)), b.hash(drawPayload, id), b.Energy(id)}
}

// variant has the same identity and other bytes.
func (e event) variant() event {
	e.beamNs++
	return e
}

func (e event) appendFragment(dst []byte, board int) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint16(append(dst, 0x4B, 1), uint16(board))
	dst = e.appendPayload(append(dst, 0, 0, 0, 0), board)
	dst = append(dst, make([]byte, (start-len(dst))&7)...)
	binary.LittleEndian.PutUint32(dst[start+4:], uint32(len(dst)-start+24))
	dst = binary.LittleEndian.AppendUint64(dst, e.id)
	dst = binary.LittleEndian.AppendUint64(dst, e.beamNs)
	dst = binary.LittleEndian.AppendUint32(dst, e.run)
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

func (e event) appendFlawed(dst []byte, board int, flaw Flaw) []byte {
	if flaw == Sound {
		return e.appendFragment(dst, board)
	}
	intact := e.appendFragment(nil, board)
	spoiled, otherRun, otherEvent := slices.Clone(intact), e, e
	otherRun.run++
	otherEvent.id++
	if flaw == BadLength {
		spoiled[4] ^= 0x40
	} else {
		bit := e.beam.hash(drawBit, e.id) % uint64(8*len(spoiled))
		spoiled[bit/8] ^= 1 << (bit % 8)
	}
	switch flaw {
	case Missing, OnlyAtStranger:
		return dst
	case Damaged, BadLength:
		return append(dst, spoiled...)
	case ForeignRun:
		return otherRun.appendFragment(dst, board)
	case ForeignEvent:
		return otherEvent.appendFragment(dst, board)
	case OutOfStep:
		return e.variant().appendFragment(dst, board)
	case Repeated:
		dst = append(dst, intact...)
	case DamagedThenOK:
		dst = append(dst, spoiled...)
	case ForeignRunToo:
		dst = otherRun.appendFragment(dst, board)
	case Conflicting:
		dst = e.variant().appendFragment(dst, board)
	}
	return append(dst, intact...)
}
