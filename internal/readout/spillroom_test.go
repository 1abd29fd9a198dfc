package readout

import (
	"os"
	"testing"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/disk"
)

func TestSpillsLeaveRoomOnADiskThatTheyShare(t *testing.T) {
	const free = 600 << 20
	self := site.Node{Role: site.Readout, Host: "a"}
	for _, c := range []struct {
		other     site.Node
		hasFolder bool
		want      int64
	}{
		{site.Node{Role: site.Control, Host: "b"}, false, free},
		{site.Node{Role: site.Farm, Host: "a"}, true, free},
		{site.Node{Role: site.Control, Host: "b"}, true, free - sharedReserveBytes},
		{site.Node{Role: site.Store, Host: "a"}, false, free - sharedReserveBytes},
		{site.Node{Role: site.Readout, Index: 1, Host: "a"}, true, free / 2},
	} {
		s := &site.Site{Dir: t.TempDir(), Nodes: []site.Node{self, c.other}}
		if c.hasFolder {
			if err := os.Mkdir(s.NodeDir(c.other), 0o700); err != nil {
				t.Fatal(err)
			}
		}
		measure := func() (disk.Space, error) { return disk.Space{Bytes: 1 << 40, FreeBytes: free}, nil }
		if got := spillRoom(node.Env{Site: s, Node: self, Dir: s.Dir}, measure)(); got != c.want {
			t.Errorf("beside %+v the spill may take %d bytes, not %d", c, got, c.want)
		}
	}
}
