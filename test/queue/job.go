package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// testTimeout ends a test binary that hangs, with the stacks of its goroutines.
const testTimeout = 30 * time.Minute

// A job is one command.
type job struct {
	step, name   string
	dir          string
	command      []string
	env          []string
	cores        int      // how many it has to itself, or 0 if it shares them all
	yields       bool     // whether it gets only the time for which no other job has a use
	inMemory     bool     // whether its temporary folder is in memory
	site         bool     // whether it starts a site
	wholePackage bool     // whether it runs a package's tests
	tests        []string // each of these must report a verdict
}

// with returns a copy of the job with more arguments.
func (j job) with(args ...string) job {
	j.command = slices.Concat(j.command, args)
	return j
}

// A result is how a job ended.
type result struct {
	job
	began    time.Time
	took     time.Duration
	held     int     // how many cores it had to itself
	busy     float64 // the share of those cores' time that was used
	stolen   float64 // the share that the host of a virtual machine took
	output   string
	verdicts map[string]verdict // by test and subtest
	err      error
}

// A verdict is the word with which `go test -v` ends a test.
type verdict string

const (
	passed  verdict = "PASS"
	failed  verdict = "FAIL"
	skipped verdict = "SKIP"
)

// A verdict need not begin its line, since a test may print something that lacks a newline.
var verdictLine = regexp.MustCompile(`(?m)--- (PASS|FAIL|SKIP): (\S+) \(-?[\d.]+s\)$`)

func verdicts(output string) map[string]verdict {
	found := map[string]verdict{}
	for _, match := range verdictLine.FindAllStringSubmatch(output, -1) {
		found[match[2]] = verdict(match[1])
	}
	return found
}

// checkAllRan is the proof that a job ran its tests. An exit status is none: it is also 0 when a pattern selects nothing.
func (r result) checkAllRan() error {
	missing := slices.DeleteFunc(slices.Clone(r.tests), func(test string) bool { return r.verdicts[test] != "" })
	if len(missing) > 0 {
		return fmt.Errorf("these tests gave no verdict: %s", strings.Join(missing, ", "))
	}
	return nil
}
