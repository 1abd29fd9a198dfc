package disks

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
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
	entries, _ := os.ReadDir(folder) // there may be none
	notes, shared := map[string]note{}, false
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), notePrefix) {
			n, _ := readNote(filepath.Join(folder, e.Name()))
			notes[e.Name()], shared = n, shared || p.isStoresHost(n.Address) && hostOf(n.Address) != hostOf(p.address)
		}
	}
	// A container may get a new ID at any start, so an ID counts only in a folder that other machines do use.
	own := machineID()
	anothers := func(n note) bool {
		return p.isStoresHost(n.Address) || shared && own != "" && n.Machine != "" && n.Machine != own
	}
	var newest time.Time
	for _, e := range entries {
		n := notes[e.Name()]
		if filepath.Ext(e.Name()) != "" || n.Place != p.Folder || (disk == "" || n.Disk != disk) && anothers(n) {
			continue
		}
		if info, err := e.Info(); err == nil && info.ModTime().After(newest) {
			name, newest = e.Name(), info.ModTime()
		}
	}
	return name
}

// hostOf returns nothing for the address in a damaged note.
func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func (p Place) isStoresHost(address string) bool {
	host := hostOf(address)
	return slices.ContainsFunc(p.site.Nodes, func(n site.Node) bool { return n.Role == site.Store && n.Host == host })
}

// machineIDFile has the machine's ID. Tests change it.
var machineIDFile = "/etc/machine-id"

// machineID returns a hash of the machine's ID, which is not meant to be shown, or nothing if it has none.
func machineID() string {
	id, _ := os.ReadFile(machineIDFile) // many containers lack it
	if id = bytes.TrimSpace(id); len(id) == 0 {
		return ""
	}
	sum := sha256.Sum256(append(id, notePrefix...))
	return hex.EncodeToString(sum[:8])
}
