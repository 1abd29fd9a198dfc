package planner

import (
	"fmt"
	"os"
"sync"
"slices"
	"strings"
	"time"
)

var xs = os.Getenv("K")

func X(k string) bool { return xs != "" && strings.Contains(","+xs+",", ","+k+",") }

var xat time.Duration

func (pl *Planner) xtrace(now time.Duration) {
	if !X("trace") || pl.rate == 0 || now-xat < 120*time.Millisecond {
		return
	}
	xat = now
	c, f, b := &pl.capacity, &pl.flow, pl.backlog(now)
	s := ""
	for _, l := range c.limits {
		s += fmt.Sprintf("%.1s%d:%.2f ", l.kind, l.machine, 1/c.seconds(l, wholeEvent.times(pl.rate)))
	}
	s += "| "
	for i, m := range c.machines.all {
		if m.lagging > 380*time.Millisecond || m.last > 0 {
			s += fmt.Sprintf("%d(%d s%.2f%s%s) ", i, m.lagging.Milliseconds(), m.sending/pl.rate, map[bool]string{true: " H"}[m.holdsUp], map[bool]string{true: " L"}[m.last > 0])
		}
	}
	fmt.Printf("%5.2f del %.2f fly %.2f q %.2f reach %.2f typ %d calm %d at %d pr %d %s\n", now.Seconds(), c.eventsPerS()/pl.rate, pl.inFlight.events/pl.rate, b.queued/pl.rate, b.reach/pl.rate,
		f.typical.Milliseconds(), f.calm.Milliseconds(), pl.ladder.at, len(pl.ladder.probes), s)
}

func (pl *Planner) beyondRelief() bool {
	c := &pl.capacity
	if pl.Losing(pl.ticked) { return false }
	for _, l := range c.limits {
		if l.kind == "readout" && c.machines.all[l.machine].firstStep() > 0.5 && l.perS < pl.rate && l.unmet < 0.5 { return true }
	}
	return false
}

func (pl *Planner) dropStale() {
	c := &pl.capacity
	c.limits = slices.DeleteFunc(c.limits, func(l limit) bool {
		m := &c.machines.all[l.machine]
		hidden := m.last > 0 || pl.step().early && m.firstStep() < 0.5
		return l.kind == "readout" && !hidden && l.unmet > 0.25 && m.lagging < pl.timing.Patience && m.waited < c.machines.waited/4
	})
}

var xf sync.Map

func XF(k string) float64 {
	if v, ok := xf.Load(k); ok { return v.(float64) }
	var v float64
	for _, p := range strings.Split(xs, ",") { fmt.Sscanf(p, k+"=%g", &v) }
	xf.Store(k, v)
	return v
}

func (pl *Planner) xpace(now time.Duration, s *Slice) {
	p := XF("pace")
	if p == 0 || pl.rate == 0 { return }
	var sec float64
	for _, l := range pl.capacity.limits {
		if l.kind == "readout" { sec = max(sec, pl.capacity.seconds(l, s.each.times(float64(s.Events)))) }
	}
	sec = min(sec/p, float64(s.Events)/pl.rate/XF("minp"))
	pl.xnext = max(pl.xnext, now-tickEvery) + time.Duration(sec*1e9)
}
