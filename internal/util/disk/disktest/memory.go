// Package disktest is a file system in memory that fails on demand and can lose power.
package disktest

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"valmont.example/kestrel/internal/util/disk"
)

const sectorBytes, diskBytes = 512, 1 << 40

// Op is a kind of change to the disk.
type Op string

// The changes that a hook sees.
const (
	Create   Op = "create"
	Write    Op = "write"
	Truncate Op = "truncate"
	Sync     Op = "sync"
	Rename   Op = "rename"
	Remove   Op = "remove"
	SyncDir  Op = "syncdir"
)

// Memory is a disk.FS as harsh as Linux may be. A failed Write leaves half its
// bytes behind. A failed Sync goes on showing its data to readers but never
// stores it, even if the next Sync succeeds.
type Memory struct {
	mu      sync.Mutex
	hook    func(Op) error
	free    int64
	names   map[string]*inode
	durable map[string]*inode
	pending []change // to names, since their folder was synced
}

// change is a creation (no from), a removal (no to) or a rename.
type change struct {
	from, to string
	file     *inode
}

func (c change) dir() string { return path.Dir(max(c.from, c.to)) }

func (c change) apply(names map[string]*inode) {
	delete(names, c.from)
	if c.to != "" {
		names[c.to] = c.file
	}
}

type inode struct {
	data, stored []byte
	dirty        []int           // sectors
	bad          map[int64]error // by offset
}

// store makes stored the file as it is on disk if the dirty sectors that lands picks get there.
func (n *inode) store(stored []byte, size int, lands func() bool) []byte {
	stored = resize(stored, size)
	slices.Sort(n.dirty)
	n.dirty = slices.Compact(n.dirty)
	for _, sector := range n.dirty {
		if at := sector * sectorBytes; at < min(size, len(n.data)) && lands() {
			copy(stored[at:], n.data[at:min(at+sectorBytes, len(n.data))])
		}
	}
	return stored
}

func resize(b []byte, size int) []byte {
	if size > cap(b) {
		b = append(make([]byte, 0, max(size, 4*len(b))), b...)
	}
	return append(b, make([]byte, max(0, size-len(b)))...)[:size]
}

// New returns an empty disk.
func New() *Memory {
	return &Memory{free: diskBytes, names: make(map[string]*inode), durable: make(map[string]*inode)}
}

// SetHook has hook called before each change, which fails if it returns an
// error. The hook may block, and may call PowerCut.
func (m *Memory) SetHook(hook func(Op) error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hook = hook
}

// SetFree sets the free space.
func (m *Memory) SetFree(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.free = bytes
}

// Spoil makes every read that covers an offset of a file fail with cause.
func (m *Memory) Spoil(name string, offset int64, cause error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	n := m.names[name]
	if n.bad == nil {
		n.bad = map[int64]error{}
	}
	n.bad[offset] = cause
}

// Flip changes a byte of a file on the disk itself, and in the cache.
func (m *Memory) Flip(name string, offset int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, b := range [][]byte{m.names[name].data, m.names[name].stored} {
		if offset < int64(len(b)) {
			b[offset] ^= 0x10
		}
	}
}

// PowerCut returns a disk as this one could be found if power went now: it has
// all that was synced, and a random part of the rest.
func (m *Memory) PowerCut(random *rand.Rand) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := maps.Clone(m.durable)
	for _, c := range m.pending[:random.IntN(len(m.pending)+1)] {
		c.apply(names)
	}
	after := New()
	for _, name := range slices.Sorted(maps.Keys(names)) {
		n, luck := names[name], [...]float64{0, 0.5, 0.99, 1}[random.IntN(4)]
		stored := n.store(slices.Clone(n.stored), [...]int{len(n.stored), len(n.data)}[random.IntN(2)], func() bool { return random.Float64() < luck })
		after.names[name] = &inode{data: slices.Clone(stored), stored: stored}
	}
	after.durable = maps.Clone(after.names)
	return after
}

// Stored is the bytes of a file that a power cut would leave, until the next change. It
// is nil unless the file's name is durable too.
func (m *Memory) Stored(name string) []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := m.durable[name]; n != nil {
		return n.stored
	}
	return nil
}

