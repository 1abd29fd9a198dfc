package node

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/pprof/profile"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
)

func TestMetricsAndProfilesOutliveEachBoot(t *testing.T) {
	s := sitefile.Local(scenario.Default(), t.TempDir())
	n := s.Nodes[0]
	if _, err := Start(s.Site, n); err == nil {
		t.Fatal("started without credentials")
	}
	if err := credentials.Create(s.Credentials); err != nil {
		t.Fatal(err)
	}
	profiles := t.TempDir()
	t.Setenv("KESTREL_PROFILE", profiles)
	for _, events := range []int64{3, 4} {
		e, err := Start(s.Site, n)
		if err != nil {
			t.Fatal(err)
		}
		e.Metrics.Counter("events_in").Add(events)
		if err := e.Close(); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(filepath.Join(s.NodeDir(n), "metrics-1.json"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if got, err := ReadMetrics(s.NodeDir(n)); err != nil || got.Counters["events_in"] != 7 {
		t.Errorf("got %+v, %v", got, err)
	}
	if files, _ := os.ReadDir(profiles); len(files) != 2 {
		t.Errorf("profiles: %v", files)
	}
}

func TestTooFewDescriptorsForTheSiteAreRefused(t *testing.T) {
	s := &site.Site{Nodes: []site.Node{{Role: site.Readout}}}
	for i := range 2000 {
		s.Nodes = append(s.Nodes, site.Node{Role: site.Farm, Index: i})
	}
	if checkDescriptors(s, []site.Node{s.Nodes[0]}, 4096) == nil {
		t.Error("a readout with two connections from each of 2,000 builders starts with 4,096 descriptors")
	}
	if checkDescriptors(s, []site.Node{s.Nodes[1]}, 4096) == nil {
		t.Error("a farm node, which may come to host the dispatcher for 2,000 builders, starts with 4,096 descriptors")
	}
	leader := site.Node{Role: site.Control}
	if checkDescriptors(s, []site.Node{leader}, 4096) == nil {
		t.Error("control starts with too few descriptors for each node's connection and the one that replaces it")
	}
	if err := checkDescriptors(s, []site.Node{leader}, 8192); err != nil {
		t.Error(err)
	}
}

func TestARunningNodeGivesAProfile(t *testing.T) {
	s := sitefile.Local(scenario.Default(), t.TempDir())
	if err := credentials.Create(s.Credentials); err != nil {
		t.Fatal(err)
	}
	e, err := Start(s.Site, s.Nodes[0])
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		taken, err := Profile(t.Context(), s.Site, e.Node, time.Millisecond)
		if _, unreadable := profile.ParseData(taken); err != nil || unreadable != nil {
			t.Errorf("got %d bytes, %v and %v", len(taken), err, unreadable)
		}
	}
	if err := e.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := Profile(t.Context(), s.Site, e.Node, time.Millisecond); err == nil {
		t.Error("a node that has stopped gave a profile")
	}
}

func TestRestartsLeaveNoTrailOfSnapshots(t *testing.T) {
	s := sitefile.Local(scenario.Default(), t.TempDir())
	n := s.Of(site.Farm)[0]
	if err := credentials.Create(s.Credentials); err != nil {
		t.Fatal(err)
	}
	const lives = 10
	for range lives {
		e, err := Start(s.Site, n)
		if err != nil {
			t.Fatal(err)
		}
		e.Metrics.Counter("events_in").Add(1)
		if err := e.Close(); err != nil {
			t.Fatal(err)
		}
	}
	files, _ := filepath.Glob(filepath.Join(s.NodeDir(n), "metrics-*"))
	if got, err := ReadMetrics(s.NodeDir(n)); err != nil || got.Counters["events_in"] != lives || len(files) > 4 {
		t.Errorf("the files %v give %+v and %v", files, got.Counters, err)
	}
}
