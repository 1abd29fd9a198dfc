package roster

// A machine notes under which mount each store lies, so that it serves no old copy while the disk is late. If that note is
// itself on the disk, an old note comes to light with the old copy. So the ledger keeps a note too.

import (
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

// CheckMount refuses a store that calls from the same folder as before, without the mount that the folder lay under.
func (ms *Members) CheckMount(sync nodeapi.StoreSync) error {
	st := ms.StoreFor(sync.Node)
	if st == nil || sync.DoubtfulNote == "" || st.RanAt != sync.Node.DataAddr() {
		return nil
	}
	if was := st.StorePlace; was.Folder == sync.Place.Folder && was.Under.MissingFrom(sync.Place.Under) {
		return rpc.ErrConflict.With("%s had a disk mounted at %s, and now has a folder without it, which may be an old copy; mount the disk. "+
			"If you have moved the files off it for good, remove %s and restart the store", sync.Node.Name(), was.Under.Path, sync.DoubtfulNote)
	}
	return nil
}

// NoteMount records under which mount an accepted store lies, if the store could tell.
func (ms *Members) NoteMount(st *tracker.Store, sync nodeapi.StoreSync) {
	if st.StorePlace != sync.Place && sync.Place.Folder != "" {
		st.StorePlace = sync.Place
		ms.Save(st.NodeEntry)
	}
}
