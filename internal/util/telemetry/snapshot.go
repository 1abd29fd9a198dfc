package telemetry

import (
	"iter"
	"maps"
	"strings"
	"sync"
)

// Snapshot is the state of a Set, or of several merged. A name that is absent
// reads as zero.
type Snapshot struct {
	Counters   map[string]int64        `json:"counters,omitempty"`
	Gauges     map[string]float64      `json:"gauges,omitempty"`
	Histograms map[string]Distribution `json:"histograms,omitempty"`
	Tallies    map[string]Tally        `json:"tallies,omitempty"` // only in a Report, and not merged
}

// Snapshot copies every instrument. It does not stop those who record.
func (s *Set) Snapshot() Snapshot {
	if s == nil {
		return Snapshot{}
	}
	return Snapshot{
		Counters:   withoutIdleLabels(read(&s.counters, (*Counter).Value)),
		Gauges:     withoutIdleLabels(read(&s.gauges, (*Gauge).Value)),
		Histograms: read(&s.histograms, (*Histogram).Distribution),
	}
}

// withoutIdleLabels drops the labelled values that are zero, so that a family of hundreds adds nothing to a snapshot
// while all is well.
func withoutIdleLabels[V int64 | float64](values map[string]V) map[string]V {
	maps.DeleteFunc(values, func(name string, value V) bool { return value == 0 && strings.Contains(name, "/") })
	return values
}

func read[I, V any](instruments *sync.Map, value func(*I) V) map[string]V {
	values := map[string]V{}
	for name, instrument := range instruments.Range {
		values[name.(string)] = value(instrument.(*I))
	}
	return values
}

// Merge adds another process's snapshot to s. Counters and histograms add up; a
// gauge keeps its highest level, since the worst node is the one that matters.
func (s *Snapshot) Merge(other Snapshot) {
	merge(&s.Counters, other.Counters, func(a, b int64) int64 { return a + b })
	merge(&s.Gauges, other.Gauges, func(a, b float64) float64 { return max(a, b) })
	merge(&s.Histograms, other.Histograms, Distribution.Plus)
}

func merge[V any](into *map[string]V, from map[string]V, combine func(V, V) V) {
	if *into == nil {
		*into = make(map[string]V, len(from))
	}
	for name, value := range from {
		if have, ok := (*into)[name]; ok {
			value = combine(have, value)
		}
		(*into)[name] = value
	}
}

// Labelled names one of a family of instruments, such as the count for one board.
// A label may be any text.
func Labelled(family, label string) string { return family + "/" + label }

// Family yields the labels and values of a family's counters or gauges, in no order.
func Family[V any](values map[string]V, family string) iter.Seq2[string, V] {
	prefix := Labelled(family, "")
	return func(yield func(string, V) bool) {
		for name, value := range values {
			if label, ok := strings.CutPrefix(name, prefix); ok && !yield(label, value) {
				return
			}
		}
	}
}
