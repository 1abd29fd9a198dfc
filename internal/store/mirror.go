package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/util/disk"
)

const (
	mirrorDir   = "mirror"
	mirrorFile  = mirrorDir + "/ledger"
	mirrorBegun = mirrorDir + "/ledger.tmp"
	// The mirror's mark is kept in the name of an empty file, which cannot be half written and needs no room.
	markFormat = mirrorDir + "/mark-%d-%d-%d-%d"
)

// mirrorFiles is the store's mirror.Files.
type mirrorFiles struct {
	fs    disk.FS
	file  disk.File // the file that was last begun
	bytes int64     // the length of that file
	mark  string    // the mark's file, if there is one
}

func openMirror(folder disk.FS) (*mirrorFiles, *mirror.Replica, error) {
	if err := folder.MakeDir(mirrorDir); err != nil {
		return nil, nil, err
	}
	entries, err := folder.List(mirrorDir)
	files := &mirrorFiles{fs: folder}
	var mark mirrorwire.Position
	for _, e := range entries {
		var p mirrorwire.Position
		name := path.Join(mirrorDir, e.Name)
		if _, err := fmt.Sscanf(name, markFormat, &p.Era, &p.Seq, &p.Term, &p.Run); err == nil && p.Compare(mark) > 0 {
			mark, files.mark = p, name
		}
	}
	return files, mirror.OpenReplica(files, mark), err
}

func (m *mirrorFiles) close() {
	if m.file != nil {
		_ = m.file.Close() // only errors from Sync matter
	}
	m.file, m.bytes = nil, 0
}

func (m *mirrorFiles) Begin() (err error) {
	m.close()
	if err := m.fs.Remove(mirrorBegun); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.file, err = m.fs.Create(mirrorBegun)
	return err
}

func (m *mirrorFiles) Append(pages []byte) error {
	aligned := disk.Aligned(len(pages))
	copy(aligned, pages)
	if _, err := m.file.WriteAt(aligned, m.bytes); err != nil {
		return err
	}
	m.bytes += int64(len(aligned))
	return m.file.Sync()
}

func (m *mirrorFiles) Publish() error {
	if err := m.fs.Rename(mirrorBegun, mirrorFile); err != nil {
		return err
	}
	return m.fs.SyncDir(mirrorDir)
}

func (m *mirrorFiles) Read(offset int64, n int) ([]byte, error) {
	f, err := m.fs.Open(mirrorFile, disk.Device)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }() // only read
	buffer, piece := disk.NewBuffer(), []byte(nil)
	defer buffer.Free()
	for got := 0; err == nil && len(piece) < n; piece = append(piece, buffer[:got]...) {
		got, err = f.ReadAt(buffer[:min(disk.RoundUp(n-len(piece)), disk.BufferBytes)], offset+int64(len(piece)))
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return piece[:len(piece)&^(disk.BlockBytes-1)], err
}

func (m *mirrorFiles) SetMark(p mirrorwire.Position, sync bool) error {
	name := fmt.Sprintf(markFormat, p.Era, p.Seq, p.Term, p.Run)
	if m.mark == "" {
		if f, err := m.fs.Create(name); err == nil {
			_ = f.Close() // it is empty
		} else if !errors.Is(err, fs.ErrExist) {
			return err
		}
	} else if err := m.fs.Rename(m.mark, name); err != nil {
		m.mark = "" // the old mark's file may be gone, so the next call creates one
		return err
	}
	if m.mark = name; sync {
		return m.fs.SyncDir(mirrorDir)
	}
	return nil
}
