package feed

import (
	"log/slog"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/readout/feed/merge"
)

const (
	// maxAsideFiles keeps the process well within the kernel's limit on mappings. Each file has up to about a tenth of a ring.
	maxAsideFiles = 4096
	// asideAgainAfter is the pause after the disk has failed.
	asideAgainAfter = 5 * time.Second
)

// setAside copies to disk the packets that wait for a lagging feeder (see merge.Aside). It returns at once, since the disk
// may hang. The files have no names and are never synced, so a restart loses them (README.md, known issues).
func (s *Server) setAside() {
	if !s.settingAside.CompareAndSwap(false, true) {
		return
	}
	due := s.dueAside()
	if due == nil {
		s.settingAside.Store(false)
		return
	}
	go func() {
		for ; due != nil; due = s.dueAside() {
			if err := s.copyAside(due); err != nil {
				slog.Warn("cannot keep packets on disk while a feeder lags", "error", err)
				s.clock.after(asideAgainAfter, func() { s.settingAside.Store(false) })
				return
			}
		}
		s.settingAside.Store(false)
	}()
}

func (s *Server) dueAside() *merge.Aside {
	if s.asideFiles.Load() >= maxAsideFiles {
		return nil
	}
	for _, f := range s.feed.Fills() {
		if due := f.DueAside(f.Buffer.SpillRoom() - s.shelved.Load()); due != nil {
			return due
		}
	}
	return nil
}

func (s *Server) copyAside(due *merge.Aside) error {
	copied, err := mapCopy(s.Dir, due)
	if err != nil {
		due.Done(nil, nil)
		return err
	}
	s.shelved.Add(due.Bytes)
	s.asideFiles.Add(1)
	due.Done(copied, func() {
		go func() { // this deletes the file
			_ = unix.Munmap(copied) // fails only for what was never mapped
			s.shelved.Add(-int64(len(copied)))
			s.asideFiles.Add(-1)
		}()
	})
	return nil
}

// mapCopy writes the packets to a new file, and maps it.
func mapCopy(dir string, due *merge.Aside) ([]byte, error) {
	file, err := os.CreateTemp(dir, "aside")
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // the mapping stays
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	if _, err := file.Write(due.Data); err != nil {
		return nil, err
	}
	return unix.Mmap(int(file.Fd()), 0, int(due.Bytes), unix.PROT_READ, unix.MAP_SHARED)
}
