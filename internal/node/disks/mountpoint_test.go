package disks

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/moby/sys/mountinfo"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/mounttable"
)

// setMounts makes the kernel's table show the root file system, and the given mounts.
func setMounts(t *testing.T, mounts ...*mountinfo.Info) {
	root := &mountinfo.Info{Major: 8, Minor: 0, Root: "/", Mountpoint: "/"}
	mountTable = func() ([]*mountinfo.Info, error) { return append([]*mountinfo.Info{root}, mounts...), nil }
	t.Cleanup(func() { mountTable = mounttable.Read })
}

func TestNoLabelIsServedWhileItsPlacesMountIsMissing(t *testing.T) {
	s := newSite(t, 1)
	p := PlaceOf(s, s.Nodes[0])
	label, folder := use(t, p), p.realFolder()
	var (
		disk       = &mountinfo.Info{Major: 8, Minor: 16, Root: "/", Mountpoint: folder}
		renumbered = &mountinfo.Info{Major: 8, Minor: 32, Root: "/", Mountpoint: folder}
		above      = &mountinfo.Info{Major: 8, Minor: 48, Root: "/", Mountpoint: s.Dir}
		ontoItself = &mountinfo.Info{Major: 8, Minor: 0, Root: folder, Mountpoint: folder}
		bareVolume = &mountinfo.Info{Major: 8, Minor: 64, Root: "/data/00", Mountpoint: folder}
	)
	type table = []*mountinfo.Info
	for name, c := range map[string]struct {
		before, after table
		served        bool
	}{
		"the disk is late":                   {table{disk}, nil, false},
		"a disk further up is late":          {table{above}, nil, false},
		"only the outer disk is there":       {table{above, disk}, table{above}, false},
		"systemd binds the bare mount point": {table{disk}, table{ontoItself}, false},
		"a container's volume is bare":       {table{disk}, table{bareVolume}, false},
		"the disk has a new device number":   {table{disk}, table{renumbered}, true},
		"the files have moved to a disk":     {table{above}, table{above, disk}, true},
		"the store has left systemd":         {table{ontoItself}, nil, true},
	} {
		setMounts(t, c.before...)
		must(t, p.Remember(label, true))
		setMounts(t, c.after...)
		if err := p.Check(label); (err == nil) != c.served {
			t.Errorf("%s: %v", name, err)
		}
		if !c.served && p.Check(Label{"an older store", 0}) == nil {
			t.Errorf("%s: an older store is served", name)
		}
	}
}

func TestNoLabelIsServedWhereTheMachineIsMeantToMountADisk(t *testing.T) {
	s := newSite(t, 1)
	p := PlaceOf(s, s.Nodes[0])
	label := use(t, p)
	defer func(was string) { fileSystemTable = was }(fileSystemTable)
	fileSystemTable = filepath.Join(t.TempDir(), "fstab")
	must(t, os.WriteFile(fileSystemTable, []byte("/dev/b "+p.Folder+" xfs nofail"), 0o600))
	if p.Check(label) == nil {
		t.Error("the folder under the mount point is served")
	}
}

func TestANoteOfSiteVersionOneAlsoTellsThatADiskIsMissing(t *testing.T) {
	s := newSite(t, 1)
	p := PlaceOf(s, s.Nodes[0])
	label, here := use(t, p), mountOf(p.Folder).device
	setMounts(t)
	for device, served := range map[uint64]bool{here + 1: false, here: true} { // the second was only bound onto itself
		must(t, os.WriteFile(p.note, fmt.Appendf(nil, `{"address": "a", "disk": %q, "mounted": true, "device": %d}`, label.ID, device), 0o600))
		must(t, p.NoteVacant())
		if err := p.Check(label); (err == nil) != served {
			t.Errorf("it should be served (%v): %v", served, err)
		}
	}
}

// servesAnOldSiteFolder copies the site's folder to a disk, which is then late. The credentials cannot be written.
func servesAnOldSiteFolder(t *testing.T) bool {
	s := newSite(t, 1)
	s.Credentials = os.DevNull
	p := PlaceOf(s, s.Nodes[0])
	setMounts(t)
	label := use(t, p)
	oldNote, err := os.ReadFile(p.note)
	setMounts(t, &mountinfo.Info{Major: 8, Minor: 16, Root: "/", Mountpoint: s.Dir})
	must(t, err, p.Remember(label, true), os.WriteFile(p.note, oldNote, 0o600))
	setMounts(t)
	return p.Check(label) == nil
}

func TestAnOldCopyOfTheSitesFolderIsNotServedThoughTheCredentialsAreReadOnly(t *testing.T) {
	otherMount := "/dev/shm"
	if sameMount(os.TempDir(), otherMount) {
		otherMount = "/var/tmp"
	}
	notes := filepath.Join(otherMount, rand.Text())
	t.Cleanup(func() { _ = os.RemoveAll(notes) })
	if t.Setenv("KESTREL_NOTES", notes); servesAnOldSiteFolder(t) {
		t.Error("the folder under the mount point is served")
	}
}

