package mounttable

import (
	"slices"
	"testing"
)

func TestALineThatCannotBeParsedCostsOnlyItself(t *testing.T) {
	var points []string
	for _, m := range parse(`1 0 8:0 / / rw - ext4 /dev/sda rw
2 1 0:9 / /media/notes rw - 9p notes rw,aname=/export/shift notes of today,access=client
3 1 0:10 / /media/odd rw - fuse odd rw,title=two
lines
4 1 8:16 / /mnt/a\040disk rw shared:1 - xfs /dev/sdb rw
`) {
		points = append(points, m.Mountpoint)
	}
	if want := []string{"/", "/media/notes", "/media/odd", "/mnt/a disk"}; !slices.Equal(points, want) {
		t.Errorf("the mount points are %q", points)
	}
}
