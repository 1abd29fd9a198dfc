package cli

import (
	"bytes"
	"os"
	"reflect"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestMain(m *testing.M) {
	judge.ChildMain()
	os.Exit(m.Run())
}

// The files in testdata/v1 were left by a fill, and are never written again.

func TestGoldenClusterFolderOpens(t *testing.T) {
	s, err := sitefile.Load("testdata/v1/site.yaml")
	if err != nil {
		t.Fatal(err)
	}
	// Stored events name their boards, and the ledger its nodes, by these numbers.
	readout, store := s.Of(site.Readout)[1], s.Of(site.Store)[2]
	if len(s.Nodes) != 10 || readout.FirstBoard+readout.Boards != 24 || store.Name() != "store-2" || store.Rack != 2 {
		t.Errorf("the nodes are %+v", s.Nodes)
	}
	run, err := scenario.Load("testdata/v1/run-1.yaml")
	if err != nil || run.Rate != 2000 || !reflect.DeepEqual(run.Detector, s.Scenario.Detector) {
		t.Errorf("the run's scenario is %+v: %v", run, err)
	}
}

// This covers the hits' format, and version 1 of the reference menu's algorithms.
func TestGoldenEventsReplayAsTheyWereJudged(t *testing.T) {
	var out bytes.Buffer
	root := newRootCommand()
	root.SetOut(&out)
	root.SetArgs([]string{"replay", "testdata/v1/events.raw", "--workers", "1"})
	if err := root.ExecuteContext(t.Context()); err != nil || !strings.Contains(out.String(), "7 identical, 0 different") {
		t.Errorf("%v: %s", err, &out)
	}
}
