package disks

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/moby/sys/mountinfo"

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
		"they become read-only":           func(s *site.Site, _, _ string) error { s.Credentials = os.DevNull; return nil },
		"the machine has a new address":   func(s *site.Site, _, _ string) error { s.Nodes[0].Host = "b"; return nil },
	} {
		t.Run(name, func(t *testing.T) {
			s, backup := newSite(t, 1), t.TempDir()
			p := PlaceOf(s, s.Nodes[0])
			setMounts(t)
			label := use(t, p)
			if !p.Proven(label) {
				t.Error("a sound folder has no proof")
			}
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
