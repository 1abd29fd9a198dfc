package hold

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/readout/hold/book"
)

const (
	minPageBytes = 4 << 10
	maxPageBytes = 1 << 20
	// wantPages keeps what writers and half-released pages tie up to a small share.
	wantPages = 256
)

// Memory is a readout's room for fragments, in pages of one size. Successive
// runs share it. It is safe for concurrent use.
type Memory struct {
	bytes     []byte
	pageBytes int
	created   time.Time
	// users counts, for each page, its writer, its batches and the reads in progress.
	users []atomic.Int32

	mu   sync.Mutex
	free []int // a stack, so that a lightly loaded readout keeps to pages that are in cache
}

// NewMemory maps the memory and touches all of it, so that the beam never waits
// for a page fault and a machine that is too small fails at once.
func NewMemory(bytes int64) (*Memory, error) {
	pageBytes := minPageBytes
	for pageBytes < maxPageBytes && int64(2*pageBytes*wantPages) <= bytes {
		pageBytes *= 2
	}
	pages := int(bytes / int64(pageBytes))
	if pages < 2 {
		return nil, fmt.Errorf("readout memory of %d bytes: at least %d are needed", bytes, 2*minPageBytes)
	}
	mapped, err := mapHuge(pages * pageBytes)
	if err != nil {
		return nil, fmt.Errorf("readout memory of %d bytes: %w", bytes, err)
	}
	touch(mapped)
	m := &Memory{bytes: mapped, pageBytes: pageBytes, created: time.Now(), users: make([]atomic.Int32, pages)}
	for page := pages - 1; page >= 0; page-- {
		m.free = append(m.free, page)
	}
	return m, nil
}

// touch faults memory in, on all cores: in a virtual machine, one core can need
// a second for each gigabyte.
func touch(memory []byte) {
	var parts sync.WaitGroup
	for part := range slices.Chunk(memory, roundUp(len(memory)/runtime.GOMAXPROCS(0)+1, 64<<20)) {
		parts.Go(func() {
			for i := 0; i < len(part); i += minPageBytes {
				part[i] = 1
			}
		})
	}
	parts.Wait()
}

// mapHuge maps zeroed memory, in huge pages if the kernel has them to give.
func mapHuge(bytes int) ([]byte, error) {
	mapped, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err == nil {
		_ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) // only speed depends on it
	}
	return mapped, err
}

// Close unmaps the memory. Every Hold that used it must be closed, with no Read
// or Writer still at work.
func (m *Memory) Close() error { return unix.Munmap(m.bytes) }

// Fill is the share of pages in use, from 0 to 1.
func (m *Memory) Fill() float64 { return 1 - float64(m.freeBytes())/float64(len(m.bytes)) }

func (m *Memory) freeBytes() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.free) * m.pageBytes
}

// shortBytes is how much must be freed for a quarter of the memory to be free:
// room for the beam while the spill is written.
func (m *Memory) shortBytes() int { return len(m.bytes)/4 - m.freeBytes() }

// take appends n whole pages to dst, each with one user, or none if there are too few.
func (m *Memory) take(dst []book.Span, n int) []book.Span {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n > len(m.free) {
		return dst
	}
	for range n {
		page := m.free[len(m.free)-1]
		m.free = m.free[:len(m.free)-1]
		m.users[page].Store(1)
		dst = append(dst, book.Span{At: page * m.pageBytes, Bytes: m.pageBytes})
	}
	return dst
}

// pin adds a user to the page of each span. Each must have one already.
func (m *Memory) pin(spans []book.Span) {
	for _, s := range spans {
		m.users[s.At/m.pageBytes].Add(1)
	}
}

// unpin takes a user from the page of each span, and frees those left with none.
func (m *Memory) unpin(spans []book.Span) {
	for _, s := range spans {
		if page := s.At / m.pageBytes; m.users[page].Add(-1) == 0 {
			m.mu.Lock()
			m.free = append(m.free, page)
			m.mu.Unlock()
		}
	}
}

func (m *Memory) slice(s book.Span) []byte { return m.bytes[s.At : s.At+s.Bytes : s.At+s.Bytes] }
