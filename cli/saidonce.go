package cli

import (
	"io"
	"sync"
)

// saidOnce leaves out the notices that it has written before, for a command that repeats its steps while it waits.
type saidOnce struct {
	to   io.Writer
	said sync.Map
}

func (s *saidOnce) Write(notice []byte) (int, error) {
	if _, before := s.said.LoadOrStore(string(notice), true); before {
		return len(notice), nil
	}
	return s.to.Write(notice)
}
