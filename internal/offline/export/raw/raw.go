// Package raw reads and writes raw files: one block's exported events, byte for
// byte, with their verdicts and their menu, so that replay needs nothing else.
//
//	"KRAW" | version u32 | header | menu text | sheet | event | event | ...
//	record: length u32 | payload | CRC-32C u32 of length and payload
//	event payload: ID u64 | fragments
//
// Numbers are little endian. The file holds exactly the sheet's IDs, in order,
// which is how a reader knows that it is whole.
package raw

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site/parts"
)

const (
	magic   = "KRAW"
	version = 1

	idBytes        = 8
	maxHeaderBytes = 1 << 20
	maxSheetBytes  = 64 << 20
	// A quarantined event may hold repeated and damaged fragments too.
	maxEventBytes = idBytes + 2*event.MaxEventBytes
	maxBoards     = 1 << 16
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	little     = binary.LittleEndian
)

// Header says what a file holds. Its counts are those of the whole block, or of
// the file's share of it.
type Header struct {
	archive.Summary
	Stream string `json:"stream"` // empty: every saved event
	Boards int    `json:"boards"`
	// Parts names groups of boards, as the run's record does.
	Parts parts.Names `json:"parts,omitempty"`
	// InRun is set if the run is not the first of its fill. Run and Block are the fill's, as in the sheet and the fragments.
	InRun *InRun `json:"in_run,omitempty"`
}

// InRun is a block as users know it.
type InRun struct {
	Run      ids.Run `json:"run"`
	Block    uint64  `json:"block"`
	OffsetNs int64   `json:"offset_ns"` // the fill's beam time at the run's start
}

// StartNote names the hidden file in which an export notes when a run of its folder started.
func StartNote(run ids.Run) string { return fmt.Sprintf(".run%06d.start", run) }

// StartNotedIn returns what a folder's note says of the header's run, or nothing. Two sites' runs have different notes.
func (h *Header) StartNotedIn(dir string) string {
	run := h.Run
	if h.InRun != nil {
		run = h.InRun.Run
	}
	noted, _ := os.ReadFile(filepath.Join(dir, StartNote(run))) // the files may have been copied without it
	return string(noted)
}

// Front is all of a file that comes before its events.
type Front struct {
	Header Header
	Menu   []byte       // the text
	Sheet  parcel.Sheet // the verdicts on the file's events
}

// Write writes a whole file. It fails unless events gives the sheet's IDs in order.
func Write(w io.Writer, front Front, events parcel.Events) error {
	header, err := json.Marshal(front.Header)
	if err != nil {
		return err
	}
	if _, err := w.Write(little.AppendUint32([]byte(magic), version)); err != nil {
		return err
	}
	for _, payload := range [][]byte{header, front.Menu, front.Sheet.Append(nil)} {
		if err := writeRecord(w, nil, payload); err != nil {
			return err
		}
	}
	due := order(front.Sheet.IDs())
	err = events(func(e parcel.Stored) error {
		if err := due.take(e.ID); err != nil {
			return err
		}
		return writeRecord(w, little.AppendUint64(nil, e.ID), e.Data)
	})
	if err != nil {
		return err
	}
	return due.end()
}

