package sitefile

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
)

const large = `dir: /var/lib/kestrel
readout:
  - ro[000-479].example
farm:
  - hosts: farm[0-239].example
    nodes: 2
    workers: 8
store:
  - store[0-29].example
  - {hosts: "10.0.0.[7,9]", rack: 5, port: 9000}
control:
  - store[0-2].example
scenario:
  rate: 200000
`

func parse(t *testing.T, text string) *File {
	t.Helper()
	s, err := Parse("/etc/kestrel/site.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestLargeSite(t *testing.T) {
	s := parse(t, large)
	for _, want := range []site.Node{
		{Role: site.Readout, Index: 7, Host: "ro007.example", Port: 12000, Rack: 1, FirstBoard: 7, Boards: 1},
		{Role: site.Farm, Index: 3, Host: "farm1.example", Port: 14004, Rack: 1, Workers: 8},
		{Role: site.Store, Index: 31, Host: "10.0.0.9", Port: 9000, Rack: 5},
		{Role: site.Control, Index: 2, Host: "store2.example", Port: 11300, Rack: 2},
	} {
		if got, _ := s.Find(want.Name()); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	want := scenario.Cluster{Readout: 480, Farm: 480, Store: 32, Control: 3, Racks: 6}
	if s.Scenario.Cluster != want || s.Scenario.Rate != 200000 || s.Credentials != "/etc/kestrel/credentials" {
		t.Errorf("cluster %+v, rate %v, credentials %s", s.Scenario.Cluster, s.Scenario.Rate, s.Credentials)
	}
	if n := len(s.OnHost("store1.example")); n != 2 {
		t.Errorf("%d nodes on a host with a store and a control member", n)
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"workers: 8", "wokers: 8", "line 7: farm[0].wokers: unknown key"},
		{"dir:", "folder:", "line 1"},
		{"scenario:", "---\nscenario:", "line 13: a second document"},
		{"    nodes: 2", "\tnodes: 2", "line 6 is indented with a tab"},
		{"nodes: 2", "nodes:\u00a02", "line 6 has a no-break space"},
		{"nodes: 2", "boards: 2", "line 5: farm[0]: only readouts"},
		{"dir:", "boards: 5000\ndir:", "line 1: boards: 5000 is not between"},
		{"ro[000-479].example", "{hosts: a, boards: 2}\n  - b", "readout-1 lacks `boards`"},
		{"dir:", "event_bytes: 16000\ndir:", "the synthetic detector does not fit"},
		{"nodes: 2", "nodes: two", "line 6"},
		{"nodes: 2", "nodes: 0", "line 5: farm[0]: nodes must be"},
		{"[000-479]", "[479-0]", "line 3: readout[0]: host pattern"},
		{"[000-479]", "[0-480]", "line 3: readout[0]: 481 readouts"},
		{"[000-479]", "[0-2000000000]", "line 3: readout[0]: host pattern"},
		{"ro[000-479].example", "0.0.0.0", "line 3: readout[0]: host 0.0.0.0 is every address"},
		{"ro[000-479].example", "ro.example:9000", `line 3: readout[0]: "ro.example:9000" is not a host`},
		{"farm[0-239].example", "localhost", "line 5: farm[0]: farm-0 on localhost"},
		{"store[0-2].", "store[0-1].", "line 12: control[0]: control needs 1, 3 or 5"},
		{`"10.0.0.[7,9]", rack: 5, port: 9000`, "store0.example, port: 11402", "line 10: store[1]: store-30 and store-0 overlap"},
		{`"10.0.0.[7,9]"`, "store0.example", "line 10: store[1]: store0.example cannot be in rack 5"},
		{"port: 9000", "port: 65535", "line 10: store[1]: port 65535"},
		{"store[0-29].example", "{hosts: s.example, nodes: 6, rack: 5}", "line 9: store[0]: stores must be in at least two racks"},
		{"rate: 200000", "rat: 200000", "line 14"},
		{"\n  rate: 200000", " absent.yaml", "line 13"},
		{"  - ro[000-479].example", "", "no readout nodes"},
	} {
		_, err := Parse("site.yaml", []byte(strings.Replace(large, c.from, c.to, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %q", c.to, err, c.want)
		}
	}
}

func TestLocalSiteCanBeSavedAndMoved(t *testing.T) {
	sc := scenario.Default()
	sc.Cluster.Farm = 600
	before, after := filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")
	s := Local(sc, before)
	for _, n := range s.Nodes {
		if !n.Loopback() || len(s.OnHost(n.Host)) != 1 || n.Port >= 16384 {
			t.Fatalf("%+v has no loopback address of its own, or a high port", n)
		}
	}
	if err := s.Save(filepath.Join(before, site.FileName)); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(before, after); err != nil {
		t.Fatal(err)
	}
	got, err := Load(filepath.Join(after, site.FileName))
	if err != nil {
		t.Fatal(err)
	}
	s.Dir, s.Credentials, s.Path = after, filepath.Join(after, "credentials"), filepath.Join(after, site.FileName)
	if !reflect.DeepEqual(got, s) {
		t.Errorf("the site changed: dir %s, scenario %+v", got.Dir, got.Scenario)
	}
}

func TestBoardsAreCoveredAndBalanced(t *testing.T) {
	sizes := scenario.Default().BoardBytes()
	sum := func(sizes []float64) (total float64) {
		for _, b := range sizes {
			total += b
		}
		return total
	}
	for count := 1; count <= len(sizes); count++ {
		readouts := make([]site.Node, count)
		AssignBoards(readouts, sizes)
		next := 0
		for _, n := range readouts {
			if n.FirstBoard != next || n.Boards < 1 {
				t.Fatalf("%d readouts: %+v follows board %d", count, n, next)
			}
			next += n.Boards
			if load := sum(sizes[n.FirstBoard:next]); load > sum(sizes)/float64(count)+slices.Max(sizes) {
				t.Fatalf("%d readouts: one carries %v bytes", count, load)
			}
		}
		if next != len(sizes) {
			t.Fatalf("%d readouts cover %d boards", count, next)
		}
	}
}

// The sizes here are ones that the synthetic detector cannot make.
func TestASiteStatesItsOwnDetector(t *testing.T) {
	s := parse(t, `
board_program: [bin/driver, --fast]
rate: 3e6
readout_buffer: 500ms
buffer_bytes: 1 TiB
readout:
  - {hosts: "ro[0-1]", boards: 010, fragment_bytes: 40}
  - {hosts: calo, boards: 1, fragment_bytes: 60000}
farm: [farm]
store: [{hosts: a, rack: 010}, b]
control: [a]
`)
	want := site.Config{
		FragmentBytes: append(slices.Repeat([]float64{40}, 20), 60000), Rate: 3e6, PeakRate: 3e6, ReadoutBuffer: 500 * time.Millisecond,
		Block: time.Second, BufferBytes: 1 << 40, SpillBytes: 8 << 30, BoardProgram: []string{"/etc/kestrel/bin/driver", "--fast"},
		Keeping: site.Keeping{ArchiveCopies: 3, ProtectedReserve: 2 * time.Hour, ScrubPeriod: 720 * time.Hour},
	}
	if calo := s.Nodes[2]; !reflect.DeepEqual(s.Config, want) || calo.FirstBoard != 20 || s.EventBytes() != 60800 || s.Of(site.Store)[0].Rack != 10 {
		t.Errorf("got %+v and %+v", s.Config, s.Nodes)
	}
	path := filepath.Join(t.TempDir(), site.FileName)
	if err := s.Save(path); err != nil {
		t.Fatal(err)
	}
	if again, err := Load(path); err != nil || !reflect.DeepEqual(again.Config, want) || !slices.Equal(again.Nodes, s.Nodes) {
		t.Errorf("saved and loaded, it is %+v: %v", again, err)
	}
	if none := parse(t, "board_program: none\n"+large); none.Synthetic() || len(none.BoardProgram) != 0 {
		t.Errorf("none is %q", none.BoardProgram)
	}
}

func TestAnEndlessFileIsRefused(t *testing.T) {
	if _, err := Load("/dev/zero"); err == nil || !strings.Contains(err.Error(), "longer than the limit of 4 MiB") {
		t.Errorf("got %v", err)
	}
}

func TestJoin(t *testing.T) {
	s := parse(t, large)
	if n, err := s.Join(site.Node{Role: site.Farm, Index: 900, Host: "farm0.example"}); err != nil || n.Port != 14008 {
		t.Errorf("got %+v, %v", n, err)
	}
	for _, n := range []site.Node{
		{Role: site.Farm, Index: 3, Host: "new.example"},
		{Role: site.Control, Index: 3, Host: "new.example"},
		{Role: site.Store, Index: 40, Host: "store0.example", Rack: 1},
		{Role: site.Store, Index: 40, Host: "0.0.0.0"},
		{Role: site.Store, Index: 40},
	} {
		if _, err := s.Join(n); err == nil {
			t.Errorf("%+v was let in", n)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(large)
	f.Add("{readout: [localhost], farm: [localhost], store: [{hosts: localhost, nodes: 2}], control: ['::1']}")
	f.Fuzz(func(t *testing.T, text string) {
		if _, value, _ := strings.Cut(text, "scenario"); strings.Contains(value, "/") {
			t.Skip("could name any file")
		}
		s, err := Parse(filepath.Join(t.TempDir(), site.FileName), []byte(text))
		if err != nil {
			return
		}
		addrs := map[string]bool{}
		for _, n := range s.Nodes {
			addrs[n.DataAddr()], addrs[n.WebAddr()] = true, true
		}
		if len(addrs) != 2*len(s.Nodes) {
			t.Error("two nodes share a port")
		}
	})
}

func TestWarnings(t *testing.T) {
	if got := parse(t, string(Example)).Warnings(); got != nil {
		t.Errorf("the example draws warnings: %q", got)
	}
	got := parse(t, strings.Replace(string(Example), "racks: 3", "racks: 2", 1)).Warnings()
	if len(got) != 2 || !strings.Contains(got[1], "rack 0 has 2 of the 3") {
		t.Errorf("with two racks: %q", got)
	}
}

func TestASavedSiteKeepsTheCablingOfItsScenario(t *testing.T) {
	s := parse(t, `
board_program: none
scenario: {detector: {boards: 48, event_bytes: 24000, hot_boards: {fraction: 0.03, factor: 30}}}
readout: ["ro[0-3]"]
farm: [farm]
store: [a, b]
control: [a]
`)
	path := filepath.Join(t.TempDir(), site.FileName)
	if err := s.Save(path); err != nil {
		t.Fatal(err)
	}
	if again, err := Load(path); err != nil || !slices.Equal(again.ScenarioCabling, s.ScenarioCabling) {
		t.Errorf("%v became %+v: %v", s.ScenarioCabling, again.ScenarioCabling, err)
	}
}

func TestSavingAnUnchangedSiteNeedsNoRoom(t *testing.T) {
	s, path := parse(t, large), filepath.Join(t.TempDir(), site.FileName)
	var saved [2]os.FileInfo
	for i := range saved {
		err := s.Save(path)
		if err == nil {
			saved[i], err = os.Stat(path)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if !os.SameFile(saved[0], saved[1]) {
		t.Error("it was written again")
	}
}
