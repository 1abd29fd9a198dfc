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
