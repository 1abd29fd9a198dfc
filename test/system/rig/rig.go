// Package rig starts real Kestrel processes for the system tests, which use the program as a user does.
//
// A test begins with a [Scratch], a working folder in which it runs commands:
//
//	func TestAFillPasses(t *testing.T) {
//		t.Parallel()
//		s := rig.New(t)
//		s.Write("s.yaml", rig.Small+"beam: [{for: 3s}]")
//		s.Run("fill s.yaml", 0)
//	}
//
// There are three more ways to get a site. [Scratch.UpWith] runs `kestrel up`, for a test that gives an operator's
// commands. [StartMachines] starts each node by itself and begins a run, for a test that kills nodes or changes their
// disks. [Scratch.StartByHand] also starts each node by itself, but leaves the site's keys and the run to the test.
package rig

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"

	"valmont.example/kestrel/cli"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site/scenario"
)

// CoresPerSite is how many cores `go test` allows for each test. Most start a site of a dozen processes, which runs by
// the clock.
const CoresPerSite = 4

// Main is the TestMain of a package of system tests. In the processes that the tests start, the test binary stands in
// for the program, so the race detector sees the nodes too, and they have the algorithms that the tests register.
func Main(m *testing.M) {
	judge.ChildMain() // a process of a release does not inherit the variable
	if os.Getenv(scratchVariable) != "" {
		cli.Main()
	}
	// This is only the default, since the command line is parsed later.
	if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/CoresPerSite))); err != nil {
		panic(err)
	}
	m.Run()
}

// Small is a scenario without a beam. A loaded 2-core machine can run its detector and cluster under the race detector.
// It sets no real limit on residence, since speed is not what its tests check.
const Small = `
rate: 200
detector: {boards: 24, event_bytes: 8000}
busy: {fraction: 0}
menu: {stage1_pass: 0.1, saved: 0.03}
readout_buffer: 2m
block: 500ms
cluster: {readout: 2, farm: 2, store: 3, control: 1}
expect: {max_residence: 2m, spill: allowed}
`

// SmallScenario returns [Small], parsed.
func SmallScenario(t *testing.T) scenario.Scenario {
	sc, err := scenario.Parse("small", []byte(Small))
	if err != nil {
		t.Fatal(err)
	}
	return sc
}
