package node

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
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

// A node is known by its disk. The site file numbers nodes by their places in it, and those shift when an
// entry is taken out. So beside the nodes' folders, a machine records which node last ran at each of its
// addresses, and a node that starts at an address takes up that folder and its number again.

// addressFolder has a file for each address, named ROLE@HOST:PORT, whose text is the node's number.
const addressFolder = "addresses-v1"

// joinedPrefix begins the name of an empty file beside an address's, if the site file did not list the store there.
const joinedPrefix = "joined-"

// disks is what a machine's folder says about the nodes of one role.
type disks struct {
	*site.Site
	role    site.Role
	indexAt map[string]int // by address
	joined  map[string]bool
}

func readDisks(s *site.Site, role site.Role) disks {
	d := disks{s, role, map[string]int{}, map[string]bool{}}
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

func (d disks) folder(index int) string { return d.NodeDir(site.Node{Role: d.role, Index: index}) }

func (d disks) has(index int, pattern string) bool {
	found, _ := fs.Glob(os.DirFS(d.folder(index)), pattern)
	return len(found) > 0
}

// takenFrom reports whether the folder with this number belongs to a listed node at another address than n's.
func (d disks) takenFrom(n site.Node, index int) bool {
	return slices.ContainsFunc(d.Of(d.role), func(other site.Node) bool {
		known, ran := d.indexAt[other.DataAddr()]
		return ran && known == index && other.DataAddr() != n.DataAddr()
	})
}

// storeData matches the file by which a store's disk belongs to a ledger.
const storeData = "ledger-*"

// storeSegments matches the files in which a store keeps results.
const storeSegments = "*/*.seg"

// strays lists the stores' folders that hold data and have run at no address that the site file lists.
// Their machine has a new address, or they were carried from another, or an earlier release wrote them.
func (d disks) strays() (indexes []int) {
	entries, _ := os.ReadDir(d.Dir)
	for _, entry := range entries {
		number, isStore := strings.CutPrefix(entry.Name(), string(site.Store)+"-")
		if index, err := strconv.Atoi(number); isStore && err == nil && !d.takenFrom(site.Node{}, index) && d.has(index, storeData) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// neighbours lists those of the folders whose stores have run on n's host at another port, as joined or as listed ones.
func (d disks) neighbours(n site.Node, folders []int, joined bool) []int {
	return slices.DeleteFunc(slices.Clone(folders), func(index int) bool {
		for address, ran := range d.indexAt {
			if ran == index && hostOf(address) == n.Host && address != n.DataAddr() && d.joined[address] == joined {
				return false
			}
		}
		return true
	})
}

func (d disks) withSegments(folders []int) []int {
	return slices.DeleteFunc(slices.Clone(folders), func(index int) bool { return !d.has(index, storeSegments) })
}

// dropped lists the stores with segments that ran on n's host at ports which the site file no longer lists.
func (d disks) dropped(n site.Node) []int {
	full := d.withSegments(d.strays())
	joined := d.neighbours(n, full, true)
	return slices.DeleteFunc(d.neighbours(n, full, false), func(index int) bool { return slices.Contains(joined, index) })
}

// GiveWay stops a store that is retired and no longer needed, if a neighbour waits for its port. Only control can tell
// that, since a disk that has failed keeps its segments.
func (e Env) GiveWay() {
	if _, listed := e.Site.At(e.Node); !listed {
		return
	}
	if waiting := readDisks(e.Site, site.Store).dropped(e.Node); len(waiting) == 1 {
		e.Renumber(waiting[0])
	}
}

// StoresOnDisk counts the listed stores whose folders are on this store's file system, and itself.
func (e Env) StoresOnDisk() int {
	var own, other unix.Stat_t
	count, d := 1, readDisks(e.Site, site.Store)
	for _, n := range e.Site.Of(site.Store) {
		index, ran := d.indexAt[n.DataAddr()]
		if ran && index != e.Node.Index && unix.Stat(e.Dir, &own) == nil && unix.Stat(d.folder(index), &other) == nil && own.Dev == other.Dev {
			count++
		}
	}
	return count
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// formerSelves returns the listed stores on another host that claim folders here, if they are all on one host and some
// have segments. Such a folder is one machine's own, so that machine's old address has probably gone to another.
func (d disks) formerSelves(n site.Node) []site.Node {
	others := slices.DeleteFunc(slices.Clone(d.Of(d.role)), func(other site.Node) bool {
		_, ran := d.indexAt[other.DataAddr()]
		return !ran || other.Host == n.Host
	})
	if slices.ContainsFunc(others, func(other site.Node) bool { return other.Host != others[0].Host }) ||
		!slices.ContainsFunc(others, func(other site.Node) bool { return d.has(d.indexAt[other.DataAddr()], storeSegments) }) {
		return nil
	}
	return others
}

// readdressedError tells how to give a machine's records its new address.
func (d disks) readdressedError(n site.Node, former []site.Node, fresh int) error {
	var renames []string
	for _, was := range former {
		now := was
		if now.Host = n.Host; len(d.served()) == 1 {
			now = n
		}
		renames = append(renames, addressFile(d.Site, was)+" to "+addressFile(d.Site, now))
	}
	return fmt.Errorf("no store has run at %s, and %s has data of stores that last ran on %s, which the site file still lists. If this machine had that address, "+
		"rename %s. If this is a new store, make the folder %s", n.DataAddr(), d.Dir, former[0].Host, strings.Join(renames, ", and "), d.folder(fresh))
}

// storeIndex chooses the folder of the store at n's address. A folder with data decides. For an empty
// one the number is only a guess, which control corrects. A store at a new address never starts empty beside data that
// no listed address claims, unless its own folder has been made for it: that would pass for the data's loss.
// Ports follow places, so when a machine lists fewer stores, one with segments takes the port of one that has none.
func (d disks) storeIndex(n site.Node) (int, error) {
	last, ran := d.indexAt[n.DataAddr()]
	ran = ran && !d.takenFrom(n, last)
	placeIsFree, strays := !d.takenFrom(n, n.Index), d.strays()
	fresh := n.Index
	if !placeIsFree {
		fresh = slices.Max(slices.AppendSeq(slices.Clone(strays), maps.Values(d.indexAt))) + len(d.Of(d.role))
	}
	full, joined, dropped := d.withSegments(strays), d.neighbours(n, strays, true), d.dropped(n)
	former := d.formerSelves(n)
	switch _, unmade := os.Stat(d.folder(fresh)); {
	case ran && d.has(last, storeSegments):
		return last, nil
	case ran && len(dropped) == 1:
		return dropped[0], nil
	case ran && len(dropped) > 1:
		return 0, fmt.Errorf("store-%d at %s has no data, and stores %v in %s have, but the site file no longer lists their ports. "+
			"Give each store that stays an entry with its `port`, and move away the folders of the others", last, n.DataAddr(), dropped, d.Dir)
	case ran && d.has(last, storeData):
		return last, nil
	case placeIsFree && d.has(n.Index, storeData):
		return n.Index, nil
	case len(strays) == 1 && d.aloneHere(n) && len(joined) == 0 && !d.neighboursPlace(n, strays[0]):
		return strays[0], nil
	case ran:
		return last, nil
	case unmade != nil && len(full) > 0:
		return 0, fmt.Errorf("no store has run at %s, and %s has data of stores %v, which the site file does not claim. If one of them is this store, "+
			"write its number in %s. If this is a new store, make the folder %s", n.DataAddr(), d.Dir, strays, addressFile(d.Site, n), d.folder(fresh))
	case unmade != nil && len(former) > 0:
		return 0, d.readdressedError(n, former, fresh)
	}
	return fresh, nil
}

// neighboursPlace reports whether another store on n's host has that place in the site file, and so takes its folder.
func (d disks) neighboursPlace(n site.Node, index int) bool {
	return slices.ContainsFunc(d.Of(d.role), func(other site.Node) bool {
		return other.Index == index && other.Host == n.Host && other.Port != n.Port
	})
}

// joinedIndex chooses the folder of a store that is not listed. Its command may give another index than its disk has,
// since control has renumbered it, or the site file has grown to the old one.
func (d disks) joinedIndex(n site.Node) int {
	last, ran := d.indexAt[n.DataAddr()]
	if _, unmade := os.Stat(d.folder(n.Index)); unmade != nil && ran && d.has(last, storeSegments) && !d.takenFrom(n, last) {
		return last
	}
	return n.Index
}

// served lists the numbers of the nodes that have run in this folder.
func (d disks) served() []int { return slices.Compact(slices.Sorted(maps.Values(d.indexAt))) }

// aloneHere reports whether this folder has served no other node of the role than n, under whatever addresses.
func (d disks) aloneHere(n site.Node) bool {
	served := d.served()
	return len(served) == 0 || len(served) == 1 && !d.takenFrom(n, served[0])
}

// placeMatters has the roles whose number is fixed by their place in the site file. Each pattern matches the files that
// would be stranded if the node ran under another number.
var placeMatters = map[site.Role]string{site.Readout: "*/*/*.spill", site.Control: "etcd"}

// Recognize returns a node under the number that its disk has. It changes nothing.
// A readout's number says which boards it serves, and a control node's is part of the quorum, so
// for these it refuses a file that disagrees with a disk that holds data. A farm node has no data.
func Recognize(s *site.Site, n site.Node) (site.Node, error) {
	_, listed := s.At(n)
	if n.Role == site.Farm || !listed && n.Role != site.Store {
		return n, nil
	}
	d := readDisks(s, n.Role)
	if !listed {
		n.Index = d.joinedIndex(n)
		return n, nil
	}
	if n.Role == site.Store {
		index, err := d.storeIndex(n)
		n.Index = index
		return n, err
	}
	if last, ran := d.indexAt[n.DataAddr()]; ran && last != n.Index && d.has(last, placeMatters[n.Role]) {
		return n, fmt.Errorf("the site file makes %s %s, but that address ran %s-%d, whose data is in %s: put the entry back in its place, or move the folder to the machine that has that place now",
			n.DataAddr(), n.Name(), n.Role, last, d.folder(last))
	}
	return n, nil
}

// StoreThatRan returns the listed store at whose address this machine has run the store with that number.
// If that port is no longer listed, it returns the one that the store takes instead.
func StoreThatRan(s *site.Site, index int) (site.Node, bool) {
	d := readDisks(s, site.Store)
	for _, n := range s.Of(site.Store) {
		if known, ran := d.indexAt[n.DataAddr()]; ran && known == index {
			n.Index = index
			return n, true
		}
	}
	for address, known := range d.indexAt {
		for _, n := range s.Of(site.Store) {
			if known != index || n.Host != hostOf(address) {
				continue
			}
			if taken, err := d.storeIndex(n); err == nil && taken == index {
				n.Index = index
				return n, true
			}
		}
	}
	return site.Node{}, false
}

// lockDisks keeps nodes that start together in one folder from choosing the same disk, until it is closed.
func lockDisks(s *site.Site) (*os.File, error) {
	if err := durable.MakeDir(s.Dir, 0o750); err != nil {
		return nil, err
	}
	return lockFolder(s.Dir, 0)
}

func lockFolder(path string, flags int) (*os.File, error) {
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(folder.Fd()), unix.LOCK_EX|flags); err != nil {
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
	d := readDisks(s, n.Role)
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
	d, folder := readDisks(s, n.Role), filepath.Join(s.Dir, addressFolder)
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

// RenumberedError stops a farm node, or a store with an empty disk, at an address that control knows under another
// number. It also stops a store that gives way to a neighbour.
type RenumberedError struct{ Index int }

func (e RenumberedError) Error() string {
	return fmt.Sprintf("the node at this address must run under the index %d", e.Index)
}

// Renumber gives a stopped store's folder the number that control knows it by, with any parcels that it has taken.
func Renumber(s *site.Site, n site.Node, index int) (site.Node, error) {
	lock, err := lockDisks(s)
	if err != nil {
		return n, err
	}
	defer func() { _ = lock.Close() }() // only locked
	d, from := readDisks(s, n.Role), s.NodeDir(n)
	if n.Index = index; d.takenFrom(n, index) {
		return n, fmt.Errorf("%w, but %s belongs to another address", RenumberedError{index}, d.folder(index))
	}
	// A folder of that name is this address's own disk, such as a mount point, and is used as it is.
	if _, err := os.Stat(d.folder(index)); errors.Is(err, fs.ErrNotExist) {
		if err := os.Rename(from, d.folder(index)); err != nil {
			return n, fmt.Errorf("%w, so its disk must be at %s: %w", RenumberedError{index}, d.folder(index), err)
		}
	}
	return n, errors.Join(durable.SyncDir(s.Dir), recordAddress(s, n))
}
