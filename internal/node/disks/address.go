package disks

import (
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/site"
)

// followAddress renames the notes that the place had under the machine's former address. A note's name depends on the
// address because machines may share the folders of notes. What cannot be renamed is missing, and so proves nothing.
func (p Place) followAddress(disk string) {
	if _, err := os.Stat(p.note); err == nil { // it has run at this address, so a former one's notes are stale
		return
	}
	for _, path := range []string{p.note, p.secondNote} {
		if _, err := os.Stat(path); err == nil {
			continue
		}
		former := p.formerNote(filepath.Dir(path), disk)
		if former == "" {
			continue
		}
		_ = os.Rename(filepath.Join(filepath.Dir(p.twin()), former+twinSuffix), p.twin())
		_ = os.Rename(filepath.Join(filepath.Dir(p.stub()), former+stubSuffix), p.stub())
		_ = os.Rename(filepath.Join(filepath.Dir(path), former), path)
	}
}

// formerNote returns the name of the newest note of this place in a folder that cannot be another machine's, if any.
func (p Place) formerNote(folder, disk string) (name string) {
	var newest time.Time
	entries, _ := os.ReadDir(folder) // there may be none
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), notePrefix) || filepath.Ext(e.Name()) != "" {
			continue
		}
		n, _ := readNote(filepath.Join(folder, e.Name()))
		if n.Place != p.Folder || (disk == "" || n.Disk != disk) && p.isStoresHost(n.Address) {
			continue
		}
		if info, err := e.Info(); err == nil && info.ModTime().After(newest) {
			name, newest = e.Name(), info.ModTime()
		}
	}
	return name
}

func (p Place) isStoresHost(address string) bool {
	host, _, _ := net.SplitHostPort(address) // empty in a damaged note
	return slices.ContainsFunc(p.site.Nodes, func(n site.Node) bool { return n.Role == site.Store && n.Host == host })
}
