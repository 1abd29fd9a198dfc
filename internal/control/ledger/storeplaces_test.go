package ledger

import (
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestAnOldCopyOfTheSitesFolderIsRefusedWhileItsDiskIsLate(t *testing.T) {
	const folder, note = "/srv/k/store-1", "/srv/k/note"
	onDisk := model.StorePlace{Folder: folder, Under: model.MountPoint{Path: "/srv/k", Whole: true}}
	bare := model.StorePlace{Folder: folder}
	for name, c := range map[string]struct {
		was, is model.StorePlace
		note    string
		refused bool
	}{
		"the disk is late":               {onDisk, bare, note, true},
		"a container's volume is bare":   {onDisk, model.StorePlace{Folder: folder, Under: model.MountPoint{Path: "/srv/k"}}, note, true},
		"the disk is there":              {onDisk, onDisk, note, false},
		"the files have moved to a disk": {bare, onDisk, note, false},
		"the note has been removed":      {onDisk, bare, "", false},
		"the folder has moved":           {onDisk, model.StorePlace{Folder: "/k/store-1"}, note, false},
	} {
		r := newRig(t, 1)
		r.disks[1].next.Place = c.was
		r.pass(time.Second)
		r.elect()
		_, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[1].node, Place: c.is, DoubtfulNote: c.note}, r.clock)
		if refused := err != nil && strings.Contains(err.Error(), "mount the disk"); refused != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestADiskOverAnOldFolderIsRefusedUnlessItLeavesANote(t *testing.T) {
	onDisk := model.StorePlace{Folder: "/srv/k/store-1", Under: model.MountPoint{Path: "/srv/k", Whole: true}}
	bare := model.StorePlace{Folder: onDisk.Folder}
	for name, c := range map[string]struct {
		was                   model.StorePlace
		leavesNoNote, refused bool
	}{
		"it covers the old folder":  {bare, true, true},
		"it leaves a note":          {bare, false, false},
		"it has always been there":  {onDisk, true, false},
		"the old folder is in view": {model.StorePlace{Folder: "/k/store-1"}, true, false},
	} {
		r := newRig(t, 1)
		r.disks[1].next.Place = c.was
		r.pass(time.Second)
		r.elect()
		_, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[1].node, Place: onDisk, LeavesNoNote: c.leavesNoNote}, r.clock)
		if refused := err != nil && strings.Contains(err.Error(), "KESTREL_NOTES"); refused != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestANewAddressOrAHiddenProofGetsNoOldFolderServed(t *testing.T) {
	disk, notes := model.MountPoint{Path: "/srv/k", Whole: true}, model.NotesFolder{Path: "/notes"}
	bare := model.StorePlace{Folder: "/srv/k/store-1", Proof: notes}
	onDisk := model.StorePlace{Folder: bare.Folder, Under: disk, Proof: notes}
	covered := onDisk
	covered.Proof.Under = model.MountPoint{Path: "/notes", Whole: true}
	for name, c := range map[string]struct {
		was     model.StorePlace
		sync    nodeapi.StoreSync
		refusal string
	}{
		"the disk is late":        {onDisk, nodeapi.StoreSync{Disk: "d15c", Place: bare, DoubtfulNote: "note"}, "mount the disk"},
		"the disk leaves no note": {bare, nodeapi.StoreSync{Disk: "d15c", Place: onDisk, LeavesNoNote: true}, "KESTREL_NOTES"},
		"the proof is hidden":     {bare, nodeapi.StoreSync{Disk: "d15c", Place: covered}, "KESTREL_NOTES"},
		"the proof is revoked":    {bare, nodeapi.StoreSync{Disk: "d15c", Place: onDisk}, ""},
		"the machine is new":      {bare, nodeapi.StoreSync{Disk: "0ddd", Place: onDisk, LeavesNoNote: true}, ""},
	} {
		r := newRig(t, 1)
		r.disks[1].next.Place = c.was
		r.pass(time.Second)
		r.elect()
		c.sync.Node = r.disks[1].node
		st := r.members.ByName[c.sync.Node.Name()].Store
		st.RanAt, st.Disk = "former:1", "d15c"
		if err := r.members.CheckMount(c.sync); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
