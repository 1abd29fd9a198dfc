package sim

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/store/segfiles"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

// storeDisk is a store's files. The zero value is an empty disk.
type storeDisk struct {
	id      string // on its label; a new disk gets it when a store first starts on it
	files   *disktest.Memory
	sealed  map[segment.ID]bool // those whose names have been durable, and that are still there
	renamed []segment.ID        // those whose names are not yet known to be durable
}

func sealedAs(file string) (segment.ID, bool) {
	name, sealed := strings.CutSuffix(path.Base(file), ".seg")
	if !sealed {
		return segment.ID{}, false
	}
	id, err := segment.ParseID(name)
	return id, err == nil
}

// openAs gives the name of the segment that a builder is writing to a file.
func openAs(file string) (uint64, bool) {
	digits, _, _ := strings.Cut(path.Base(file), "-")
	name, err := strconv.ParseUint(digits, 16, 64)
	return name, err == nil && path.Ext(file) == ".open"
}

func (d storeDisk) list(kind segment.Kind) []disk.Entry {
	entries, _ := d.files.List(kind.String()) // never fails
	return entries
}

// afterPowerCut returns a copy of the store's disk with all that was synced, and a random part of the rest.
func (m *machine) afterPowerCut() storeDisk {
	d := m.storeDisk
	if d.files == nil {
		return d
	}
	after := storeDisk{id: d.id, files: d.files.PowerCut(m.random), sealed: map[segment.ID]bool{}}
	for kind := segment.Buffer; kind.Valid(); kind++ {
		for _, e := range after.list(kind) {
			if id, ok := sealedAs(e.Name); ok && (d.sealed[id] || m.damaged && m.checker.segments[id] != nil) {
				after.sealed[id] = true
			} else if ok {
				after.renamed = append(after.renamed, id)
			}
		}
	}
	return after
}

// unsealedParcels returns the parcels that are synced in a file, if the file is a builder's open segment.
func (d storeDisk) unsealedParcels(file string) [][]byte {
	name, open := openAs(file)
	if !open {
		return nil
	}
	return segment.Salvage(name, slices.Clone(d.files.Stored(file))).Parcels
}

func (d storeDisk) hasUnsealedParcels() bool {
	return d.files != nil && slices.ContainsFunc(d.list(segment.Buffer), func(e disk.Entry) bool {
		file := path.Join(segment.Buffer.String(), e.Name)
		return len(d.unsealedParcels(file)) > 0 && d.reads(file, d.files.Stored(file))
	})
}

func (d storeDisk) hasScratchFiles() bool {
	for kind := segment.Buffer; kind.Valid() && d.files != nil; kind++ {
		if slices.ContainsFunc(d.list(kind), func(e disk.Entry) bool { return path.Ext(e.Name) == ".tmp" }) {
			return true
		}
	}
	return false
}

// damage changes a byte, or makes a block unreadable, in one of every few segments.
func (m *machine) damage(oneIn int) {
	d := m.storeDisk
	m.damaged = true
	for kind := segment.Buffer; kind.Valid() && d.files != nil; kind++ {
		for _, e := range d.list(kind) {
			file, bytes := path.Join(kind.String(), e.Name), int64(0)
			if id, sealed := sealedAs(file); sealed && !slices.Contains(d.renamed, id) {
				bytes = id.Bytes
			}
			if m.running == nil { // or the store would seal the damage in, before the checker has seen the segment whole
				bytes += int64(len(slices.Concat(d.unsealedParcels(file)...)))
			}
			if bytes == 0 || !m.oneIn(oneIn) {
				continue
			}
			at := m.random.Int64N(bytes)
			if m.logf("has damage at byte %d of %s", at, file); m.oneIn(4) {
				d.files.Spoil(file, at, syscall.EIO)
			} else {
				d.files.Flip(file, at)
			}
		}
	}
}

// reads reports whether a file reads as the given bytes.
func (d storeDisk) reads(file string, want []byte) bool {
	f, err := d.files.Open(file, disk.Device)
	got := make([]byte, len(want))
	if err == nil {
		_, err = disk.Unaligned{File: f}.ReadAt(got, 0)
	}
	return err == nil && bytes.Equal(got, want)
}

// watchedDisk shows the checker what a store makes durable, and what it deletes.
type watchedDisk struct {
	mounted
	*machine
}

func (p *process) mountStoreDisk() disk.FS {
	if p.storeDisk.files == nil {
		p.storeDisk = storeDisk{files: disktest.New(), sealed: map[segment.ID]bool{}}
	}
	if p.storeDisk.id == "" {
		p.storeDisk.id = fmt.Sprint("disk-", p.id)
	}
	if p.storeDisk.hasUnsealedParcels() {
		p.seen["salvage"]++
	}
	return watchedDisk{p.mount(p.storeDisk.files), p.machine}
}

func (d watchedDisk) Create(file string) (disk.File, error) {
	f, err := d.mounted.Create(file)
	if name, open := openAs(file); open && err == nil {
		f = watchedFile{f, func() { d.checker.synced(name, d.Stored(file), d.node.Rack) }}
	}
	return f, err
}

func (d watchedDisk) Rename(from, to string) error {
	err := d.mounted.Rename(from, to)
	if id, ok := sealedAs(to); ok && err == nil {
		d.storeDisk.renamed = append(d.storeDisk.renamed, id)
	} else if id, ok := sealedAs(from); ok && err == nil { // a damaged file has been set aside
		delete(d.storeDisk.sealed, id)
	}
	return err
}

func (d watchedDisk) SyncDir(dir string) error {
	if err := d.mounted.SyncDir(dir); err != nil {
		return err
	}
	d.storeDisk.renamed = slices.DeleteFunc(d.storeDisk.renamed, func(id segment.ID) bool {
		if id.Kind.String() != dir {
			return false
		}
		if file := d.Stored(segfiles.Path(id)); file != nil {
			d.logf("seals %v", id)
			if s := d.checker.segments[id]; s != nil && s.racks.two() {
				d.seen["repair"]++
			}
			d.storeDisk.sealed[id] = true
			d.checker.sealed(id, file, d.node.Rack)
		}
		return true
	})
	return nil
}

func (d watchedDisk) Remove(file string) error {
	err := d.mounted.Remove(file)
	if id, ok := sealedAs(file); ok && err == nil && d.storeDisk.sealed[id] {
		d.logf("deletes %v", id)
		delete(d.storeDisk.sealed, id)
		d.checker.deleted(id)
		d.checker.noteSurplusDeleted(id)
	}
	return err
}

func (d watchedDisk) Space() (disk.Space, error) {
	space, err := d.mounted.Space()
	if d.now < d.diskShortUntil {
		space.FreeBytes = segfiles.DiskReserveBytes + d.diskRoom
		for id := range d.storeDisk.sealed {
			if id.Kind == segment.Buffer {
				space.FreeBytes -= id.Bytes
			}
		}
	}
	return space, err
}

type watchedFile struct {
	disk.File
	synced func()
}

func (f watchedFile) Sync() error {
	err := f.File.Sync()
	if err == nil {
		f.synced()
	}
	return err
}
