package disk

// Uncached is a Folder whose writes bypass the page cache. For files that are seldom read, this saves a copy and the
// memory that the copy would take.
type Uncached struct{ Folder }

// Create makes a new file. A file system that has no direct I/O gets ordinary writes.
func (d Uncached) Create(path string) (File, error) {
	f, err := d.Folder.Create(path)
	if err == nil {
		f.Uncache()
	}
	return f, err
}
