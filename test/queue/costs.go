package main

import (
	_ "embed"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// A cost is what a job took in an earlier run. Costs decide only when a job runs and on how many cores, so a table that
// is out of date leaves no test out.
type cost struct {
	took  time.Duration
	cores float64 // the mean number that were busy
}

// costs has each job's cost under its key.
type costs map[string]cost

// recordedCosts is written by `queue -costs`. Each line has a job's seconds, its busy cores and its key.
//
//go:embed costs.tsv
var recordedCosts string

func (j job) key() string { return j.step + ": " + j.name }

func parseCosts(text string) (costs, error) {
	found := costs{}
	for line := range strings.Lines(text) {
		var seconds, cores float64
		if _, err := fmt.Sscan(line, &seconds, &cores); err != nil {
			return nil, fmt.Errorf("the table of costs has the line %q: %w", line, err)
		}
		key := line[strings.LastIndex(line, "\t")+1:]
		found[strings.TrimSpace(key)] = cost{time.Duration(seconds * float64(time.Second)), cores}
	}
	return found, nil
}

func (c costs) String() string {
	var text []byte
	for _, key := range slices.Sorted(maps.Keys(c)) {
		text = fmt.Appendf(text, "%.0f\t%.1f\t%s\n", c[key].took.Seconds(), c[key].cores, key)
	}
	return string(text)
}

// busiest is the largest share of its cores that a site should keep busy. The rest is for its bursts.
const busiest = 0.75

// size gives a site one more core than it asks for, if it kept those too busy or has never been measured.
func (c costs) size(j job) job {
	if known, measured := c[j.key()]; j.site && (!measured || known.cores > busiest*float64(j.cores)) {
		j.cores++
	}
	return j
}

// expected is how long a job will take. One that has never been measured is taken for the longest, and so starts first.
func (c costs) expected(j job) time.Duration {
	if known, measured := c[j.key()]; measured {
		return known.took
	}
	return math.MaxInt64
}
