package feed

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

const (
	// maxAsideFiles keeps the process well within the kernel's limit on mappings. Each file has up to about a tenth of a ring.
	maxAsideFiles = 4096
	// asideAgainAfter is the pause after the disk has failed.
	asideAgainAfter = 5 * time.Second
)

// setAside copies to disk the packets that wait for a lagging feeder (see merge.Aside). It returns at once, since the disk
// may hang.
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
	file, err := s.createAside(due)
	if err != nil {
		due.Done(nil, nil)
		return err
	}
	defer func() { _ = file.Close() }() // the mapping stays
	var copied []byte
	var release func()
	if _, err = file.Write(due.Data); err == nil {
		copied, release, err = s.mapAside(file, due.Bytes)
	}
	if due.Done(copied, release); err != nil {
		_ = os.Remove(file.Name()) // it may have no name
	}
	return err
}

// asidePrefix begins the names of a fill's files. They are never synced, so only the kernel that wrote them can vouch for them.
func (s *Server) asidePrefix(fill model.Fill) (dir, prefix string) {
	if s.FillDir == nil || s.Boot == "" {
		return "", ""
	}
	return s.FillDir(fill.Number), fmt.Sprintf("aside-%016x-%d-", xxh3.HashString(s.Boot), fill.Start.UnixNano())
}

// asideLane follows the prefix. It has the lane's first board, boards, lane and lanes.
const asideLane = "%d-%d-%d-%d-"

// createAside makes a file, which has a name only if a later process could use it.
func (s *Server) createAside(due *merge.Aside) (*os.File, error) {
	if dir, prefix := s.asidePrefix(due.Order); dir != "" && due.FromRing {
		h := due.Hello
		return os.CreateTemp(dir, prefix+fmt.Sprintf(asideLane, h.FirstBoard, h.Boards, h.Lane, h.Lanes))
	}
	file, err := os.CreateTemp(s.Dir, "aside")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// mapAside maps a file. release deletes it, unless the process is leaving its events to the next.
func (s *Server) mapAside(file *os.File, bytes int64) (mapped []byte, release func(), err error) {
	if mapped, err = unix.Mmap(int(file.Fd()), 0, int(bytes), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return nil, nil, err
	}
	s.shelved.Add(bytes)
	s.asideFiles.Add(1)
	return mapped, func() {
		kept := s.feed.Frozen()
		go func() {
			if _ = unix.Munmap(mapped); !kept { // that fails only for what was never mapped
				_ = os.Remove(file.Name()) // it may have no name, and otherwise goes with its fill
			}
			s.shelved.Add(-bytes)
			s.asideFiles.Add(-1)
		}()
	}, nil
}

// recall implements Recall in merge.Config.
func (s *Server) recall(fill model.Fill) (found []*merge.Recalled) {
	dir, prefix := s.asidePrefix(fill)
	entries, _ := os.ReadDir(dir) // there may be no folder
	for _, entry := range entries {
		r, path := new(merge.Recalled), filepath.Join(dir, entry.Name())
		h := &r.Hello
		if _, err := fmt.Sscanf(entry.Name(), prefix+asideLane, &h.FirstBoard, &h.Boards, &h.Lane, &h.Lanes); err != nil {
			if strings.HasPrefix(entry.Name(), "aside-") {
				_ = os.Remove(path) // it is from before a reboot, and otherwise goes with its fill
			}
		} else if err := s.readAside(path, r); err != nil {
			slog.Warn("cannot read the packets that were kept on disk while a feeder lagged", "path", path, "error", err)
		} else {
			found = append(found, r)
		}
	}
	return found
}

// readAside reads a file's packets. If its write was cut short, the rest are still in their ring.
func (s *Server) readAside(path string, into *merge.Recalled) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // the mapping stays
	bytes, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	rest, release, err := s.mapAside(file, bytes)
	if err != nil {
		return err
	}
	err = ring.Guard(func() {
		for len(rest) >= board.PacketHeadBytes {
			_, body := board.Header(rest)
			p, err := board.ParsePacket(rest[:min(board.HeaderBytes+body, len(rest))])
			if err != nil || board.HeaderBytes+body > len(rest) {
				return
			}
			into.Packets, rest = append(into.Packets, p), rest[board.HeaderBytes+body:]
		}
	})
	if into.Release = release; err != nil || len(into.Packets) == 0 {
		release()
		return cmp.Or(err, io.ErrUnexpectedEOF)
	}
	return nil
}
