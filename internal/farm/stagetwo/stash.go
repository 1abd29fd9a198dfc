package stagetwo

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/proto/nodeapi"
)

// stashMemoryBytes is half of the 32 MiB of summaries that a task may hold. The other half is for the parcel that it writes.
const stashMemoryBytes = 16 << 20

// stash holds a judge task's summaries until its result is written. Kept tables can be far larger than their events, so
// the summaries beyond stashMemoryBytes go to a file. That has no name, and so vanishes even if the process is killed.
type stash struct {
	dir string

	mu          sync.Mutex // held to add summaries; they are read only once all have been added
	summaries   map[nodeapi.EventRef]stashed
	memoryBytes int
	file        *os.File
	fileBytes   int64
	err         error // the first failure to keep a summary
}

// stashed is a summary, or its place in the file.
type stashed struct {
	summary []byte
	at      int64
	bytes   int
	sum     uint64
}

// keeper returns an event's [judge.Case.KeepSummary].
func (s *stash) keeper(event nodeapi.EventRef) func([]byte) {
	return func(summary []byte) { s.add(event, summary) }
}

func (s *stash) failure() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

// add keeps a summary in place of any that the event had, or sets s.err.
func (s *stash) add(event nodeapi.EventRef, summary []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.memoryBytes -= len(s.summaries[event].summary)
	if delete(s.summaries, event); len(summary) == 0 || s.err != nil {
		return
	}
	if s.summaries == nil {
		s.summaries = map[nodeapi.EventRef]stashed{}
	}
	if s.memoryBytes+len(summary) <= stashMemoryBytes {
		s.summaries[event], s.memoryBytes = stashed{summary: summary, bytes: len(summary)}, s.memoryBytes+len(summary)
	} else if err := s.write(summary); err != nil {
		s.err = fmt.Errorf("setting aside the summaries that do not fit in memory: %w", err)
	} else {
		s.summaries[event], s.fileBytes = stashed{at: s.fileBytes, bytes: len(summary), sum: xxh3.Hash(summary)}, s.fileBytes+int64(len(summary))
	}
}

func (s *stash) write(summary []byte) (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.dir, "summaries-"); err != nil {
			return err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	_, err = s.file.Write(summary)
	return err
}

// bytesOf is the size of an event's summary, or 0 if it has none.
func (s *stash) bytesOf(event nodeapi.EventRef) int { return s.summaries[event].bytes }

func (s *stash) get(event nodeapi.EventRef) ([]byte, error) {
	kept, found := s.summaries[event]
	if !found {
		return nil, errors.New("its judgement made none")
	} else if kept.summary != nil {
		return kept.summary, nil
	}
	summary := make([]byte, kept.bytes)
	if _, err := s.file.ReadAt(summary, kept.at); err != nil {
		return nil, err
	}
	if xxh3.Hash(summary) != kept.sum {
		return nil, errors.New("this node's disk has changed it")
	}
	return summary, nil
}

func (s *stash) close() {
	if s.file != nil {
		_ = s.file.Close() // nothing in it is needed any more
	}
}