// writeRecord writes a record whose payload is prefix and then body.
func writeRecord(w io.Writer, prefix, body []byte) error {
	head := append(little.AppendUint32(nil, uint32(len(prefix)+len(body))), prefix...)
	sum := crc32.Update(crc32.Checksum(head, castagnoli), castagnoli, body)
	for _, piece := range [][]byte{head, body, little.AppendUint32(nil, sum)} {
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// order is the IDs that a file has yet to hold.
type order ids.Set

func (o *order) take(id uint64) error {
	if len(*o) == 0 || (*o)[0].First != id {
		return fmt.Errorf("event %d is not the next one on the sheet", id)
	}
	if (*o)[0].First++; (*o)[0].Empty() {
		*o = (*o)[1:]
	}
	return nil
}

func (o *order) end() error {
	if len(*o) > 0 {
		return fmt.Errorf("the events end before event %d", (*o)[0].First)
	}
	return nil
}

// Reader reads one file.
type Reader struct {
	Front
	src    io.Reader
	at     int64 // the place of the next record
	buffer []byte
}

// NewReader reads and checks the front of a file.
func NewReader(src io.Reader) (*Reader, error) {
	var start [len(magic) + 4]byte
	if _, err := io.ReadFull(src, start[:]); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	if string(start[:len(magic)]) != magic {
		return nil, errors.New("not a raw file; `kestrel export --format raw` writes them")
	}
	if v := little.Uint32(start[len(magic):]); v != version {
		return nil, fmt.Errorf("raw format version %d, and this program reads %d", v, version)
	}
	r := &Reader{src: src, at: int64(len(start))}
	if err := r.readFront(); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Reader) readFront() error {
	var records [3][]byte
	for i, limit := range []int{maxHeaderBytes, menu.MaxTextBytes, maxSheetBytes} {
		payload, err := r.record(limit)
		if err != nil {
			return err
		}
		records[i] = slices.Clone(payload)
	}
	err := json.Unmarshal(records[0], &r.Header)
	if err != nil {
		return fmt.Errorf("header: %w", err)
	}
	if r.Header.Boards < 1 || r.Header.Boards > maxBoards {
		return fmt.Errorf("header: %d boards", r.Header.Boards)
	}
	r.Menu = records[1]
	if r.Sheet, err = parcel.DecodeSheet(records[2]); err != nil {
		return err
	}
	if h, s := &r.Header, &r.Sheet; h.Run != s.Fill.FirstRun() || h.Block != s.Block || s.Setting != h.Setting() {
		return errors.New("the header and the sheet disagree on run, block or setting")
	}
	return nil
}

// Events calls add for each event. It fails if the file is damaged, cut short or too long.
func (r *Reader) Events(add func(parcel.Stored) error) error {
	for due := order(r.Sheet.IDs()); due.end() != nil; {
		payload, err := r.record(maxEventBytes)
		if err != nil {
			return err
		}
		if len(payload) < idBytes {
			return fmt.Errorf("the record before byte %d is too short for an event", r.at)
		}
		e := parcel.Stored{ID: little.Uint64(payload), Data: payload[idBytes:]}
		if err := due.take(e.ID); err != nil {
			return err
		}
		if err := add(e); err != nil {
			return err
		}
	}
	if n, _ := io.ReadFull(r.src, make([]byte, 1)); n > 0 {
		return fmt.Errorf("the file goes on after its last event, at byte %d", r.at)
	}
	return nil
}

// record returns the next payload, which is valid until the next call.
func (r *Reader) record(limit int) ([]byte, error) {
	var head [4]byte
	if err := r.fill(head[:]); err != nil {
		return nil, err
	}
	if claimed := little.Uint32(head[:]); claimed > uint32(limit) {
		return nil, fmt.Errorf("the record at byte %d is damaged: it claims %d bytes", r.at, claimed)
	}
	length := int(little.Uint32(head[:]))
	r.buffer = slices.Grow(r.buffer[:0], length+crc32.Size)[:length+crc32.Size]
	if err := r.fill(r.buffer); err != nil {
		return nil, err
	}
	payload := r.buffer[:length]
	if crc32.Update(crc32.Checksum(head[:], castagnoli), castagnoli, payload) != little.Uint32(r.buffer[length:]) {
		return nil, fmt.Errorf("the record at byte %d is damaged: wrong checksum", r.at)
	}
	r.at += int64(len(head) + len(r.buffer))
	return payload, nil
}

func (r *Reader) fill(dst []byte) error {
	_, err := io.ReadFull(r.src, dst)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("the file is cut short in the record at byte %d", r.at)
	}
	return err
}
