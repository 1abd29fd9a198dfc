package main

import (
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// A report prints a line for each job as it ends, the output of each job that fails, and at last a summary.
type report struct {
	out   io.Writer
	began time.Time

	mu         sync.Mutex
	steps      []*tally
	failures   []string
	complaints []string
	costs      costs           // of the jobs that had cores of their own
	ran        map[string]bool // by package and test; false if every step has skipped the test
}

// A tally counts the tests of a step. A script or a build counts as one test.
type tally struct {
	step         string
	counts       map[verdict]int
	began, ended time.Time
	coreTime     time.Duration // for which its jobs had cores to themselves
}

func newReport(out io.Writer) *report {
	return &report{out: out, began: time.Now(), ran: map[string]bool{}, costs: costs{}}
}

// announce prints a line while jobs may be ending.
func (p *report) announce(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.printf(format, args...)
}

// printf needs the lock, or that all jobs have ended.
func (p *report) printf(format string, args ...any) {
	_, _ = fmt.Fprintf(p.out, format, args...) // the exit status does not depend on it
}

// uneventful matches the lines of `go test -v` that say nothing about a failure.
var uneventful = regexp.MustCompile(`(?m)^(=== (RUN|PAUSE|CONT)|\s*--- (PASS|SKIP):) .*\n`)

// complaint matches the first line of what a test itself has logged.
var complaint = regexp.MustCompile(`(?m)^ +\w+_test\.go:\d+: .{1,600}`)

func (p *report) add(r result) {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := p.tallyOf(r.step)
	t.ended, t.coreTime = time.Now(), t.coreTime+r.took*time.Duration(r.held)
	if began := t.ended.Add(-r.took); t.began.IsZero() || began.Before(t.began) {
		t.began = began
	}

	var failures []string
	for _, test := range r.tests {
		v := r.verdicts[test]
		if v == passed || v == skipped {
			t.counts[v]++
		} else {
			failures = append(failures, r.dir+" "+test)
		}
	}
	if r.err != nil && len(failures) == 0 {
		failures = []string{r.name}
	} else if len(r.tests) == 0 {
		t.counts[passed]++
	}
	for _, name := range failures {
		t.counts[failed]++
		p.failures = append(p.failures, r.step+": "+name)
	}
	if len(failures) > 0 { // the summary repeats these lines, since the nodes' output buries them
		lines := complaint.FindAllString(r.output, -1)
		p.complaints = append(p.complaints, lines[max(0, len(lines)-3):]...)
	}
	for test, v := range r.verdicts {
		name := r.dir + " " + test
		p.ran[name] = p.ran[name] || v != skipped
	}

	word, cores := "ok", ""
	if len(failures) > 0 {
		word = "FAIL"
	}
	if r.held > 0 {
		p.costs[r.key()] = cost{r.took, r.busy * float64(r.held)}
		cores = fmt.Sprintf(", %.0f%% of %d cores", 100*r.busy, r.held)
	}
	if r.stolen >= 0.05 {
		cores += fmt.Sprintf(", %.0f%% stolen", 100*r.stolen)
	}
	p.printf("%-4s %4.0f s  %s: %s (%.1f s%s)\n", word, time.Since(p.began).Seconds(), r.step, r.name, r.took.Seconds(), cores)
	if len(failures) > 0 {
		p.printf("%s\n%v\n\n", strings.TrimRight(uneventful.ReplaceAllString(r.output, ""), "\n"), r.err)
	}
}

func (p *report) tallyOf(step string) *tally {
	if i := slices.IndexFunc(p.steps, func(t *tally) bool { return t.step == step }); i >= 0 {
		return p.steps[i]
	}
	t := &tally{step: step, counts: map[verdict]int{}}
	p.steps = append(p.steps, t)
	return t
}

// close prints the summary, and reports whether everything passed.
func (p *report) close() bool {
	p.printf("\n")
	for _, name := range slices.Sorted(maps.Keys(p.ran)) {
		if !p.ran[name] {
			p.printf("skipped in every step: %s\n", name)
		}
	}
	for _, name := range p.failures {
		p.printf("FAIL %s\n", name)
	}
	for _, line := range p.complaints {
		p.printf("%s\n", line)
	}
	p.printf("\n%-16s %7s %7s %7s %8s %8s %13s\n", "step", "passed", "failed", "skipped", "from", "took", "core-minutes")
	var passes int
	for _, t := range p.steps {
		passes += t.counts[passed]
		p.printf("%-16s %7d %7d %7d %6.0f s %6.0f s %13.1f\n", t.step, t.counts[passed], t.counts[failed], t.counts[skipped],
			t.began.Sub(p.began).Seconds(), t.ended.Sub(t.began).Seconds(), t.coreTime.Minutes())
	}
	p.printf("The whole took %v.\n%d passed, %d failed\n", time.Since(p.began).Round(time.Second), passes, len(p.failures))
	return len(p.failures) == 0
}
