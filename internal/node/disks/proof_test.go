package disks

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/site"
)

// copyToDisk copies a folder to another file system, and returns functions that mount and unmount the copy over it.
func copyToDisk(t *testing.T, folder string) (mount, unmount func()) {
	disk := otherFileSystem(t)
	must(t, os.CopyFS(disk, os.DirFS(folder)))
	return func() {
			must(t, os.Rename(folder, folder+".under"), os.Symlink(disk, folder))
			setMounts(t, &mountinfo.Info{Major: 8, Minor: 16, Root: "/", Mountpoint: withoutLinks(disk)})
		}, func() {
			must(t, os.Remove(folder), os.Rename(folder+".under", folder))
			setMounts(t)
		}
}

func TestAnOldFolderHasNoProofWhateverBecomesOfTheNotes(t *testing.T) {
	for name, reboot := range map[string]func(s *site.Site, notes, backup string) error{
		"they last":                       func(*site.Site, string, string) error { return nil },
		"they are lost or late":           func(_ *site.Site, notes, _ string) error { return os.RemoveAll(notes) },
		"an old copy of them is put back": func(s *site.Site, _, backup string) error { s.Credentials = backup; return nil },
		"they are restored from a backup": func(_ *site.Site, notes, backup string) error {
			return errors.Join(os.RemoveAll(notes), os.CopyFS(notes, os.DirFS(backup)))
		},
		"they become read-only":         func(s *site.Site, _, _ string) error { s.Credentials = os.DevNull; return nil },
		"the machine has a new address": func(s *site.Site, _, _ string) error { s.Nodes[0].Host = "b"; return nil },
	} {
		t.Run(name, func(t *testing.T) {
			s, backup := newSite(t, 1), t.TempDir()
			p := PlaceOf(s, s.Nodes[0])
			setMounts(t)
			label := use(t, p)
			if !p.Proven(label) {
				t.Error("a sound folder has no proof")
			}
			if name == "they are restored from a backup" && birthOf(p.twin()) == 0 {
				t.Skip("this file system does not say when a file was made")
			}
			time.Sleep(20 * time.Millisecond) // files' times are as coarse as the kernel's tick
			must(t, os.CopyFS(backup, os.DirFS(s.Credentials)))
			mount, unmount := copyToDisk(t, s.Dir)
			mount()
			must(t, p.Remember(label, true))
			unmount()
			must(t, reboot(s, s.Credentials, backup))
			p = PlaceOf(s, s.Nodes[0])
			for range 2 { // a start that control has not accepted leaves no proof
				if _ = p.Check(label); p.Proven(label) || p.DoubtfulNote(label) == "" {
					t.Fatalf("it has proof: %v; control is told of the note %q", p.Proven(label), p.DoubtfulNote(label))
				}
				must(t, p.Remember(label, false))
			}
		})
	}
}

func TestASoundFolderKeepsItsProof(t *testing.T) {
	for name, change := range map[string]func(*site.Site) error{
		"at a new address":       func(s *site.Site) error { s.Nodes[0].Host = "b"; return nil },
		"after it has been late": func(s *site.Site) error { return PlaceOf(s, s.Nodes[0]).NoteVacant() },
	} {
		s := newSite(t, 1)
		label := use(t, PlaceOf(s, s.Nodes[0]))
		must(t, change(s))
		if p := PlaceOf(s, s.Nodes[0]); p.Check(label) != nil || !p.Proven(label) {
			t.Errorf("it has none %s", name)
		}
	}
}

func TestAPlaceWithoutNotesHasProofOnlyIfItIsADisk(t *testing.T) {
	s := newSite(t, 1)
	p := PlaceOf(s, s.Nodes[0])
	setMounts(t)
	label := use(t, p)
	if must(t, os.RemoveAll(filepath.Dir(p.note))); p.Proven(label) || p.DoubtfulNote(label) == "" {
		t.Error("notes that are out of sight count as proof, or as an operator's word")
	}
	if setMounts(t, &mountinfo.Info{Major: 8, Minor: 16, Root: "/", Mountpoint: p.realFolder()}); !p.Proven(label) {
		t.Error("a whole disk has no proof")
	}
}