func TestControlIsAskedAboutANoteThatMayBeAnOldCopy(t *testing.T) {
	s := newSite(t, 1)
	p := PlaceOf(s, s.Nodes[0])
	label := use(t, p)
	if label.Store = 0; p.DoubtfulNote(label) != p.note || !p.KeepsSecondNote() {
		t.Errorf("the doubtful note is %q, and a second can be kept: %v", p.DoubtfulNote(label), p.KeepsSecondNote())
	}
	if s.Credentials = os.DevNull; PlaceOf(s, s.Nodes[0]).KeepsSecondNote() {
		t.Error("credentials that cannot be written keep a note")
	}
	if must(t, os.Remove(p.note)); p.DoubtfulNote(label) != "" {
		t.Error("removing the note does not end the doubt")
	}
}

func TestAnUnreadableTableOfMountsIsNoEvidence(t *testing.T) {
	s := newSite(t, 1)
	p := PlaceOf(s, s.Nodes[0])
	setMounts(t, &mountinfo.Info{Major: 8, Minor: 16, Root: "/", Mountpoint: p.realFolder()})
	label := use(t, p)
	label.Store = 0
	mountTable = func() ([]*mountinfo.Info, error) { return nil, os.ErrPermission }
	must(t, p.Check(label), p.Remember(label, true))
	if where := p.Describe(); where != (model.StorePlace{}) {
		t.Errorf("control is told that the store lies at %+v", where)
	}
	if setMounts(t); p.Check(label) == nil {
		t.Error("the note has lost its mount, so a bare mount point is served")
	}
}

func TestAnUnmountedEntryAboveAMountedDiskDoesNotCount(t *testing.T) {
	dir := t.TempDir()
	defer func(was string) { fileSystemTable = was }(fileSystemTable)
	fileSystemTable = filepath.Join(dir, "fstab")
	must(t, os.Mkdir(dir+"/mnt", 0o700), os.Symlink(otherFileSystem(t), dir+"/mnt/disk0"),
		os.WriteFile(fileSystemTable, []byte("LABEL=stick "+dir+"/mnt vfat noauto,user 0 0"), 0o600))
	if must(t, checkMounted(dir+"/mnt/disk0/store")); checkMounted(dir+"/mnt/disk1/store") == nil {
		t.Error("a place with no disk of its own is served under the bare mount point")
	}
}

func TestASiteFolderThatWasCopiedToADiskNeedsANoteOutsideIt(t *testing.T) {
	for name, c := range map[string]struct {
		wasOnDisk, movedAway, readOnly, notes, served bool
	}{
		"the credentials were copied along": {},
		"the credentials are read-only":     {readOnly: true},
		"there is a folder for notes":       {readOnly: true, notes: true, served: true},
		"it has always been on that disk":   {wasOnDisk: true, readOnly: true, served: true},
		"it has moved to another path":      {movedAway: true, served: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1)
			if s.Credentials = t.TempDir(); c.readOnly {
				s.Credentials = os.DevNull
			}
			if c.notes {
				t.Setenv("KESTREL_NOTES", otherFileSystem(t))
			}
			p, disk := PlaceOf(s, s.Nodes[0]), &mountinfo.Info{Major: 8, Minor: 16, Root: "/", Mountpoint: s.Dir}
			if setMounts(t); c.wasOnDisk {
				setMounts(t, disk)
			}
			label := use(t, p)
			before, _ := readNote(p.note)
			if before.Device++; c.movedAway {
				before.Place = "/elsewhere"
			}
			text, err := json.Marshal(before)
			must(t, err, os.WriteFile(p.note, text, 0o600))
			setMounts(t, disk)
			if err := p.Check(label); (err == nil) != c.served {
				t.Errorf("the start gives %v", err)
			}
			must(t, os.Remove(p.note))
			must(t, p.Check(label)) // and control decides
		})
	}
}

func TestWhichPlacesCanTellAnOldCopy(t *testing.T) {
	for name, c := range map[string]struct {
		credentials, mount, root string
		tells, leavesNoNote      bool
	}{
		"the credentials are beside it":       {credentials: "beside", tells: true, leavesNoNote: true},
		"the credentials are on another disk": {credentials: "outside", tells: true},
		"the credentials are read-only":       {},
		"and it is a disk":                    {mount: ".", root: "/", tells: true},
		"and it is a container's volume":      {mount: ".", root: "/volume"},
		"and it is a folder of a disk":        {mount: "..", root: "/"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1)
			switch s.Credentials = os.DevNull; c.credentials {
			case "beside":
				s.Credentials = t.TempDir()
			case "outside":
				s.Credentials = otherFileSystem(t)
			}
			if setMounts(t); c.mount != "" {
				setMounts(t, &mountinfo.Info{Major: 8, Minor: 16, Root: c.root, Mountpoint: filepath.Join(withoutLinks(s.Dir), c.mount)})
			}
			p := PlaceOf(s, s.Nodes[0])
			if label := use(t, p); p.Proven(label) != c.tells || p.LeavesNoNote() != c.leavesNoNote {
				t.Errorf("it can tell: %v; it leaves no note: %v", p.Proven(label), p.LeavesNoNote())
			}
		})
	}
}
