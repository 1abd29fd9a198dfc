package sitemodel

// This file replays what crowded hosts did to the readouts' virtual machines (journal/where-the-time-goes.md). Most of such a
// machine's time goes to its network's tunnel, so it is the port that slows.

import "time"

// Starve lets a readout's machine send only a share of the full beam. Each of the shares holds for a second.
func Starve(machine int, shares ...float64) Action {
	return func(w *world) {
		p := w.ports[machine]
		w.note("%s can send %.2f of the beam", p.node.Name(), shares)
		need := w.Rate * p.share * float64(w.EventBytes) / w.ReadoutPort
		for i, share := range shares {
			w.after(time.Duration(i)*time.Second, func() { p.wire.scale(need*share, time.Second) })
		}
		p.starvedUntil = w.beamTime() + time.Duration(len(shares))*time.Second
	}
}

// StarveAsMeasured starves one of the first so many machines for one to four seconds. In each of them it gets 0.2 to 0.7 of a
// core, and 0.58 in the median. It needs so many cores for the full beam.
func StarveAsMeasured(among int, needs float64) Action {
	return func(w *world) {
		shares := make([]float64, 1+w.crowding.IntN(4))
		for i := range shares {
			u := w.crowding.Float64()
			shares[i] = (0.7 - 0.5*u*u) / needs
		}
		if machine := w.crowding.IntN(among); w.ports[machine].starvedUntil <= w.beamTime() {
			Starve(machine, shares...)(w)
		}
	}
}

// KeepStarving does that once a second on average, so two or three machines are starved at any moment.
func KeepStarving(among int, needs float64) Action {
	return func(w *world) {
		StarveAsMeasured(among, needs)(w)
		w.after(scaled(time.Second, w.crowding.ExpFloat64()), func() { KeepStarving(among, needs)(w) })
	}
}

// overstay is how long after its cause had ended a slice was shed. A prescale's cause may be any starved machine, but a machine
// that is fetched last must have been starved itself. A machine that never was counts as having recovered at the beam's start.
func (a *attempt) overstay() (longest time.Duration) {
	var lastRecovery time.Duration
	for _, p := range a.ports {
		if lastRecovery = max(lastRecovery, p.starvedUntil); !a.Setting.Early && a.Setting.FetchedLast.Has(p.node.Index) {
			longest = max(longest, a.beamTime()-p.starvedUntil)
		}
	}
	if a.Setting.Early {
		return a.beamTime() - lastRecovery
	}
	return longest
}
