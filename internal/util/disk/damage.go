package disk

import (
	"errors"
	"io"
	"syscall"
)

// Damaged reports whether a failure to open or read a file means that the file is damaged. Drivers and file systems
// report damage in many ways (EIO, ENODATA, EILSEQ, EUCLEAN, EBADMSG), so every error counts as damage unless it is
// known to have another cause.
func Damaged(err error) bool {
	var errno syscall.Errno
	if !errors.As(err, &errno) {
		return false
	}
	switch errno {
	case syscall.ENOENT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EINTR, syscall.EAGAIN, syscall.EACCES, syscall.EPERM:
		return false
	}
	return true
}

// OutOfSpace reports whether a write failed for lack of room, by the disk or by a quota.
func OutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// Rescue reads around bad sectors. They read as zeros, which fail the checksums
// of just the records that lie on them. A read of which no block succeeds still
// fails, since the whole disk may be away.
type Rescue struct {
	File
	BadBlocks int
}

// ReadAt goes block by block if the whole cannot be read.
func (r *Rescue) ReadAt(p []byte, offset int64) (int, error) {
	n, whole := r.File.ReadAt(p, offset)
	if !Damaged(whole) {
		return n, whole
	}
	rescued := false
	for at := 0; at < len(p); at += BlockBytes {
		block := p[at : at+BlockBytes]
		n, err := r.File.ReadAt(block, offset+int64(at))
		switch {
		case Damaged(err):
			r.BadBlocks, n = r.BadBlocks+1, 0
		case err != nil && !errors.Is(err, io.EOF):
			return 0, err
		}
		rescued = rescued || n > 0
		clear(block[n:])
	}
	if !rescued {
		return 0, whole
	}
	return len(p), nil
}
