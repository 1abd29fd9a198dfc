package sitemodel

// This file replays what crowded hosts did to the readouts' virtual machines (journal/where-the-time-goes.md).

import "time"

// spell is a stretch of beam time.
type spell struct{ from, until time.Duration }

// Starve leaves a readout's machine so little of its processor that it can send only a share of the full beam. Each of the
// shares holds for a second.
func Starve(machine int, shares ...float64) Action {
	return func(w *world) {
		p := w.ports[machine]
		w.note("%s can send %.2f of the beam", p.node.Name(), shares)
		need := w.Rate * p.share * float64(w.EventBytes) / w.ReadoutPort
		for i, share := range shares {
			w.after(time.Duration(i)*time.Second, func() { p.wire.scale(need*share, time.Second) })
		}
		var b float64 //X
		for _, sh := range shares { b = max(0, b+1-sh); if machine >= 105 { w.outcome.XS = max(w.outcome.XS, b) } } //X
		w.outcome.starved = append(w.outcome.starved, spell{w.beamTime(), w.beamTime() + time.Duration(len(shares))*time.Second})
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
		if machine := w.crowding.IntN(among); w.ports[machine].starvedUntil <= w.now {
			w.ports[machine].starvedUntil = w.now + time.Duration(len(shares))*time.Second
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
