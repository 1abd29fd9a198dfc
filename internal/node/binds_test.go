package node

import (
	"os"
	"slices"
	"testing"
)

const systemDisk = "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"

func TestAFolderThatIsBoundOntoItselfIsNoDisk(t *testing.T) {
	for table, want := range map[string]mountPoints{
		"2 1 8:1 /var/lib/kestrel /var/lib/kestrel rw\n":                   {"/"},
		"2 1 8:2 / /var rw\n3 2 8:2 /lib/kestrel /var/lib/kestrel rw\n":    {"/", "/var"},
		"2 1 8:16 / /var/lib/kestrel rw\n3 2 8:16 / /var/lib/kestrel rw\n": {"/", "/var/lib/kestrel"},
		"2 1 8:1 /subvolume /var/lib/kestrel rw\n":                         {"/", "/var/lib/kestrel"},
	} {
		if got := pointsOf(parseMounts(systemDisk + table)); !slices.Equal(got, want) {
			t.Errorf("%q has disks at %v, want %v", table, got, want)
		}
	}
}

func TestAStoreDoesNotStartOnABindOfABareMountPoint(t *testing.T) {
	s, n, point := storeOnADisk(t, "var/kestrel")
	disk, bare := parseMounts(systemDisk+"2 1 8:16 / "+point+" rw\n"), parseMounts(systemDisk+"2 1 8:2 /mnt/disk "+point+" rw\n")
	if err := noteBound(s, n, disk); err != nil {
		t.Fatal(err)
	}
	if err := checkBound(s, n, bare); err != nil {
		t.Errorf("with its files moved off the disk: %v", err)
	}
	if err := os.RemoveAll(point); err != nil {
		t.Fatal(err)
	}
	if err := checkBound(s, n, disk); err != nil {
		t.Errorf("with an empty disk: %v", err)
	}
	if checkBound(s, n, bare) == nil {
		t.Error("it starts with no disk")
	}
}
