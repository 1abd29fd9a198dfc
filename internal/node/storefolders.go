package node

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/durable"
)

// storeFolder chooses the folder of a store whose disk the site file does not list, and returns the folder's number.
//
// That is the folder on record for the store's address, or else the one with the store's name. If that folder has no
// segments, the store takes over a folder that has been left without an entry, so that no data goes unserved.
func (d folders) storeFolder(n site.Node, listed bool) int {
	own, ran := d.indexAt[n.DataAddr()]
	ran = ran && !d.takenFrom(n, own)
	switch {
	case !listed: // its command may give another number than its folder has by now
		if _, err := os.Stat(d.folder(n.Index)); err != nil && ran && disks.HasData(d.folder(own)) {
			return own
		}
		return n.Index
	case ran:
	case !d.takenFrom(n, n.Index):
		own = n.Index
	default:
		own = slices.Max(slices.AppendSeq(append(d.unserved(n), n.Index), maps.Values(d.indexAt))) + len(d.Of(site.Store))
	}
	if disks.HasSegments(d.folder(own)) {
		return own
	}
	blank := !disks.HasData(d.folder(own))
	for _, index := range d.inheritable(n) {
		if blank && !ran || disks.HasSegments(d.folder(index)) {
			return index
		}
	}
	return own
}

// numbers lists the numbers of the stores' folders.
func (d folders) numbers() (found []int) {
	entries, _ := os.ReadDir(d.Dir) // a new machine has none
	for _, entry := range entries {
		digits, isStore := strings.CutPrefix(entry.Name(), string(site.Store)+"-")
		if index, err := strconv.Atoi(digits); isStore && err == nil {
			found = append(found, index)
		}
	}
	return found
}

// unserved lists the folders that have a store's data, and that belong neither to another entry of the site file than
// n's nor to a store that has joined on n's host.
func (d folders) unserved(n site.Node) []int {
	return slices.DeleteFunc(d.numbers(), func(index int) bool {
		address := d.lastAddress(index)
		return d.takenFrom(n, index) || d.joined[address] && (hostOf(address) == n.Host || d.shared(n)) || !disks.HasData(d.folder(index))
	})
}

// inheritable lists the unserved folders that the store n may take over. Their machine has a new address or lists fewer
// stores than it did, or they have been carried here.
func (d folders) inheritable(n site.Node) []int {
	unserved, shared := d.unserved(n), d.shared(n)
	return slices.DeleteFunc(slices.Clone(unserved), func(index int) bool {
		if address := d.lastAddress(index); address != "" {
			return address == n.DataAddr() || shared && hostOf(address) != n.Host
		}
		// With no record, the folder may be that of an entry which has yet to start.
		entry, listed := d.Find(site.Node{Role: site.Store, Index: index}.Name())
		return index != n.Index && (shared || len(unserved) > 1 || listed && entry.Host == n.Host)
	})
}

// lastAddress returns the address at which a folder's store last ran, or "" if that is not on record.
func (d folders) lastAddress(index int) string {
	for _, address := range slices.Sorted(maps.Keys(d.indexAt)) {
		if d.indexAt[address] == index {
			return address
		}
	}
	return ""
}

// shared reports whether a store that is listed on another host than n's keeps its folder here too.
func (d folders) shared(n site.Node) bool {
	return slices.ContainsFunc(d.Of(site.Store), func(other site.Node) bool {
		_, ran := d.indexAt[other.DataAddr()]
		return ran && other.Host != n.Host
	})
}

