package ledger

// A store whose disk is not mounted finds an empty folder, and what it writes there is hidden once the disk is back.
// Its machine may have no place outside that disk to remember it. So the ledger does, and an empty store takes no write
// until the ledger has accepted it.

import (
	"strings"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

// checkMount refuses an empty folder from which the store's disk may be missing.
func (ms *members) checkMount(sync nodeapi.StoreSync) error {
	st, at := ms.storeFor(sync.Node), sync.Mount
	if st == nil || sync.Ledger != "" || !at.MayBeBare() || st.Standing == model.Absent {
		return nil
	}
	const wayOn = "Mount its disk. If that is lost, write the store off and take it back: `kestrel node absent %[1]s`, then `kestrel node present %[1]s`"
	switch name := st.Node.Name(); {
	case st.MountedAt == "" && (st.Boot != 0 || st.segments() > 0 || st.refusal != nil && st.refusal.unmounted):
		return rpc.ErrConflict.With("%s last ran under an earlier release, and its folder %s is now empty. "+wayOn, name, at.Folder)
	case len(at.Point) < len(st.MountedAt) && strings.HasPrefix(at.Folder+"/", st.MountedAt+"/"):
		return rpc.ErrConflict.With("%s had a disk mounted at %s, and now has none there. "+wayOn, name, st.MountedAt)
	}
	return nil
}

// noteMount records where the disk of a store that is accepted is mounted.
func (ms *members) noteMount(st *store, at nodeapi.Mount) {
	if at.Point != "" && at.Point != st.MountedAt && st.Standing != model.Absent {
		st.MountedAt = at.Point
		ms.save(st.member)
	}
}

// giveUpMount takes a write-off as the word that the disk is lost, but only while the store is refused for lacking it.
func (ms *members) giveUpMount(st *store) {
	if st.refusal != nil && st.refusal.unmounted {
		st.MountedAt = "/"
		ms.save(st.member)
	}
}
