// Package telemetry counts what a node does, cheaply enough for hot paths, and
// takes snapshots small enough for a thousand nodes to send every second.
//
// Look an instrument up once and keep it: recording takes no lock and allocates
// nothing. A nil Set and its nil instruments record nothing.
package telemetry

import (
	"math"
	"sync"
	"sync/atomic"
)

// Set is one process's instruments, by name. The zero value is ready to use.
type Set struct {
	counters, gauges, histograms sync.Map
	tallies                      tallies
}

// NewSet returns an empty set.
func NewSet() *Set { return &Set{} }

// Counter returns the counter of that name, making it if need be.
func (s *Set) Counter(name string) *Counter {
	if s == nil {
		return nil
	}
	return instrument[Counter](&s.counters, name)
}

// DropCounter removes a counter from the set.
func (s *Set) DropCounter(name string) {
	if s != nil {
		s.counters.Delete(name)
	}
}

// Gauge returns the gauge of that name, making it if need be.
func (s *Set) Gauge(name string) *Gauge {
	if s == nil {
		return nil
	}
	return instrument[Gauge](&s.gauges, name)
}

// Histogram returns the histogram of that name, making it if need be.
func (s *Set) Histogram(name string) *Histogram {
	if s == nil {
		return nil
	}
	return instrument[Histogram](&s.histograms, name)
}

func instrument[T any](m *sync.Map, name string) *T {
	found, ok := m.Load(name)
	if !ok {
		found, _ = m.LoadOrStore(name, new(T))
	}
	return found.(*T)
}

// Counter is a total since the process started.
type Counter struct{ n atomic.Int64 }

// Add adds n.
func (c *Counter) Add(n int64) {
	if c != nil {
		c.n.Add(n)
	}
}

// Value returns the total.
func (c *Counter) Value() int64 {
	if c == nil {
		return 0
	}
	return c.n.Load()
}

// Gauge is a level, such as a buffer's fill. It ignores NaN and infinities, which
// JSON could not carry.
type Gauge struct{ bits atomic.Uint64 }

// Set sets the level.
func (g *Gauge) Set(v float64) {
	if g != nil && finite(v) {
		g.bits.Store(math.Float64bits(v))
	}
}

// Raise sets the level to v if that is higher, to keep a peak.
func (g *Gauge) Raise(v float64) {
	for g != nil && finite(v) {
		old := g.bits.Load()
		if v <= math.Float64frombits(old) || g.bits.CompareAndSwap(old, math.Float64bits(v)) {
			return
		}
	}
}

// Value returns the level.
func (g *Gauge) Value() float64 {
	if g == nil {
		return 0
	}
	return math.Float64frombits(g.bits.Load())
}

func finite(v float64) bool { return !math.IsNaN(v) && !math.IsInf(v, 0) }
