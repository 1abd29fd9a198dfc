package sitemodel

import (
	"math"
	"slices"
	"time"
)

// Fault is something that happens at a beam time.
type Fault struct {
	At time.Duration
	Do Action
}

// faultJitter is how much later a fault may come, so that seeds hit different moments of the nodes' cycles.
const faultJitter = 100 * time.Millisecond

// Action breaks a site. One that lasts for a time is undone afterwards, and ForGood is such a time.
type Action func(*world)

// ForGood is longer than any fill.
const ForGood = time.Hour

// Every repeats an action.
func Every(period time.Duration, do Action) Action {
	return func(w *world) {
		do(w)
		w.after(period+w.upTo(faultJitter), func() { Every(period, do)(w) })
	}
}

// AtRandom repeats an action, with gaps of the given mean.
func AtRandom(gap time.Duration, do Action) Action {
	return func(w *world) {
		w.after(scaled(gap, w.random.ExpFloat64()), func() {
			do(w)
			AtRandom(gap, do)(w)
		})
	}
}

// Target chooses farm nodes.
type Target func(*world) []*farmNode

// Dispatcher is the farm node that leads, if one does.
func Dispatcher(w *world) []*farmNode {
	return slices.DeleteFunc(slices.Clone(w.farm), func(f *farmNode) bool { return !f.running() || !f.host.leading })
}

// Builders is some farm nodes that are no hosts. Those that have work come first.
func Builders(count int) Target {
	return func(w *world) []*farmNode {
		hosts := w.control.ledger.Orders().Hosts
		farm := slices.DeleteFunc(slices.Clone(w.farm), func(f *farmNode) bool { return !f.running() || slices.Contains(hosts, f.node) })
		slices.SortStableFunc(farm, func(a, b *farmNode) int { return min(len(b.attempts), 1) - min(len(a.attempts), 1) })
		return farm[:count]
	}
}

// strike does something to each node of a target. It is a mistake in the case if there is none.
func strike(target Target, verb string, lasts time.Duration, do func(*farmNode)) Action {
	return func(w *world) {
		farm := target(w)
		if len(farm) == 0 {
			panic("no node to " + verb)
		}
		w.note("%s %d farm nodes, from %s, for %v", verb, len(farm), farm[0].node.Name(), lasts)
		for _, f := range farm {
			do(f)
		}
	}
}

// Kill ends farm nodes' processes, and later starts them again.
func Kill(target Target, lasts time.Duration) Action {
	return strike(target, "kill", lasts, func(f *farmNode) {
		f.kill()
		f.world.after(lasts, func() { f.startFarmNode(f.node.Index) })
	})
}

// Pause stops farm nodes' processes. Their connections stay open.
func Pause(target Target, lasts time.Duration) Action {
	return strike(target, "pause", lasts, func(f *farmNode) { f.pause(lasts) })
}

// Slow makes farm nodes take so many times as long for their work. They still speak on time.
func Slow(target Target, times float64, lasts time.Duration) Action {
	return strike(target, "slow", lasts, func(f *farmNode) {
		f.slowness *= times
		f.world.after(lasts, func() { f.slowness /= times })
		f.wire.scale(1/times, lasts)
	})
}

// PauseReadout stops the process of a readout.
func PauseReadout(readout int, lasts time.Duration) Action {
	return func(w *world) {
		p := w.readouts[readout]
		w.note("pause %s for %v", p.node.Name(), lasts)
		p.pause(lasts)
	}
}

// ScalePorts multiplies the speed of the first readouts' ports.
func ScalePorts(count int, by float64, lasts time.Duration) Action {
	return func(w *world) {
		w.note("%d readouts' ports have %v of their speed for %v", count, by, lasts)
		for _, p := range w.ports[:count] {
			p.wire.scale(by, lasts)
		}
	}
}

// SlowAReadout is SlowMachine for one that it draws from the first so many.
func SlowAReadout(among int, by float64, lasts time.Duration) Action {
	return func(w *world) { SlowMachine(w.random.IntN(among), by, lasts)(w) }
}

// StarveAReadout is SlowAReadout for any machine, with a factor and a time that it draws from the given ranges. Short times are the commonest.
func StarveAReadout(least, most float64, shortest, longest time.Duration) Action {
	return func(w *world) {
		lasts := scaled(shortest, math.Pow(float64(longest)/float64(shortest), w.random.Float64()))
		SlowAReadout(w.Ports, least+(most-least)*w.random.Float64(), lasts.Round(time.Millisecond))(w)
	}
}

// Stutter has a readout's machine stand nearly still and run in turns. It first stands for half as long again.
func Stutter(machine int, runs, stands, lasts time.Duration) Action {
	return func(w *world) {
		p := w.ports[machine]
		w.note("%s stutters for %v", p.node.Name(), lasts)
		p.cores.scale(0.05, stands*3/2)
		for at := stands*3/2 + runs; at < lasts; at += stands + runs {
			w.after(at, func() { p.cores.scale(0.05, stands) })
		}
	}
}

// StutterAtRandom has a readout's machine run only in spurts for a time. It gets about two fifths of its processor.
func StutterAtRandom(machine int, lasts time.Duration) Action {
	return func(w *world) {
		p := w.ports[machine]
		w.note("%s stutters for %v", p.node.Name(), lasts)
		for at := time.Duration(0); at < lasts; {
			stands := 60*time.Millisecond + w.upTo(240*time.Millisecond)
			w.after(at, func() { p.cores.scale(0.05, stands) })
			at += stands + 30*time.Millisecond + w.upTo(160*time.Millisecond)
		}
	}
}

// SlowMachine multiplies the speed of the processor of a readout's machine.
func SlowMachine(machine int, by float64, lasts time.Duration) Action {
	return func(w *world) {
		p := w.ports[machine]
		w.note("%s has %.2f of its speed for %v", p.node.Name(), by, lasts)
		p.cores.scale(by, lasts)
	}
}

// TakeCores takes away some of the shared cores.
func TakeCores(count float64, lasts time.Duration) Action {
	return func(w *world) {
		w.note("take %v cores for %v", count, lasts)
		w.cores.change(1, w.cores.lanes-count)
		w.after(lasts, func() { w.cores.change(1, w.cores.lanes+count) })
	}
}

// LosePackets has the network lose a share of all packets from now on.
func LosePackets(share float64) Action {
	return func(w *world) {
		w.note("lose %v of the packets", share)
		w.loss = share
	}
}

func (p *process) pause(lasts time.Duration) { p.pausedUntil, p.stood = p.now+lasts, p.stood+lasts }

func (r *resource) scale(by float64, lasts time.Duration) {
	r.change(r.speed*by, r.lanes)
	r.after(lasts, func() { r.change(r.speed/by, r.lanes) })
}