func TestAPlacesNotesFollowItsMachinesAddress(t *testing.T) {
	for _, anotherMachine := range []bool{false, true} {
		s := newSite(t, 1)
		p := PlaceOf(s, s.Nodes[0])
		must(t, os.MkdirAll(s.Dir, 0o700), os.Symlink(otherFileSystem(t), p.Folder))
		label := use(t, p)
		must(t, os.Remove(p.Folder), os.Mkdir(p.Folder, 0o700))
		if s.Nodes[0].Host = "b"; anotherMachine { // which shares the site's folder, and has written the note
			s.Nodes = append(s.Nodes, site.Node{Role: site.Store, Index: 1, Host: "a", Port: 1})
		}
		p = PlaceOf(s, s.Nodes[0])
		if had := p.Past() == HadDisk; had == anotherMachine {
			t.Errorf("the note is another machine's: %v; the bare mount point has had a disk: %v", anotherMachine, had)
		}
		if setMounts(t); p.Check(Label{"an older store", 0}) == nil != anotherMachine {
			t.Errorf("the note is another machine's: %v; it is wrong about an older store", anotherMachine)
		}
		_ = p.Check(label)
		if _, noted := readNote(p.note); !noted {
			t.Error("the note has not followed its disk")
		}
	}
}

func TestADiskIsRefusedIfANewMountHidesTheOldFoldersProofToo(t *testing.T) {
	s, notes := newSite(t, 1), otherFileSystem(t)
	t.Setenv("KESTREL_NOTES", notes)
	p := PlaceOf(s, s.Nodes[0])
	setMounts(t)
	label := use(t, p)
	before, _ := readNote(p.note)
	before.Device++
	must(t, before.save(p.note))
	setMounts(t, &mountinfo.Info{Major: 8, Minor: 16, Root: "/", Mountpoint: s.Dir}, &mountinfo.Info{Major: 8, Minor: 32, Root: "/", Mountpoint: withoutLinks(notes)})
	if p.Check(label) == nil {
		t.Error("the disk is served")
	}
	t.Setenv("KESTREL_NOTES", filepath.Join(notes, "new"))
	must(t, PlaceOf(s, s.Nodes[0]).Check(label))
}

// provenAfterSettingBack moves a site's folder to a disk and its notes to a new folder. It reports whether the old folder has
// proof once the disk is late, and the notes are where they were.
func provenAfterSettingBack(t *testing.T, s *site.Site, notes string) bool {
	t.Setenv("KESTREL_NOTES", notes)
	setMounts(t)
	label := use(t, PlaceOf(s, s.Nodes[0]))
	mount, unmount := copyToDisk(t, s.Dir)
	mount()
	t.Setenv("KESTREL_NOTES", t.TempDir())
	must(t, PlaceOf(s, s.Nodes[0]).Remember(label, true))
	unmount()
	t.Setenv("KESTREL_NOTES", notes)
	p := PlaceOf(s, s.Nodes[0])
	return p.Check(label) == nil && p.Proven(label)
}

func TestAnOldFolderHasNoProofThoughTheNotesAreSetBack(t *testing.T) {
	if provenAfterSettingBack(t, newSite(t, 1), t.TempDir()) {
		t.Error("it has proof")
	}
}

func TestOpenBugAnOldFolderKeepsAProofThatTheDiskHasHidden(t *testing.T) {
	s := newSite(t, 1)
	openbug.Expect(t, provenAfterSettingBack(t, s, filepath.Join(s.Dir, "notes")), "with control down, an old folder passes for the disk if KESTREL_NOTES is set back to a folder under that disk")
}

func TestANewMachineLeavesTheNoteOfARemovedOneInASharedFolder(t *testing.T) {
	original := machineIDFile
	t.Cleanup(func() { machineIDFile = original })
	machineIDFile = filepath.Join(t.TempDir(), "machine-id")
	for name, c := range map[string]struct {
		id              string
		shared, hadDisk bool
	}{
		"a new machine":                     {"new", true, false},
		"the same machine at a new address": {"first", true, true},
		"a machine with no ID":              {"", true, true},
		"a container with a new ID":         {"new", false, true},
	} {
		s := newSite(t, 1)
		must(t, os.WriteFile(machineIDFile, []byte("first"), 0o600))
		p := PlaceOf(s, s.Nodes[0])
		must(t, os.MkdirAll(s.Dir, 0o700), os.Symlink(otherFileSystem(t), p.Folder))
		use(t, p)
		must(t, os.Remove(p.Folder), os.Mkdir(p.Folder, 0o700))
		if c.shared {
			s.Nodes = append(s.Nodes, site.Node{Role: site.Store, Index: 1, Host: "stays", Port: 1})
			use(t, PlaceOf(s, s.Nodes[1]))
		}
		must(t, os.WriteFile(machineIDFile, []byte(c.id), 0o600))
		s.Nodes[0].Host = "b"
		if had := PlaceOf(s, s.Nodes[0]).Past() == HadDisk; had != c.hadDisk {
			t.Errorf("%s: its blank place has had a disk: %v", name, had)
		}
	}
}
