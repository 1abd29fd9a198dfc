package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
)

// storeOnADisk is a site whose store has run with a disk mounted at a path below the test's folder.
func storeOnADisk(t *testing.T, at string) (s *site.Site, n site.Node, point string) {
	t.Helper()
	root, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	s, point = listing(filepath.Join(root, "var", "kestrel"), site.Store, "127.0.0.1"), filepath.Join(root, at)
	s.Credentials, n = filepath.Join(root, "credentials"), s.Nodes[0]
	if err := credentials.Create(s.Credentials); err != nil {
		t.Fatal(err)
	}
	fillStore(t, s, n)
	if err := noteMount(s, n, mountPoints{"/", point}); err != nil {
		t.Fatal(err)
	}
	return s, n, point
}

func TestAStoreDoesNotStartUnderTheBareMountPointOfItsDisk(t *testing.T) {
	for _, at := range []string{"var/kestrel/store-0", "var/kestrel", "var"} {
		s, n, point := storeOnADisk(t, at)
		if err := checkMounted(s, n, mountPoints{"/"}); err != nil {
			t.Errorf("with its files moved off the disk at %s: %v", at, err)
		}
		if err := os.RemoveAll(point); err != nil {
			t.Fatal(err)
		}
		if err := checkMounted(s, n, mountPoints{"/", point}); err != nil {
			t.Errorf("with an empty disk at %s: %v", at, err)
		}
		env, err := Start(s, n)
		if err == nil {
			t.Fatalf("it starts with no disk at %s: %v", at, env.Close())
		}
		_, notes, _ := strings.Cut(err.Error(), "remove ")
		for note := range strings.SplitSeq(notes, " and ") {
			if err := os.Remove(note); err != nil {
				t.Fatal(err)
			}
		}
		if err := checkMounted(s, n, mountPoints{"/"}); err != nil {
			t.Errorf("after the operator's word: %v", err)
		}
	}
}

func TestAStoreThatIsGivenAnotherFolderNeedsNoDiskAtTheOldOne(t *testing.T) {
	s, n, _ := storeOnADisk(t, "var/kestrel")
	s.Dir += "2"
	if err := checkMounted(s, n, mountPoints{"/"}); err != nil {
		t.Error(err)
	}
}

func TestAFoldersMountPointIsFoundThroughLinks(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	point, link := filepath.Join(root, "big disk"), filepath.Join(root, "link")
	if os.Mkdir(point, 0o700) != nil || os.Symlink(point, link) != nil {
		t.Fatal("cannot make the folders")
	}
	points := pointsOf(parseMounts("1 0 8:1 / / rw - ext4 /dev/sda1 rw\n2 1 8:2 / " + strings.ReplaceAll(point, " ", `\040`) + " rw - xfs /dev/sdb rw\n"))
	got := []string{points.under(filepath.Join(link, "store-0")), points.under(point), points.under(point + "2")}
	if want := []string{point, point, "/"}; !slices.Equal(got, want) {
		t.Errorf("the mount points are %q, want %q", got, want)
	}
}

func TestAStoreWithNoNoteDoesNotStartWhereTheMachineIsMeantToMountADisk(t *testing.T) {
	s, n, point := storeOnADisk(t, "var/kestrel")
	if os.RemoveAll(point) != nil || os.Remove(mountNotes(s, n)[1]) != nil {
		t.Fatal("cannot take the disk away")
	}
	defer func(was string) { fileSystemTable = was }(fileSystemTable)
	fileSystemTable = filepath.Join(t.TempDir(), "fstab")
	others := "/dev/sda1 / ext4\n/dev/sda2 none swap\n/dev/sdc " + point + "2 xfs\n#/dev/sdb " + point + " xfs\n\n"
	if err := errors.Join(ensureFile(fileSystemTable, others), checkMounted(s, n, mountPoints{"/"})); err != nil {
		t.Errorf("with no disk listed there: %v", err)
	}
	if err := errors.Join(ensureFile(fileSystemTable, others+"/dev/sdb\t"+point+"/ xfs nofail\n"), checkMounted(s, n, mountPoints{"/", point})); err != nil {
		t.Errorf("with the disk mounted: %v", err)
	}
	if env, err := Start(s, n); err == nil {
		t.Errorf("it starts: %v", env.Close())
	} else if !strings.Contains(err.Error(), fileSystemTable) {
		t.Error(err)
	}
}

func TestFilesThatWereMovedOffADiskDoNotPassForALaterOne(t *testing.T) {
	s, n, point := storeOnADisk(t, "var/kestrel/store-0")
	mark := filepath.Join(point, mountedMark)
	if err := noteMount(s, n, mountPoints{"/"}); err != nil {
		t.Fatal(err)
	}
	covered, err := os.ReadFile(mark)
	if err := errors.Join(err, noteMount(s, n, mountPoints{"/", point}), ensureFile(mark, string(covered))); err != nil {
		t.Fatal(err)
	}
	if checkMounted(s, n, mountPoints{"/"}) == nil {
		t.Error("it starts on the files that the disk had covered")
	}
}

func TestAStoreLearnsWhereItsFolderIsMounted(t *testing.T) {
	s, n, _ := storeOnADisk(t, "elsewhere")
	env, err := Start(s, n)
	if err != nil {
		t.Fatal(err)
	}
	if at := env.Mount; at.Folder != s.NodeDir(n) || at.Point == "" || !within(at.Folder, at.Point) || !at.MayBeBare() || env.Remounted() {
		t.Errorf("it is at %+v, and has moved: %v", at, env.Remounted())
	}
	if env.Mount.Point = env.Mount.Folder; !env.Remounted() {
		t.Error("it does not notice another mount point")
	}
	if err := env.Close(); err != nil {
		t.Error(err)
	}
}
