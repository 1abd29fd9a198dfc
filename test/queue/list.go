package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The queue and the tests that start sites know each other only through two environment variables.
const (
	// If listVariable is set, a test skips itself where it would start a site, and says so.
	// That is how the queue finds the subtests, which `go test -list` does not show.
	listVariable = "KESTREL_TEST_LIST"
	// programsVariable names a folder in which tests keep the programs that they build, so that each is built once.
	programsVariable = "KESTREL_TEST_PROGRAMS"
)

// sharesOfAPackage is into how many jobs a package of the background is divided, since its tests run one after another.
const sharesOfAPackage = 8

// suppressionsFile is where a package may name races inside its libraries, which the race detector then passes over.
const suppressionsFile = "testdata/race-suppressions.txt"

func exists(file string) bool {
	_, err := os.Stat(file)
	return err == nil
}

var listedTest = regexp.MustCompile(`(?m)^(?:Test|Fuzz|Example)\S*$`)

// list asks a test binary which tests it has, and returns the jobs that run those of the step.
func (s *session) list(ctx context.Context, st step, p pkg, binary string) (jobs []job) {
	whole := job{step: st.name, name: p.dir, dir: p.dir, cores: st.cores, inMemory: st.packages.startsSites() && !st.onDisk}
	whole.command = slices.Concat([]string{binary, "-test.v", "-test.paniconexit0"}, strings.Fields(st.variant.testFlags), st.flags)
	if file, err := filepath.Abs(filepath.Join(p.dir, suppressionsFile)); err == nil && exists(file) {
		whole.env = []string{`GORACE=suppressions="` + file + `"`}
	}
	ask := func(j job) result {
		j.name, j.cores = "listing the tests of "+p.dir, 0
		r := s.execute(ctx, j, nil)
		if r.err != nil {
			s.report.add(r)
		}
		return r
	}

	tests := slices.DeleteFunc(listedTest.FindAllString(ask(whole.with("-test.list=.")).output, -1), func(test string) bool {
		return !regexp.MustCompile(st.run).MatchString(test) || st.skip != "" && regexp.MustCompile(st.skip).MatchString(test)
	})
	if len(tests) == 0 {
		return nil
	}
	whole = whole.with("-test.timeout=" + testTimeout.String())
	some := func(tests []string) job {
		j := whole.with("-test.run=^(" + strings.Join(tests, "|") + ")$")
		j.tests = tests
		return j
	}
	only := func(test string) job {
		j := whole.with("-test.run=" + exactly(test))
		j.name, j.tests = p.dir+" "+test, []string{test}
		return j
	}
	switch st.packages {
	case unit:
		var timed, untimed []string
		for _, test := range tests {
			if slices.Contains(clockFree, p.dir) || slices.Contains(clockFree, p.dir+" "+test) {
				untimed = append(untimed, test)
			} else {
				timed = append(timed, test)
			}
		}
		if len(timed) > 0 {
			j := some(timed)
			j.wholePackage = true
			jobs = append(jobs, j)
		}
		for share := range slices.Chunk(untimed, len(untimed)/sharesOfAPackage+1) {
			j := some(share)
			j.name, j.cores = p.dir+" from "+share[0], 0
			jobs = append(jobs, j)
		}
		return jobs
	case simulated: // some of its tests take minutes on one goroutine, so they must not wait for each other
		for _, test := range tests {
			jobs = append(jobs, only(test))
		}
		return jobs
	}

	all := some(tests)
	all.env = []string{listVariable + "=1"}
	for _, part := range divide(tests, ask(all).output) {
		if st.onDisk && !part.onDisk {
			continue
		}
		j := only(part.test).with("-test.parallel=1")
		j.cores, j.site = max(st.cores, part.cores), true
		// A local site has as many workers as the machine has cores. It stays that large on its share of them.
		// The race detector's second of sleep at exit would hold the cores after all the site's processes have ended.
		j.env = []string{fmt.Sprint("GOMAXPROCS=", len(s.cores)), "GORACE=atexit_sleep_ms=0"}
		jobs = append(jobs, j)
	}
	return jobs
}
