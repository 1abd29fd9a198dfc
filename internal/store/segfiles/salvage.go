package segfiles

import (
	"errors"
	"fmt"
	"io/fs"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/util/disk"
)

// maxSalvageBytes bounds the memory for salvaging one file. Writers end their segments at a fraction of this size.
const maxSalvageBytes = 2 << 30

// readTries is how many times reading a file must fail before the fault is taken to be permanent.
const readTries = 4

// abandoned is a Live file that a crash or a disk error left unsealed, or a damaged sealed one.
type abandoned struct {
	path      string
	opened    string // as the Observer knows it
	name      uint64
	fileBytes int64 // how far it may hold parcels
	charged   int64
	tries     int
	sealed    bool // the file is kept afterwards, since only the ledger may order its deletion
}

func parseOpenName(file string) (name uint64, ok bool) {
	var unique uint32
	const format = "buffer/%016x-%08x" + openSuffix
	_, err := fmt.Sscanf(file, format, &name, &unique)
	return name, err == nil && file == fmt.Sprintf(format, name, unique)
}

func (s *Files) abandon(files ...abandoned) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.abandoned = append(s.abandoned, files...)
}

// Tend measures the disk, tries it again if it has failed, salvages abandoned
// files and removes leftovers. Call it a few times a second, from one goroutine.
func (s *Files) Tend() error {
	s.measureDisk()
	if s.probeDue.Swap(false) {
		if err := s.probe(); isDiskError(err) {
			s.noteRefusal(err)
		}
	}
	if s.room.isFailing() {
		if err := s.probe(); err != nil {
			return err
		}
		s.room.setFailing(nil, s.Clock.Now())
		s.Log.Info("the disk takes writes again")
	}
	s.mu.Lock()
	files, leftovers := s.abandoned, s.leftovers
	s.abandoned, s.leftovers = nil, nil
	s.mu.Unlock()
	for _, file := range leftovers {
		s.remove(file)
	}
	var failures []error
	for _, f := range files {
		if err := s.salvage(f); err != nil {
			f.tries++
			s.abandon(f)
			failures = append(failures, fmt.Errorf("salvaging %s: %w", f.path, err))
			continue
		}
		s.room.add(-f.charged)
		s.Observer.Closed(f.opened)
	}
	return errors.Join(failures...)
}

// probe writes and syncs a scratch file.
func (s *Files) probe() error {
	d, err := s.create(segment.Result, 0, Whole)
	if err != nil {
		return err
	}
	defer d.Discard()
	return d.Sync()
}

// salvage copies a file's intact parcels to a new one, and seals that. Syncing
// the old file would prove nothing: after a failed sync the kernel may go on
// serving pages that the disk never got, even to a later process.
func (s *Files) salvage(f abandoned) error {
	data, badBlocks, err := s.readAll(f)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case disk.Damaged(err) && f.tries >= readTries:
		if !f.sealed {
			s.corruptOpen(f.path, err) // the file is kept, in case a later start can read it
		}
		return nil
	}
	if err = errors.Join(err, segment.CheckVersion(data)); err != nil {
		return err
	}
	found := segment.Salvage(f.name, data)
	if found.Newer != nil {
		return found.Newer
	}
	var id segment.ID
	if len(found.Parcels) > 0 {
		if id, err = s.rewrite(f, found); err != nil {
			return err
		}
		s.Log.Info("salvaged a segment's parcels", "segment", id, "parcels", len(found.Parcels), "ending", found.Ending)
	}
	if f.sealed {
		return nil
	}
	switch {
	case badBlocks > 0:
		s.corruptOpen(f.path, fmt.Errorf("%d blocks cannot be read", badBlocks))
	case found.Ending == segment.Corrupt:
		s.corruptOpen(f.path, segment.ErrDamaged)
	}
	switch {
	case f.path == Path(id):
	case badBlocks > 0:
		_ = s.FS.Rename(f.path, f.path+damagedSuffix) // or else the next start salvages it again
	default:
		s.remove(f.path)
	}
	return nil
}

func (s *Files) corruptOpen(file string, cause error) {
	s.Observer.LostParcels()
	s.Metrics.Counter("damaged_segments").Add(1)
	s.Log.Error("an open segment is damaged; its lost parcels are left to the other copy", "file", file, "cause", cause)
}

// readAll reads a file to be salvaged. After readTries failures it skips bad sectors, and counts them.
func (s *Files) readAll(f abandoned) (data []byte, badBlocks int, err error) {
	if f.fileBytes > maxSalvageBytes {
		return nil, 0, fmt.Errorf("it has %d bytes, more than any writer sends", f.fileBytes)
	}
	file, err := s.openFile(f.path, disk.Cache)
	if err != nil {
		return nil, 0, err
	}
	rescue := &disk.Rescue{File: file}
	if f.tries >= readTries {
		file = rescue
	}
	data, err = disk.ReadSpan(file, disk.Aligned(int(f.fileBytes)), 0, int(f.fileBytes))
	return data, rescue.BadBlocks, errors.Join(err, file.Close())
}

func (s *Files) rewrite(f abandoned, found segment.Salvaged) (segment.ID, error) {
	name, purpose := f.name, Replacement
	if found.Gaps {
		name = s.Clock.Uint64()
	}
	if f.sealed {
		purpose = Unblocking // the ledger frees no room while a round of offers waits for this
	}
	d, err := s.Create(segment.Buffer, name, purpose)
	if err != nil {
		return segment.ID{}, err
	}
	for _, records := range found.Parcels {
		if _, err := d.Write(records); err != nil {
			d.Discard()
			return segment.ID{}, err
		}
	}
	return d.Seal()
}
