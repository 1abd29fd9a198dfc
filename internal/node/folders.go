package node

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/durable"
)

// Unless the site file lists a store's disk, a node keeps its files in a folder with a name such as store-2. The site
// file numbers nodes in order, so the numbers shift when an entry is taken out. A machine therefore records which folder
// belongs to each of its addresses. This only chooses a folder: which store a disk is, its label says (package disks).

// addressFolder has a file for each address, named ROLE@HOST:PORT, whose text is the node's number.
const addressFolder = "addresses-v1"

// joinedPrefix begins the name of an empty file beside an address's, if the site file did not list the store there.
const joinedPrefix = "joined-"

// folders is what a machine's folder says about the nodes of one role.
type folders struct {
	*site.Site
	role    site.Role
	indexAt map[string]int // by address
	joined  map[string]bool
}

func readFolders(s *site.Site, role site.Role) folders {
	d := folders{s, role, map[string]int{}, map[string]bool{}}
	entries, _ := os.ReadDir(filepath.Join(s.Dir, addressFolder)) // without them, the folders' names decide
	for _, entry := range entries {
		if address, ok := strings.CutPrefix(entry.Name(), joinedPrefix+string(role)+"@"); ok {
			d.joined[address] = true
		}
		if address, ok := strings.CutPrefix(entry.Name(), string(role)+"@"); ok {
			text, _ := os.ReadFile(filepath.Join(s.Dir, addressFolder, entry.Name()))
			if index, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
				d.indexAt[address] = index
			}
		}
	}
	return d
}

func (d folders) folder(index int) string { return d.NodeDir(site.Node{Role: d.role, Index: index}) }

func (d folders) has(index int, pattern string) bool {
	found, _ := fs.Glob(os.DirFS(d.folder(index)), pattern)
	return len(found) > 0
}

// takenFrom reports whether the folder with this number belongs to a listed node at another address than n's.
func (d folders) takenFrom(n site.Node, index int) bool {
	return slices.ContainsFunc(d.Of(d.role), func(other site.Node) bool {
		if d.ListsDisk(other) {
			return (other.Host == n.Host || other.Loopback()) && d.DiskDir(other) == d.folder(index)
		}
		known, ran := d.indexAt[other.DataAddr()]
		return ran && known == index && other.DataAddr() != n.DataAddr()
	})
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// placeMatters has the roles whose number is fixed by their place in the site file. Each pattern matches the files that
// would be stranded if the node ran under another number.
var placeMatters = map[site.Role]string{site.Readout: "*/*/*.spill", site.Control: "etcd"}

// Recognize returns a node under the number of its folder. It changes nothing.
// A readout's number says which boards it serves, and a control node's is part of the quorum, so
// for these it refuses a file that disagrees with a disk that holds data. A farm node has no data.
func Recognize(s *site.Site, n site.Node) (site.Node, error) {
	_, listed := s.At(n)
	if n.Role == site.Farm || !listed && n.Role != site.Store || s.ListsDisk(n) {
		return n, nil
	}
	d := readFolders(s, n.Role)
	if n.Role == site.Store {
		n.Index = d.storeFolder(n, listed)
		if !listed {
			return n, nil
		}
		return n, d.checkNewFolder(n)
	}
	if last, ran := d.indexAt[n.DataAddr()]; ran && last != n.Index && d.has(last, placeMatters[n.Role]) {
		return n, fmt.Errorf("the site file makes %s %s, but that address ran %s-%d, whose data is in %s: put the entry back in its place, or move the folder to the machine that has that place now",
			n.DataAddr(), n.Name(), n.Role, last, d.folder(last))
	}
	return n, nil
}

// lockFolders keeps nodes that start together in one folder from choosing the same one, until it is closed.
func lockFolders(s *site.Site) (*os.File, error) {
	if err := durable.MakeDir(s.Dir, 0o750); err != nil {
		return nil, err
	}
	folder, err := os.Open(s.Dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(os.NewSyscallError("flock", err), folder.Close())
	}
	return folder, nil
}

func addressFile(s *site.Site, n site.Node) string {
	return filepath.Join(s.Dir, addressFolder, string(n.Role)+"@"+n.DataAddr())
}

// recordOwnAddress is recordAddress for a node that is starting. A start that is about to fail, since the address is
// another machine's or another process's, must not claim a folder for it.
func recordOwnAddress(s *site.Site, n site.Node) error {
	if s.ListsDisk(n) {
		return nil
	}
	if old, _ := os.ReadFile(addressFile(s, n)); n.Role == site.Farm || string(old) == fmt.Sprintln(n.Index) {
		return errors.Join(recordJoined(s, n), forgetOtherAddresses(s, n))
	}
	listener, err := link.ListenTCP(n.DataAddr())
	if err != nil {
		return err
	}
	return errors.Join(listener.Close(), recordAddress(s, n))
}

func formerDir(s *site.Site, n site.Node) string {
	if n.Role != site.Readout {
		return ""
	}
	d := readFolders(s, n.Role)
	if last, ran := d.indexAt[n.DataAddr()]; ran && last != n.Index && !d.takenFrom(n, last) {
		return d.folder(last)
	}
	return ""
}

// recordAddress notes that n runs at its address.
func recordAddress(s *site.Site, n site.Node) error {
	path, text := addressFile(s, n), fmt.Sprintln(n.Index)
	return errors.Join(durable.MakeDir(filepath.Dir(path), 0o750), durable.WriteFile(path, []byte(text), 0o640), recordJoined(s, n), forgetOtherAddresses(s, n))
}

// forgetOtherAddresses removes the records of the addresses that a store has left, since those may go to other machines.
func forgetOtherAddresses(s *site.Site, n site.Node) (err error) {
	if n.Role != site.Store {
		return nil
	}
	d, folder := readFolders(s, n.Role), filepath.Join(s.Dir, addressFolder)
	if own, recorded := d.indexAt[n.DataAddr()]; !recorded || own != n.Index {
		return nil
	}
	for address, index := range d.indexAt {
		if name := string(n.Role) + "@" + address; index == n.Index && address != n.DataAddr() {
			err = errors.Join(err, os.Remove(filepath.Join(folder, name)), os.RemoveAll(filepath.Join(folder, joinedPrefix+name)), durable.SyncDir(folder))
		}
	}
	return err
}

// recordJoined notes whether a store runs without an entry in the site file.
func recordJoined(s *site.Site, n site.Node) error {
	path := filepath.Join(s.Dir, addressFolder, joinedPrefix+filepath.Base(addressFile(s, n)))
	_, listed := s.At(n)
	switch _, unmarked := os.Stat(path); {
	case listed && unmarked == nil:
		return os.Remove(path)
	case !listed && unmarked != nil && n.Role == site.Store:
		return durable.WriteFile(path, nil, 0o640)
	}
	return nil
}
