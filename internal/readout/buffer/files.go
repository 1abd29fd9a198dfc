package buffer

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"valmont.example/kestrel/internal/readout/buffer/eventindex"
)

// spillFiles counts what the spill's files hold. It is guarded by Buffer.mu.
type spillFiles struct {
	byNumber map[uint64]*spillFile
	last     uint64 // the highest number used
	writing  uint64 // the file being written, or 0
	bytes    int64
	limit    int64 // of bytes, by the last look at the disk
	blocked  bool  // events are due to be spilled, and the disk is full or has failed
	proven   bool  // some batch has reached the disk
}

type spillFile struct {
	bytes   int64
	batches int // the batches in it that are still needed
}

// begin numbers a new file, and protects it from deletion.
func (f *spillFiles) begin() uint64 {
	f.writing = f.last + 1
	f.grow(f.writing, 0)
	return f.writing
}

// doubt skips a file number, because the last file may end in a torn write. So a file is followed by the next number
// only if all of it was synced, however many restarts there have been.
func (f *spillFiles) doubt() {
	if f.last > 0 {
		f.last++
	}
}

func (f *spillFiles) grow(file uint64, bytes int64) {
	if f.byNumber == nil {
		f.byNumber = map[uint64]*spillFile{}
	}
	if f.byNumber[file] == nil {
		f.byNumber[file] = &spillFile{}
	}
	f.byNumber[file].bytes += bytes
	f.bytes += bytes
	f.last = max(f.last, file)
}

func (f *spillFiles) keep(file uint64) {
	f.byNumber[file].batches++
	f.proven = true
}

func (f *spillFiles) forget(p eventindex.Place) { f.byNumber[p.File].batches-- }
func (f *spillFiles) batches(file uint64) int   { return f.byNumber[file].batches }

// spent lists the files that hold no needed batch and are no longer being written.
func (f *spillFiles) spent() []uint64 {
	var numbers []uint64
	for number, file := range f.byNumber {
		if file.batches == 0 && number != f.writing {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers
}

func (f *spillFiles) deleted(file uint64) {
	f.bytes -= f.byNumber[file].bytes
	delete(f.byNumber, file)
}

// absent reports whether an error says that there is no such file.
func absent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}