// checkNewFolder refuses to give a store at a new address an empty folder, beside segments that may be its own. Nobody
// would serve those. An operator who means it to be a new store makes its folder.
func (d folders) checkNewFolder(n site.Node) error {
	_, ran := d.indexAt[n.DataAddr()]
	if _, err := os.Stat(d.folder(n.Index)); err == nil || ran {
		return nil
	}
	hasSegments := func(index int) bool { return disks.HasSegments(d.folder(index)) }
	if unserved := d.unserved(n); slices.ContainsFunc(unserved, hasSegments) {
		return fmt.Errorf("no store has run at %s, and %s has data of stores %v, which the site file does not claim. If one of them is this store, "+
			"write its number in %s. If this is a new store, make the folder %s", n.DataAddr(), d.Dir, unserved, addressFile(d.Site, n), d.folder(n.Index))
	}
	// Folders that are all on record for one other host may be this machine's, whose old address has gone to another.
	var hosts, renames []string
	withData := false
	for _, other := range d.Of(site.Store) {
		index, ran := d.indexAt[other.DataAddr()]
		if !ran || other.Host == n.Host {
			continue
		}
		here := other
		here.Host = n.Host
		if len(d.indexAt) == 1 {
			here = n
		}
		hosts, withData = append(hosts, other.Host), withData || hasSegments(index)
		renames = append(renames, addressFile(d.Site, other)+" to "+addressFile(d.Site, here))
	}
	if !withData || len(slices.Compact(hosts)) > 1 {
		return nil
	}
	return fmt.Errorf("no store has run at %s, and %s has data of stores that last ran on %s, which the site file still lists. If this machine had that address, "+
		"rename %s. If this is a new store, make the folder %s", n.DataAddr(), d.Dir, hosts[0], strings.Join(renames, ", and "), d.folder(n.Index))
}

// StoreThatRan returns the listed store that serves the folder with that number on this machine.
func StoreThatRan(s *site.Site, index int) (site.Node, bool) {
	d := readFolders(s, site.Store)
	address := d.lastAddress(index)
	for _, n := range s.OnHost(hostOf(address)) {
		if n.Role == site.Store && (n.DataAddr() == address || !s.ListsDisk(n) && d.storeFolder(n, true) == index) {
			n.Index = index
			return n, true
		}
	}
	return site.Node{}, false
}

// GiveWay is for a store that is retired and no longer needed. If its machine now lists fewer stores, and a neighbour's
// segments are left without an entry, GiveWay gives that neighbour this store's address, and reports true. Only control
// can tell that a store is no longer needed, since a disk that has failed keeps its segments.
func (e Env) GiveWay() bool {
	if _, listed := e.Site.At(e.Node); !listed || e.Site.ListsDisk(e.Node) {
		return false
	}
	lock, err := lockFolders(e.Site)
	if err != nil {
		return false
	}
	defer func() { _ = lock.Close() }() // only locked
	d, heir := readFolders(e.Site, site.Store), e.Node
	for _, heir.Index = range d.inheritable(e.Node) {
		if hostOf(d.lastAddress(heir.Index)) == heir.Host && disks.HasSegments(d.folder(heir.Index)) {
			return recordAddress(e.Site, heir) == nil
		}
	}
	return false
}

// RenameFolder gives the folder of a stopped store the name of the store's new number. Nothing depends on that name, so
// the folder keeps its old one if the new is taken, or if it is a mount point. A store that has no disk moves to a
// folder of that name if there is one, since its disk may be mounted there.
func (e Env) RenameFolder(number int) {
	if e.Site.ListsDisk(e.Node) {
		return
	}
	lock, err := lockFolders(e.Site)
	if err != nil {
		return
	}
	defer func() { _ = lock.Close() }() // only locked
	d, n := readFolders(e.Site, site.Store), e.Node
	n.Index = number
	if d.folder(number) == e.Dir || d.takenFrom(n, number) {
		return
	}
	if _, err := os.Lstat(d.folder(number)); err == nil {
		if _, err := disks.Read(e.Dir); errors.Is(err, disks.ErrBlank) {
			_ = recordAddress(e.Site, n) // if that fails, the store stays where it is
		}
		return
	}
	if os.Rename(e.Dir, d.folder(number)) != nil {
		return
	}
	if err := errors.Join(durable.SyncDir(e.Site.Dir), recordAddress(e.Site, n)); err != nil {
		e.Log.Warn("the store's folder keeps its name", "error", errors.Join(err, os.Rename(d.folder(number), e.Dir)))
	}
}
