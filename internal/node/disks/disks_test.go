package disks

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/site"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func touch(t *testing.T, place, name string) {
	t.Helper()
	path := filepath.Join(place, name)
	must(t, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600))
}

func TestALabelIsWrittenOnceAndKeepsItsID(t *testing.T) {
	place := filepath.Join(t.TempDir(), "disk")
	if _, err := Read(place); !errors.Is(err, ErrBlank) {
		t.Errorf("a folder that does not exist gives %v", err)
	}
	label, err := Format(place)
	_, renumbering := label.Renumber(place, 2399)
	must(t, err, renumbering)
	if again, err := Format(place); !errors.Is(err, ErrFormatted) || again != (Label{label.ID, 2399}) {
		t.Errorf("a second format gives %+v, %v", again, err)
	}
}

func TestTheStoredFormOfALabel(t *testing.T) {
	place := t.TempDir()
	touch(t, place, "disk-v1-0123456789abcdef-store-17")
	if label, err := Read(place); err != nil || label != (Label{"0123456789abcdef", 17}) {
		t.Errorf("it reads as %+v, %v", label, err)
	}
}

func TestNothingThatMayBeAStoreIsFormatted(t *testing.T) {
	for _, files := range [][]string{{"ledger-X"}, {"archive/1.seg"}, {"disk-v2-newer"}, {"disk-v1-0123456789abcdef", "disk-v1-fedcba9876543210"}} {
		place := t.TempDir()
		for _, name := range files {
			touch(t, place, name)
		}
		if _, err := Format(place); err == nil || errors.Is(err, ErrFormatted) {
			t.Errorf("with %v the format gives %v", files, err)
		}
	}
}

func TestNothingIsFormattedWhereTheMachineIsMeantToMountADisk(t *testing.T) {
	dir := t.TempDir()
	defer func(was string) { fileSystemTable = was }(fileSystemTable)
	fileSystemTable = filepath.Join(dir, "fstab")
	must(t, os.Mkdir(dir+"/a disk", 0o700), os.Symlink(dir+"/a disk", dir+"/link"), os.Symlink(otherFileSystem(t), dir+"/mounted"),
		os.WriteFile(fileSystemTable, []byte("/dev/a / ext4\nshm /dev/shm tmpfs\n#/dev/c "+dir+"\n/dev/b "+dir+`/a\040disk xfs nofail`), 0o600))
	for place, refused := range map[string]bool{"a disk": true, "a disk/store-0": true, "link/store-0": true, "a disk 2": false, "mounted": false} {
		if _, err := Format(filepath.Join(dir, place)); (err != nil) != refused {
			t.Errorf("%s: %v", place, err)
		}
	}
}

func TestADiskHasOneProcessWhichNoticesItsGoing(t *testing.T) {
	for how, leave := range map[string]func(place string) error{
		"unmounted": func(place string) error { return errors.Join(os.Rename(place, place+".away"), os.Mkdir(place, 0o700)) },
		"removed":   os.RemoveAll,
		"under its clone": func(place string) error {
			return errors.Join(os.Rename(place, place+".away"), os.CopyFS(place, os.DirFS(place+".away")))
		},
	} {
		place := filepath.Join(t.TempDir(), "disk")
		label, err := Format(place)
		lock, locking := Lock(place)
		must(t, err, locking)
		if _, err := Lock(place); !errors.Is(err, ErrInUse) || label.GoneFrom(place, lock) {
			t.Errorf("a second lock gives %v, or the disk has gone too soon", err)
		}
		must(t, leave(place))
		if !label.GoneFrom(place, lock) {
			t.Errorf("a disk that is %s is taken to be in its place", how)
		}
		must(t, lock.Close())
	}
}

// otherFileSystem returns a new folder that is not on the file system of t.TempDir. A link to it stands in for a mount.
func otherFileSystem(t *testing.T) string {
	for _, parent := range []string{"/dev/shm", "/var/tmp"} {
		if mountOf(parent).device == mountOf(t.TempDir()).device {
			continue
		}
		if dir, err := os.MkdirTemp(parent, "kestrel-test-"); err == nil {
			t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
			return dir
		}
	}
	t.Skip("this machine has no second file system to write to")
	return ""
}

