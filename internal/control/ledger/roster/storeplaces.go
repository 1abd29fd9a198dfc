package roster

// A machine notes under which mount each store lies, so that it serves no old copy while the disk is late. If that note is
// itself on the disk, an old note comes to light with the old copy. So the ledger keeps a note too.

import (
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/siteversion"
)

// CheckMount refuses a store that calls from the same folder as before, without the mount that the folder lay under.
// It also refuses a new mount over that folder, if the folder below could take data while the mount is late and control is down.
func (ms *Members) CheckMount(sync nodeapi.StoreSync) error {
	st := ms.StoreFor(sync.Node)
	if m := ms.ByName[sync.Node.Name()]; m != nil && m.Store != nil && sync.Disk != "" && m.Store.Disk == sync.Disk {
		st = m.Store // whatever its address is now
	}
	if st == nil || st.StorePlace.Folder != sync.Place.Folder {
		return nil
	}
	newMachine := st.RanAt != sync.Node.DataAddr() && st.Disk != sync.Disk // which has no old folder
	unnoticed := sync.LeavesNoNote || sync.Place.Proof.Covers(st.StorePlace.Proof)
	switch was, is := st.StorePlace.Under, sync.Place.Under; {
	case sync.DoubtfulNote != "" && was.MissingFrom(is):
		return rpc.ErrConflict.With("%s had a disk mounted at %s, and now has a folder without it, which may be an old copy; mount the disk. "+
			"If you have moved the files off it for good, remove %s and restart the store", sync.Node.Name(), was.Path, sync.DoubtfulNote)
	case unnoticed && !newMachine && is.MissingFrom(was):
		return rpc.ErrConflict.With("%s has a disk mounted at %s, over its old folder, and keeps no note outside that disk, so the old folder would be served "+
			"if the disk were late. Set KESTREL_NOTES to a new writable folder on another file system, and restart the store", sync.Node.Name(), is.Path)
	}
	return nil
}

// NoteMount records under which mount an accepted store lies, if the store could tell.
func (ms *Members) NoteMount(st *tracker.Store, sync nodeapi.StoreSync) {
	if ms.SiteVersion() < siteversion.Fourth {
		sync.Place.Proof = model.NotesFolder{}
	}
	if st.StorePlace != sync.Place && sync.Place.Folder != "" {
		st.StorePlace = sync.Place
		ms.Save(st.NodeEntry)
	}
}
