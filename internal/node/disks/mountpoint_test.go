package disks

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/procfs"
)

// setMounts makes the kernel's table show the root file system, and the given mounts.
func setMounts(t *testing.T, mounts ...*procfs.MountInfo) {
	root := &procfs.MountInfo{MajorMinorVer: "8:0", Root: "/", MountPoint: "/"}
	mountTable = func() ([]*procfs.MountInfo, error) { return append([]*procfs.MountInfo{root}, mounts...), nil }
	t.Cleanup(func() { mountTable = procfs.GetMounts })
}

func TestNoLabelIsServedWhileItsPlacesMountIsMissing(t *testing.T) {
	s := newSite(t, 1)
	p := PlaceOf(s, s.Nodes[0])
	label, folder := use(t, p), p.realFolder()
	var (
		disk       = &procfs.MountInfo{MajorMinorVer: "8:16", Root: "/", MountPoint: folder}
		renumbered = &procfs.MountInfo{MajorMinorVer: "8:32", Root: "/", MountPoint: folder}
		above      = &procfs.MountInfo{MajorMinorVer: "8:48", Root: "/", MountPoint: s.Dir}
		ontoItself = &procfs.MountInfo{MajorMinorVer: "8:0", Root: folder, MountPoint: folder}
		bareVolume = &procfs.MountInfo{MajorMinorVer: "8:64", Root: "/data/00", MountPoint: folder}
	)
	type table = []*procfs.MountInfo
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
		must(t, p.Remember(label))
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
	setMounts(t, &procfs.MountInfo{MajorMinorVer: "8:16", Root: "/", MountPoint: s.Dir})
	must(t, err, p.Remember(label), os.WriteFile(p.note, oldNote, 0o600))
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