func newSite(t *testing.T, stores int) *site.Site {
	home := t.TempDir()
	s := &site.Site{Dir: filepath.Join(home, "data"), Credentials: filepath.Join(home, "credentials")}
	for i := range stores {
		s.Nodes = append(s.Nodes, site.Node{Role: site.Store, Index: i, Host: "a", Port: 1 + i})
	}
	return s
}

func use(t *testing.T, p Place) Label {
	t.Helper()
	label, err := Format(p.Folder)
	label, renumbering := label.Renumber(p.Folder, 0)
	must(t, err, renumbering, p.Remember(label, true))
	return label
}

func setRoot(t *testing.T, folder string) {
	rootFolder = folder
	t.Cleanup(func() { rootFolder = "/" })
}

func TestANoteFromUnderAMountPointDoesNotGetAPlaceFormatted(t *testing.T) {
	for _, credentialsWritable := range []bool{true, false} {
		s, disk := newSite(t, 1), otherFileSystem(t)
		p := PlaceOf(s, s.Nodes[0])
		label := use(t, p)
		// The store's files move to a disk, which is mounted over the site's folder, and later is not.
		must(t, os.CopyFS(disk+"/store-0", os.DirFS(p.Folder)), os.RemoveAll(p.Folder), os.Rename(s.Dir, s.Dir+".under"), os.Symlink(disk, s.Dir))
		must(t, p.Remember(label, true), os.Remove(s.Dir), os.Rename(s.Dir+".under", s.Dir))
		setRoot(t, "/proc")
		if !credentialsWritable {
			must(t, os.Remove(p.secondNote))
			setRoot(t, s.Dir)
		}
		if p.Past() == Emptied {
			t.Errorf("the bare mount point is formatted; credentials writable: %v", credentialsWritable)
		}
	}
}

func TestAMachineRemembersWhereItHasHadADisk(t *testing.T) {
	setRoot(t, "/proc")
	for mountPoint, want := range map[string]Past{"": Emptied, "data": HadDisk, "data/store-0": HadDisk, "listed": HadDisk} {
		s := newSite(t, 1)
		lost := filepath.Join(s.Dir, "store-0")
		if mountPoint == "listed" {
			s.Disks = map[string]site.Disk{"a:1": {Folder: "store-0", FirstPort: 1}}
		} else if mountPoint != "" {
			lost = filepath.Join(s.Dir, "..", mountPoint)
			must(t, os.MkdirAll(filepath.Dir(lost), 0o700), os.Symlink(otherFileSystem(t), lost))
		}
		p := PlaceOf(s, s.Nodes[0])
		if p.Past() != Unknown {
			t.Errorf("%q: a new place has a past", mountPoint)
		}
		use(t, p)
		must(t, os.RemoveAll(lost), os.MkdirAll(p.Folder, 0o700))
		if got := p.Past(); got != want {
			t.Errorf("%q: the past is %v, and not %v", mountPoint, got, want)
		}
	}
}

func TestAnOldStoreUnderAMountPointDoesNotPassForTheDisk(t *testing.T) {
	s := newSite(t, 1)
	p := PlaceOf(s, s.Nodes[0])
	hidden := use(t, p)
	must(t, os.Rename(p.Folder, p.Folder+".under"), os.Symlink(otherFileSystem(t), p.Folder))
	if p.Past() != HadDisk {
		t.Error("a disk that is mounted over a store is formatted")
	}
	mounted := use(t, p)
	must(t, os.Remove(p.Folder), os.Rename(p.Folder+".under", p.Folder))
	if p.Check(hidden) == nil {
		t.Error("the store under the mount point is served")
	}
	must(t, p.Check(mounted), p.Check(Label{"just formatted", Unnumbered})) // an operator has moved the files, or formatted the folder
}

func TestStoresOnOneFileSystemAreCounted(t *testing.T) {
	s := newSite(t, 4)
	for _, n := range s.Nodes[:3] {
		use(t, PlaceOf(s, n))
	}
	s.Nodes = s.Nodes[1:] // the first is retired
	if got := PlaceOf(s, s.Nodes[0]).Sharers(); got != 2 {
		t.Errorf("%d stores share the file system", got)
	}
}
