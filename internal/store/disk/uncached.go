package disk

import "golang.org/x/sys/unix"

// Uncached is a Folder whose writes go round the page cache. For what is seldom
// read, that saves a copy, and the memory that the copy would take.
type Uncached struct{ Folder }

// Create makes a new file. A file system that has no direct I/O gets ordinary writes.
func (d Uncached) Create(path string) (File, error) {
	f, err := d.Folder.Create(path)
	if err == nil {
		_, _ = unix.FcntlInt(f.(file).Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
	return f, err
}
