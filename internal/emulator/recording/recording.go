// Package recording reads a raw export, so that the boards can play its events in place of simulated ones.
package recording

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/site/scenario"
)

// MaxBytes is how much of an export is played. Each event that is played is in memory.
const MaxBytes = 1 << 30

// Recording is the whole events of an export, each once, in the order of the files' names.
// A board that was masked has an empty payload.
type Recording struct {
	scenario.Play
	// Menu is the text of the menu that judged the first event.
	Menu []byte
	// Incomplete counts the events that are left out for lack of a board. Cut means that the export goes on past MaxBytes.
	Incomplete int
	Cut        bool

	firstBoard, boards int
	payloads           [][]byte // by event, and then by board from firstBoard
	bytes              []int    // by board, of all the events
	total              int
	seen               map[identity]bool
	hash               *xxh3.Hasher
}

type identity struct {
	fill ids.Fill
	id   uint64
}

var errEnough = errors.New("enough has been read")

// Read reads the raw files in a folder and below it, and keeps the payloads of some boards.
func Read(folder string, firstBoard, boards int) (*Recording, error) {
	r := &Recording{Play: scenario.Play{Folder: folder}, firstBoard: firstBoard, boards: boards, seen: map[identity]bool{}, hash: xxh3.New()}
	real, err := filepath.EvalSymlinks(folder)
	if err == nil {
		err = filepath.WalkDir(real, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || filepath.Ext(path) != ".raw" {
				return err
			}
			if err := r.readFile(path); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	switch r.Cut = errors.Is(err, errEnough); {
	case err != nil && !r.Cut:
		return nil, err
	case r.bytes == nil:
		return nil, fmt.Errorf("%s has no .raw files; `kestrel export --format raw` writes them", folder)
	case r.Events == 0:
		return nil, fmt.Errorf("%s has no whole events to play, and %d incomplete ones", folder, r.Incomplete)
	}
	for _, bytes := range r.bytes {
		r.BoardBytes = append(r.BoardBytes, (bytes+r.Events-1)/r.Events)
	}
	r.Sum = fmt.Sprintf("xxh3:%016x", r.hash.Sum64())
	return r, nil
}

func (r *Recording) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // only read
	in, err := raw.NewReader(bufio.NewReaderSize(file, 1<<20))
	if err != nil {
		return err
	}
	if r.bytes == nil {
		r.bytes = make([]int, in.Header.Boards)
	}
	if len(r.bytes) != in.Header.Boards {
		return fmt.Errorf("it has %d boards, and the files before it %d; play one detector's events at a time", in.Header.Boards, len(r.bytes))
	}
	return in.Events(func(stored parcel.Stored) error { return r.add(&in.Front, stored) })
}

func (r *Recording) add(of *raw.Front, stored parcel.Stored) error {
	if r.seen[identity{of.Sheet.Fill, stored.ID}] { // it is in several streams
		return nil
	}
	r.seen[identity{of.Sheet.Fill, stored.ID}] = true
	e, _ := event.Parse(stored.Data, uint32(of.Sheet.Fill), stored.ID, len(r.bytes))
	if missing := of.Sheet.Mask(e.Offsets); len(missing) > 0 {
		r.Incomplete++
		return nil
	}
	if r.total += len(stored.Data); r.total > MaxBytes {
		return errEnough
	}
	if r.Events++; r.Events == 1 {
		r.Menu = of.Menu
	}
	_, _ = r.hash.Write(stored.Data) // it cannot fail
	for board := range r.bytes {
		r.bytes[board] += event.MinFragmentBytes + len(e.Payload(board))
	}
	for board := range r.boards {
		r.payloads = append(r.payloads, slices.Clone(e.Payload(r.firstBoard+board)))
	}
	return nil
}

// Payload is what one of the boards that were kept had in an event. Events count from 0.
func (r *Recording) Payload(event, board int) []byte {
	return r.payloads[event*r.boards+board-r.firstBoard]
}