// do asks the hook, and then runs step with the disk locked.
func (m *Memory) do(op Op, step func(fault error) error) error {
	m.mu.Lock()
	hook := m.hook
	m.mu.Unlock()
	var fault error
	if hook != nil {
		fault = hook(op)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return step(fault)
}

func (m *Memory) rename(op Op, c change) error {
	return m.do(op, func(fault error) error {
		switch {
		case fault != nil:
			return fault
		case op == Create && m.names[c.to] != nil:
			return fs.ErrExist
		case op != Create && m.names[c.from] == nil:
			return fs.ErrNotExist
		case op != Create:
			c.file = m.names[c.from]
		}
		c.apply(m.names)
		m.pending = append(m.pending, c)
		return nil
	})
}

// Create makes a new file.
func (m *Memory) Create(name string) (disk.File, error) {
	n := new(inode)
	if err := m.rename(Create, change{to: name, file: n}); err != nil {
		return nil, err
	}
	return file{m, n}, nil
}

// Rename moves a file within its folder.
func (m *Memory) Rename(from, to string) error { return m.rename(Rename, change{from: from, to: to}) }

// Remove deletes a file.
func (m *Memory) Remove(name string) error { return m.rename(Remove, change{from: name}) }

// MakeDir does nothing: every folder exists.
func (m *Memory) MakeDir(string) error { return nil }

// SyncDir makes the names in dir durable.
func (m *Memory) SyncDir(dir string) error {
	return m.do(SyncDir, func(fault error) error {
		m.pending = slices.DeleteFunc(m.pending, func(c change) bool {
			if fault != nil || c.dir() != dir {
				return false
			}
			c.apply(m.durable)
			return true
		})
		return fault
	})
}

// List gives the files in dir, by name.
func (m *Memory) List(dir string) ([]disk.Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var entries []disk.Entry
	for _, name := range slices.Sorted(maps.Keys(m.names)) {
		if path.Dir(name) == dir {
			entries = append(entries, disk.Entry{Name: path.Base(name), Bytes: int64(len(m.names[name].data))})
		}
	}
	return entries, nil
}

// Open opens a file for reading.
func (m *Memory) Open(name string, _ disk.Source) (disk.File, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.names[name] == nil {
		return nil, fs.ErrNotExist
	}
	return file{m, m.names[name]}, nil
}

// Space has the free bytes that SetFree set.
func (m *Memory) Space() (disk.Space, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return disk.Space{Bytes: diskBytes, FreeBytes: m.free}, nil
}

type file struct {
	m *Memory
	*inode
}

func aligned(p []byte, offset int64) bool {
	return (int64(len(p))|offset|int64(uintptr(unsafe.Pointer(unsafe.SliceData(p)))))%disk.BlockBytes == 0 || len(p) == 0
}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	f.m.mu.Lock()
	defer f.m.mu.Unlock()
	if !aligned(p, offset) {
		return 0, syscall.EINVAL
	}
	for at, cause := range f.bad {
		if at >= offset && at < offset+int64(len(p)) {
			return 0, cause
		}
	}
	if n := copy(p, f.data[min(int(offset), len(f.data)):]); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
}

func (f file) WriteAt(p []byte, offset int64) (int, error) {
	if !aligned(p, offset) {
		return 0, syscall.EINVAL
	}
	err := f.m.do(Write, func(fault error) error {
		if fault != nil {
			p = p[:len(p)/2]
		}
		f.data = resize(f.data, max(len(f.data), int(offset)+len(p)))
		for at := 0; at < len(p); at += sectorBytes {
			f.dirty = append(f.dirty, (int(offset)+at)/sectorBytes)
		}
		copy(f.data[offset:], p)
		return fault
	})
	return len(p), err
}

func (f file) Truncate(size int64) error {
	return f.m.do(Truncate, func(fault error) error {
		if fault == nil {
			f.data = resize(f.data, int(size))
		}
		return fault
	})
}

func (f file) Sync() error {
	return f.m.do(Sync, func(fault error) error {
		if fault == nil {
			f.stored = f.store(f.stored, len(f.data), func() bool { return true })
		}
		f.dirty = f.dirty[:0]
		return fault
	})
}

func (f file) Uncache() {}

func (f file) Close() error { return nil }
