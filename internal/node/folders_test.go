package node

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site"
)

// listing is a site whose nodes of one role share a folder, and are on hosts with these names.
func listing(dir string, role site.Role, hosts string) *site.Site {
	s := &site.Site{Dir: dir}
	for i, host := range strings.Fields(hosts) {
		s.Nodes = append(s.Nodes, site.Node{Role: role, Index: i, Host: host, Port: 1})
	}
	return s
}

func fillDisk(t *testing.T, s *site.Site, n site.Node, file string) {
	t.Helper()
	if err := os.MkdirAll(filepath.Join(s.NodeDir(n), file), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := recordAddress(s, n); err != nil {
		t.Fatal(err)
	}
}

func TestStoresInOneFolderFindTheirOwnDisks(t *testing.T) {
	was := listing(t.TempDir(), site.Store, "a b c d")
	for _, n := range was.Nodes {
		fillDisk(t, was, n, "ledger-1")
	}
	for hosts, want := range map[string][]int{
		"a b c d": {0, 1, 2, 3}, "b c d": {1, 2, 3}, "d c b a": {3, 2, 1, 0},
		"a moved c d": {0, 1, 2, 3}, "b c d new": {1, 2, 3, 7},
	} {
		s := listing(was.Dir, site.Store, hosts)
		for i, n := range s.Nodes {
			if got, err := Recognize(s, n); err != nil || got.Index != want[i] {
				t.Errorf("in %q, %s is %s, %v", hosts, n.Host, got.Name(), err)
			}
		}
	}
	if n, ran := StoreThatRan(listing(was.Dir, site.Store, "b c d"), 3); !ran || n.Host != "d" {
		t.Errorf("--index 3 starts %+v", n)
	}
}

func TestADiskFromAnEarlierReleaseKeepsItsNumber(t *testing.T) {
	s := listing(t.TempDir(), site.Store, "b c d")
	if err := os.MkdirAll(filepath.Join(s.Dir, "store-1", "ledger-1"), 0o700); err != nil {
		t.Fatal(err)
	}
	if got, err := Recognize(s, s.Nodes[0]); err != nil || got.Index != 1 {
		t.Errorf("it is %s, %v", got.Name(), err)
	}
}

func TestAReadoutOrControlNodeWithDataKeepsItsPlace(t *testing.T) {
	for role, data := range map[site.Role]string{site.Readout: "run-1/run-1-5/1.spill", site.Control: "etcd"} {
		was := listing(t.TempDir(), role, "a b c")
		fillDisk(t, was, was.Nodes[0], data)
		fillDisk(t, was, was.Nodes[1], "")
		s := listing(was.Dir, role, "b a c")
		if _, err := Recognize(s, s.Nodes[1]); err == nil || !strings.Contains(err.Error(), was.NodeDir(was.Nodes[0])) {
			t.Errorf("a %s with data was renumbered: %v", role, err)
		}
		if _, err := Recognize(s, s.Nodes[0]); err != nil {
			t.Errorf("a %s with no data: %v", role, err)
		}
	}
}

func TestAStoreThatMovesAfterItsPlaceHasChangedFindsItsDisk(t *testing.T) {
	was := listing(t.TempDir(), site.Store, "a b c")
	fillDisk(t, was, was.Nodes[2], "ledger-1")
	for _, hosts := range []string{"moved b", "b again a"} {
		s := listing(was.Dir, site.Store, hosts)
		n := s.Nodes[len(s.Nodes)-2]
		got, err := Recognize(s, n)
		if err != nil || got.Index != 2 {
			t.Fatalf("in %q, %s is %s, %v", hosts, n.Host, got.Name(), err)
		}
		fillDisk(t, s, got, "ledger-1")
	}
}

// sharing is a site with one machine, whose stores have the ports from 1 up.
func sharing(dir string, stores int) *site.Site {
	s := &site.Site{Dir: dir}
	for i := range stores {
		s.Nodes = append(s.Nodes, site.Node{Role: site.Store, Index: i, Host: "a", Port: 1 + i})
	}
	return s
}

func fillStore(t *testing.T, s *site.Site, n site.Node) {
	t.Helper()
	fillDisk(t, s, n, "ledger-1")
	fillDisk(t, s, n, "archive/1.seg")
}

func TestTheStoreWithDataStaysWhenItsMachineListsFewer(t *testing.T) {
	for _, left := range []string{"", "ledger-1"} { // in the retired store's folder
		was := sharing(t.TempDir(), 3)
		fillDisk(t, was, was.Nodes[0], left)
		fillStore(t, was, was.Nodes[1])
		s := sharing(was.Dir, 1)
		if got, err := Recognize(s, s.Nodes[0]); err != nil || got.Index != 1 {
			t.Errorf("it is %s, %v", got.Name(), err)
		}
		fillStore(t, was, was.Nodes[2])
		if got, err := Recognize(s, s.Nodes[0]); err != nil || got.Index != 1 {
			t.Errorf("beside two folders with data it serves %s, and not the first: %v", got.Name(), err)
		}
	}
}

func TestAListedStoreNeverTakesTheFolderOfOneThatJoinedBesideIt(t *testing.T) {
	s := sharing(t.TempDir(), 1)
	joined := site.Node{Role: site.Store, Index: 30, Host: "a", Port: 9}
	fillStore(t, s, joined)
	if got, err := Recognize(s, s.Nodes[0]); err != nil || got.Index != 0 {
		t.Errorf("a new store is %s", got.Name())
	}
	fillDisk(t, s, s.Nodes[0], "")
	if got, err := Recognize(s, s.Nodes[0]); err != nil || got.Index != 0 {
		t.Errorf("a wiped store is %s, %v", got.Name(), err)
	}
}

// pairs is a site with two stores on each of some hosts.
func pairs(dir, hosts string) *site.Site {
	s := &site.Site{Dir: dir}
	for _, host := range strings.Fields(hosts) {
		for port := range 2 {
			s.Nodes = append(s.Nodes, site.Node{Role: site.Store, Index: len(s.Nodes), Host: host, Port: 1 + port})
		}
	}
	return s
}

func TestAnAddressThatStoresHaveLeftMayGoToAnotherMachine(t *testing.T) {
	dir := t.TempDir()
	for _, hosts := range []string{"a b", "moved b", "moved a"} {
		s := pairs(dir, hosts)
		for i, n := range s.Nodes[:2] {
			got, err := Recognize(s, n)
			if err != nil || got.Index != i {
				t.Fatalf("in %q, %s is %s, %v", hosts, n.DataAddr(), got.Name(), err)
			}
			fillStore(t, s, got)
		}
	}
}

func TestTheStoreThatStaysIsStartedByItsOwnNumber(t *testing.T) {
	was := sharing(t.TempDir(), 2)
	fillDisk(t, was, was.Nodes[0], "ledger-1")
	fillStore(t, was, was.Nodes[1])
	if n, ran := StoreThatRan(sharing(was.Dir, 1), 1); !ran || n.Index != 1 || n.Port != 1 {
		t.Errorf("--index 1 starts %+v", n)
	}
}

func TestARetiredStoreThatKeepsItsSegmentsGivesItsPortToItsNeighbour(t *testing.T) {
	was := sharing(t.TempDir(), 2)
	fillStore(t, was, was.Nodes[0])
	fillStore(t, was, was.Nodes[1])
	if (Env{Site: was, Node: was.Nodes[0]}).GiveWay() {
		t.Error("it gives way to a store that has a port")
	}
	s := sharing(was.Dir, 1)
	if !(Env{Site: s, Node: s.Nodes[0]}).GiveWay() {
		t.Error("it keeps the port")
	}
	if got, err := Recognize(s, s.Nodes[0]); err != nil || got.Index != 1 {
		t.Errorf("it is %s, %v", got.Name(), err)
	}
}

func TestAJoinedStoreKeepsItsDiskUnderAnotherIndex(t *testing.T) {
	s := sharing(t.TempDir(), 1)
	joined := site.Node{Role: site.Store, Index: 30, Host: "b", Port: 1}
	fillStore(t, s, joined)
	joined.Index = 40
	if got, err := Recognize(s, joined); err != nil || got.Index != 30 {
		t.Errorf("it is %s, %v", got.Name(), err)
	}
	if err := os.Mkdir(s.NodeDir(joined), 0o700); err != nil {
		t.Fatal(err)
	}
	if got, err := Recognize(s, joined); err != nil || got.Index != 40 {
		t.Errorf("with a folder of its own it is %s, %v", got.Name(), err)
	}
}

func TestAnEmptyDiskAtAnUpgradeLeavesItsNeighbourItsFolder(t *testing.T) {
	s := listing(t.TempDir(), site.Store, "a a b")
	s.Nodes[1].Port = 5
	if os.MkdirAll(filepath.Join(s.Dir, "store-1", "ledger-1"), 0o700) != nil || os.Mkdir(filepath.Join(s.Dir, "store-0"), 0o700) != nil {
		t.Fatal("cannot make the folders")
	}
	if got, err := Recognize(s, s.Nodes[0]); err != nil || got.Index != 0 {
		t.Errorf("it is %s, %v", got.Name(), err)
	}
}

func TestAllOfAMachinesFoldersAreServedAfterItsAddressAndPlaceHaveChanged(t *testing.T) {
	was := pairs(t.TempDir(), "a b c")
	fillStore(t, was, was.Nodes[4])
	fillStore(t, was, was.Nodes[5])
	s := pairs(was.Dir, "moved b")
	for i, n := range s.Nodes[:2] {
		got, err := Recognize(s, n)
		if err != nil || got.Index != 4+i {
			t.Fatalf("%s takes the folder %s, %v", n.DataAddr(), got.Name(), err)
		}
		fillStore(t, s, got)
	}
}

func TestAStoreDoesNotStartEmptyBesideDataThatMayBeItsOwn(t *testing.T) {
	was := listing(t.TempDir(), site.Store, "a b c")
	for _, n := range was.Nodes {
		fillDisk(t, was, n, "ledger-1")
		fillDisk(t, was, n, "archive/1.seg")
	}
	s := listing(was.Dir, site.Store, "b moved")
	n := s.Nodes[1]
	if got, err := Recognize(s, n); err == nil || !strings.Contains(err.Error(), addressFile(s, n)) || !strings.Contains(err.Error(), "store-4") {
		t.Fatalf("it is %s, %v", got.Name(), err)
	}
	if err := os.Mkdir(filepath.Join(s.Dir, "store-4"), 0o700); err != nil {
		t.Fatal(err)
	}
	if got, err := Recognize(s, n); err != nil || got.Index != 4 {
		t.Errorf("with a folder of its own it is %s, %v", got.Name(), err)
	}
	if err := os.WriteFile(addressFile(s, n), []byte("2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := Recognize(s, n); err != nil || got.Index != 2 {
		t.Errorf("with its number written it is %s, %v", got.Name(), err)
	}
}

func TestAMachineWhoseAddressHasGoneToAnotherStoreDoesNotStartEmpty(t *testing.T) {
	was := listing(t.TempDir(), site.Store, "a b")
	fillStore(t, was, was.Nodes[0])
	s := listing(was.Dir, site.Store, "moved a")
	old, n := addressFile(s, s.Nodes[1]), s.Nodes[0]
	if got, err := Recognize(s, n); err == nil || !strings.Contains(err.Error(), old) {
		t.Fatalf("it is %s, %v", got.Name(), err)
	}
	if err := os.Rename(old, addressFile(s, n)); err != nil {
		t.Fatal(err)
	}
	if got, err := Recognize(s, n); err != nil || got.Index != 0 {
		t.Errorf("with the file renamed it is %s, %v", got.Name(), err)
	}
}

func TestSeveralStoresWhoseAddressHasGoneToAnotherMachineDoNotStartEmpty(t *testing.T) {
	was := pairs(t.TempDir(), "a b")
	fillStore(t, was, was.Nodes[0])
	fillStore(t, was, was.Nodes[1])
	s := pairs(was.Dir, "moved a")
	for i, n := range s.Nodes[:2] { // the operator renames one file at a time
		got, err := Recognize(s, n)
		if err == nil {
			t.Fatalf("%s starts empty, as %s", n.DataAddr(), got.Name())
		}
		advice := regexp.MustCompile(`rename (\S+) to (\S+)[,.] `).FindStringSubmatch(err.Error())
		if advice == nil || os.Rename(advice[1], advice[2]) != nil {
			t.Fatalf("the refusal is no help: %v", err)
		}
		if got, err := Recognize(s, n); err != nil || got.Index != i {
			t.Errorf("with the file renamed it is %s, %v", got.Name(), err)
		}
	}
}
