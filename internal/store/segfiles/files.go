// Package segfiles keeps one store's segment files: it writes, seals, salvages and
// deletes them, and accounts for their room. It knows nothing of the network.
//
// In the folder of each kind:
//
//	ID.seg        sealed; synced before it got this name
//	ID.seg.beside empty; that segment does not count as part of the buffer
//	NAME-x.open   a writer's buffer segment; salvaged after a crash
//	NAME-x.tmp    anything else being written; removed after a crash
//	*.damaged     a damaged file that no block needs; its readable parcels were salvaged
//
// Invariant: a file gets a sealed name only after all of it is synced, and a crash loses no parcel that was acknowledged.
package segfiles

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

const sealedSuffix, openSuffix, scratchSuffix, damagedSuffix = ".seg", ".open", ".tmp", ".damaged"

// Path is where a sealed segment lies in a store's folder.
func Path(id segment.ID) string { return path.Join(id.Kind.String(), id.String()+sealedSuffix) }

func sealedAt(file string) (segment.ID, bool) {
	id, err := segment.ParseID(strings.TrimSuffix(path.Base(file), sealedSuffix))
	return id, err == nil && file == Path(id)
}

// Observer is told what the folder holds. Calls about one segment come in the
// order in which its file changed.
type Observer interface {
	// Found announces a segment that was on disk at the start, and Sealed a new one.
	Found(id segment.ID)
	Sealed(id segment.ID, parts []model.Part)
	// Damaged announces damage to a segment. It returns true if the ledger may never have accepted that segment.
	Damaged(id segment.ID) (unclaimed bool)
	Deleted(id segment.ID)
	// Opened and Closed enclose the time in which a file may hold acknowledged
	// parcels that are in no sealed segment.
	Opened(path string)
	Closed(path string)
	// LostParcels is called before Closed if some of the file's parcels could not be read.
	LostParcels()
}

// Config is what Open needs.
type Config struct {
	FS          disk.FS
	Store       int // the store's index
	BufferBytes int64
	Observer    Observer
	Metrics     *telemetry.Set
	Log         *slog.Logger
	Clock       pace.Clock // by default the system's
}

// Files is safe for concurrent use.
type Files struct {
	Config
	written *telemetry.Counter
	room    room
	// denied is the path of a file that this process was not permitted to open. It is cleared once the file can be
	// opened.
	denied atomic.Pointer[string]
	// watchedFailed means that a write through Watched has failed, and probeDue that another has since Tend last ran.
	watchedFailed, probeDue atomic.Bool
	// changing holds locks that keep each change to a sealed file in order with the Observer's call about it.
	changing [64]sync.Mutex

	mu        sync.Mutex
	sealed    map[segment.ID]bool
	beside    map[segment.ID]bool // those of them that lie beside the buffer
	abandoned []abandoned
	leftovers []string // that could not be removed
}

// Open takes stock of a folder. Files that a crash left open wait for Tend.
func Open(c Config) (*Files, error) {
	c.Clock = cmp.Or(c.Clock, pace.System)
	s := &Files{Config: c, written: c.Metrics.Counter("bytes_written"), sealed: make(map[segment.ID]bool), beside: make(map[segment.ID]bool)}
	s.room.init(c.BufferBytes, c.Metrics)
	for kind := segment.Buffer; kind.Valid(); kind++ {
		if err := s.load(kind.String()); err != nil {
			return nil, fmt.Errorf("opening the store's %s folder: %w", kind, err)
		}
	}
	s.measureDisk()
	return s, nil
}

