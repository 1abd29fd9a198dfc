// Package mirrortest stands in for the folder in which a store keeps its mirror.
package mirrortest

import (
	"bytes"
	"slices"

	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/mirrorwire"
)

// Memory is a mirror.Files. The zero value is an empty disk.
type Memory struct {
	mark, synced   mirrorwire.Position
	begun, current *file
}

// file keeps its frames without their padding, since simulations write many.
type file struct{ frames []frame }

type frame struct {
	data  []byte
	bytes int
}

// Open starts a store's process on the disk.
func (m *Memory) Open() *mirror.Replica { return mirror.OpenReplica(m, m.mark) }

// Clone is the disk as it is now.
func (m *Memory) Clone() Memory {
	clone := Memory{mark: m.mark, synced: m.synced}
	if m.current != nil {
		clone.current = &file{slices.Clone(m.current.frames)}
	}
	return clone
}

// LosePower forgets what was not synced.
func (m *Memory) LosePower() { m.mark = m.synced }

// Damage flips a byte in the mirror's third frame, if it has one.
func (m *Memory) Damage() {
	if m.current != nil && len(m.current.frames) > 2 {
		f := &m.current.frames[2]
		f.data = slices.Clone(f.data)
		f.data[len(f.data)/2]++
	}
}

// Begin implements mirror.Files.
func (m *Memory) Begin() error {
	m.begun = &file{}
	return nil
}

var zeros [64]byte

// Append implements mirror.Files.
func (m *Memory) Append(pages []byte) error {
	data := pages
	for bytes.HasSuffix(data, zeros[:]) {
		data = data[:len(data)-len(zeros)]
	}
	m.begun.frames = append(m.begun.frames, frame{slices.Clone(data), len(pages)})
	return nil
}

// Publish implements mirror.Files.
func (m *Memory) Publish() error {
	m.current = m.begun
	return nil
}

// Read implements mirror.Files.
func (m *Memory) Read(offset int64, n int) (piece []byte, _ error) {
	if m.current == nil {
		return nil, nil
	}
	for _, f := range m.current.frames {
		if offset < int64(f.bytes) && len(piece) < n {
			pages := make([]byte, f.bytes)
			copy(pages, f.data)
			piece = append(piece, pages[max(offset, 0):]...)
		}
		offset -= int64(f.bytes)
	}
	return piece[:min(len(piece), n)], nil
}

// SetMark implements mirror.Files.
func (m *Memory) SetMark(mark mirrorwire.Position, sync bool) error {
	if m.mark = mark; sync {
		m.synced = mark
	}
	return nil
}
