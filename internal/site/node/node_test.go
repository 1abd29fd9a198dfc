package node

import (
	"os"
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/proto/credentials"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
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
	if checkDescriptors(s, s.Nodes[0], 4096) == nil {
		t.Error("a readout with two connections from each of 2,000 builders starts with 4,096 descriptors")
	}
	if err := checkDescriptors(s, s.Nodes[1], 1024); err != nil {
		t.Error(err)
	}
}
