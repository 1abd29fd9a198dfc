package sitefile

import (
	"reflect"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

func withStores(stores string) (*File, error) {
	return Parse("/etc/site.yaml", []byte("dir: /var/k\nreadout: [127.0.0.1]\nfarm: [127.0.0.1]\ncontrol: [127.0.0.1]\nstore: "+stores))
}

func TestEachListedDiskIsAStoreOfOneProcessAndOneRack(t *testing.T) {
	s, err := withStores(`[{hosts: "127.0.1.[1-2]", disks: ["/data/[08-10]", small]}, {hosts: 127.0.1.3, buffer_bytes: 1GiB}]`)
	if err != nil {
		t.Fatal(err)
	}
	stores := s.Of(site.Store)
	if len(stores) != 9 || !reflect.DeepEqual(s.Process(stores[6]), stores[4:8]) || len(s.Process(stores[8])) != 1 {
		t.Fatalf("the stores are %v, and store-6 runs with %v", stores, s.Process(stores[6]))
	}
	for i, n := range stores {
		if n.Rack != i/4 {
			t.Errorf("%s is in rack %d", n.Name(), n.Rack)
		}
	}
	for i, want := range map[int]string{5: "/data/09", 7: "/var/k/small", 8: "/var/k/store-8"} {
		if got := s.DiskDir(stores[i]); got != want {
			t.Errorf("store-%d has its data in %s", i, got)
		}
	}
	if s.BufferOf(stores[0]) != s.BufferBytes || s.BufferOf(stores[8]) != 1<<30 {
		t.Error("an entry's buffer_bytes is not its own")
	}
	sc := scenario.Default()
	sc.Cluster.Disks = 12
	for _, s := range []*File{s, Local(sc, "/etc")} {
		text, _ := s.Text("/etc/site.yaml")
		again, err := Parse("/etc/site.yaml", text)
		if err != nil || !reflect.DeepEqual(again.Nodes, s.Nodes) || !reflect.DeepEqual(again.Disks, s.Disks) || again.Scenario.Cluster != s.Scenario.Cluster {
			t.Errorf("the site does not read back: %v\n%s", err, text)
		}
	}
}

func TestBadListsOfDisksAreRefused(t *testing.T) {
	for keys, want := range map[string]string{
		`disks: []`: "from 1 to", `disks: "/d/[0-150]"`: "from 1 to", `disks: [/a, /a/]`: "overlap", `disks: [/a/b, /a]`: "overlap",
		`disks: /a, nodes: 2`: "either", `disks: "/d[0-1]/[0-1]"`: "brackets", `disks: "/d/[3-1]"`: "rising", `buffer_bytes: 5`: "1MiB",
	} {
		if _, err := withStores(`[{hosts: "127.0.1.[1-2]", ` + keys + `}]`); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", keys, err)
		}
	}
}