func (s *Files) load(dir string) error {
	if err := s.FS.MakeDir(dir); err != nil {
		return err
	}
	// The last process may have died between a rename and its sync.
	if err := s.FS.SyncDir(dir); err != nil {
		return err
	}
	entries, err := s.FS.List(dir)
	beside := markedBeside(dir, entries)
	for _, e := range entries {
		file := path.Join(dir, e.Name)
		id, isSealed := sealedAt(file)
		name, isOpen := parseOpenName(file)
		switch {
		case isSealed:
			s.enter(id, beside[id])
			s.Observer.Found(id)
			if e.Bytes < id.Bytes {
				s.MarkDamaged(id, cmp.Or(e.Damage, io.ErrUnexpectedEOF))
			}
		case isOpen && e.Damage != nil:
			s.corruptOpen(file, e.Damage) // the file is kept, in case a later start can read it
		case isOpen:
			s.room.add(e.Bytes)
			s.Observer.Opened(file)
			s.abandon(abandoned{path: file, opened: file, name: name, fileBytes: e.Bytes, charged: e.Bytes})
		case path.Ext(file) == scratchSuffix:
			s.remove(file)
		case path.Ext(file) == besideSuffix || path.Ext(file) == damagedSuffix:
		default:
			s.Log.Warn("ignoring a file that is no segment", "file", file)
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(beside), segment.ID.Compare) {
		if !s.Has(id) {
			s.unmarkBeside(id)
		}
	}
	return err
}

// enter counts a sealed segment, unless it replaces a copy of itself.
func (s *Files) enter(id segment.ID, beside bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.sealed[id] {
		if s.room.count(id.Kind, beside, id.Bytes); beside {
			s.beside[id] = true
		}
	}
	s.sealed[id] = true
}

// Has reports whether the segment is sealed here.
func (s *Files) Has(id segment.ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sealed[id]
}

// List is all the sealed segments, sorted.
func (s *Files) List() []segment.ID {
	s.mu.Lock()
	list := slices.Collect(maps.Keys(s.sealed))
	s.mu.Unlock()
	slices.SortFunc(list, segment.ID.Compare)
	return list
}

// Read opens a sealed segment. The error is fs.ErrNotExist if it is not here.
func (s *Files) Read(id segment.ID, from disk.Source) (disk.File, error) {
	if !s.Has(id) {
		return nil, fs.ErrNotExist
	}
	f, err := s.openFile(Path(id), from)
	if errors.Is(err, fs.ErrNotExist) {
		s.MarkDamaged(id, err)
	}
	return f, err
}

func (s *Files) lock(id segment.ID) (unlock func()) {
	mu := &s.changing[id.Name%uint64(len(s.changing))]
	mu.Lock()
	return mu.Unlock
}

// MarkDamaged reports a sealed segment as damaged, unless it has been deleted.
func (s *Files) MarkDamaged(id segment.ID, cause error) {
	defer s.lock(id)()
	if s.Has(id) {
		s.Log.Error("a segment is damaged", "segment", id, "cause", cause)
		s.damaged(id)
	}
}

// damaged reports a damaged segment. If it is an unclaimed buffer segment, its intact parcels are salvaged into a new
// one. Such a segment cannot be mended, because it is never offered again, and its other copy may have another length.
func (s *Files) damaged(id segment.ID) {
	if s.Observer.Damaged(id) && id.Kind == segment.Buffer {
		s.Observer.Opened(Path(id))
		s.abandon(abandoned{path: Path(id), opened: Path(id), name: id.Name, fileBytes: id.Bytes, sealed: true})
	}
}

// MarkIntact announces afresh a sealed segment that has passed Verify.
func (s *Files) MarkIntact(id segment.ID, parts []model.Part) {
	defer s.lock(id)()
	if s.Has(id) {
		s.Observer.Sealed(id, parts)
	}
}

// Delete removes a segment, if doomed still returns true once the file is locked. The removal is not synced, since a
// file that reappears after a crash is simply deleted again.
func (s *Files) Delete(id segment.ID, doomed func(segment.ID) bool) error {
	return s.drop(id, doomed, s.FS.Remove)
}

// SetAside is like Delete, but keeps the bytes in a file whose name ends in ".damaged".
func (s *Files) SetAside(id segment.ID, doomed func(segment.ID) bool) error {
	return s.drop(id, doomed, func(file string) error { return s.FS.Rename(file, file+damagedSuffix) })
}

func (s *Files) drop(id segment.ID, doomed func(segment.ID) bool, dispose func(file string) error) error {
	defer s.lock(id)()
	if !doomed(id) {
		return nil
	}
	if s.Has(id) {
		if err := dispose(Path(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		s.mu.Lock()
		beside := s.beside[id]
		delete(s.sealed, id)
		delete(s.beside, id)
		s.mu.Unlock()
		if s.room.count(id.Kind, beside, -id.Bytes); beside {
			s.unmarkBeside(id)
		}
	}
	s.Observer.Deleted(id)
	return nil
}

// remove deletes a file that holds nothing of value, unless a segment has been sealed under its name. If that fails,
// Tend tries again.
func (s *Files) remove(file string) {
	if id, ok := sealedAt(file); ok {
		defer s.lock(id)()
		if s.Has(id) {
			return
		}
	}
	if err := s.FS.Remove(file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Log.Warn("cannot remove a file", "file", file, "error", err)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.leftovers = append(s.leftovers, file)
	}
}
