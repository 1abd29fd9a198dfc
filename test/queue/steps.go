package main

import (
	"fmt"
	"slices"
	"strings"
)

// A step is one kind of check. It is either a script, or the tests of some packages.
type step struct {
	name string
	// cores is how many cores each of the step's jobs has to itself, at least. If it is 0, the step does not depend
	// on the clock, and its jobs run in the background.
	cores int

	script  []string
	prepare []string // a command that builds, in the first phase, what the script needs

	packages kind
	variant  variant
	// Only the tests whose names match run, and do not match skip, belong to the step. Empty patterns have no effect.
	run, skip string
	flags     []string // for the test binaries
	onDisk    bool     // the step runs the tests that ask for a real disk, and keeps their sites there
}

// steps is the whole of CI, in the order of the queue. The sites that leave the most time idle come first,
// beside the background, and those with limits on time come last, when it has ended. journal/ci-on-idle-time.md has
// the measurements behind the numbers of cores.
var steps = []step{
	{name: "static", script: []string{".ci/static"}},
	{name: "simulation", packages: simulated, skip: "^TestPlantedBugsAreCaught$"},
	{name: "planted", packages: simulated, run: "^TestPlantedBugsAreCaught$", flags: []string{"-plant"}},
	{name: "race-simulation", packages: simulated, variant: race},

	{name: "race-packages", cores: 2, packages: unit, variant: race},
	{name: "packages", cores: 2, packages: unit},

	{name: "same-bits", cores: 4, script: []string{".ci/same-bits"}, prepare: []string{".ci/same-bits", "--build"}},
	{name: "system", cores: 2, packages: system, skip: "^TestTheCrew", flags: []string{"-crew"}},
	{name: "disk", cores: 2, packages: system, onDisk: true},
	{name: "race-system", cores: 3, packages: system, variant: race},
	{name: "checker", cores: 3, packages: checker},
	{name: "crew", cores: 3, packages: system, run: "^TestTheCrew", flags: []string{"-crew"}},
}

// chooseSteps returns the named steps, or all steps if there are no names.
func chooseSteps(names []string) ([]step, error) {
	var all []string
	for _, s := range steps {
		all = append(all, s.name)
	}
	for _, name := range names {
		if !slices.Contains(all, name) {
			return nil, fmt.Errorf("there is no step %q; the steps are %s", name, strings.Join(all, ", "))
		}
	}
	return slices.DeleteFunc(slices.Clone(steps), func(s step) bool { return len(names) > 0 && !slices.Contains(names, s.name) }), nil
}

// A kind says how a package's tests are run.
type kind int

const (
	unit      kind = iota + 1 // the whole package is one job
	simulated                 // each test is a job, and none reads the real clock
	system                    // each site is a job
	checker                   // the same, with larger sites
)

// kindOf classifies the package in a folder. A new package is a unit, and so gets cores of its own.
func kindOf(dir string) kind {
	switch {
	case strings.HasPrefix(dir+"/", "internal/harness/sim/"):
		return simulated
	case dir == "test/system":
		return system
	case dir == "checker":
		return checker
	}
	return unit
}

func (k kind) startsSites() bool { return k == system || k == checker }

// clockFree lists the costly packages, and single tests, that pass the time in as an argument, or need none. They run in the
// background, where a test can stand still for seconds.
var clockFree = []string{
	"checker/judge",
	"internal/control/ledger",
	"internal/dispatch",
	"internal/dispatch/host",
	"internal/emulator/collision",
	"internal/format/packed",
	"internal/harness/production TestControlKeepsNextToNothingOfPastFills",
	"internal/harness/sitemodel",
	"internal/mirror",
	"internal/monitor/changes",
	"internal/monitor/linerates",
	"internal/monitor/logbook",
	"internal/monitor/stuck",
	"internal/monitor/web TestMetricsFollowPrometheusConventions",
	"internal/selection/reco",
	"internal/store/segfiles",
	"internal/storeclient/placement",
}

// A variant is a way to build and run test binaries. The zero value is that of a plain `go test`.
type variant struct{ buildFlags, testFlags string }

var race = variant{buildFlags: "-race", testFlags: "-test.short"}
