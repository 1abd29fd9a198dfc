package sitemodel

import (
	"math"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

// The modelled menu is like the reference menu. Its protected lines start from the last eighth of the boards, and a
// low-priority line needs all the boards of each event that it examines.
const (
	// startShare is the protected lines' part of the bytes, and of stage one's time.
	startShare = 0.125
	// passing is the share of the events that are parked at level 0, and protected is the protected lines' part of those.
	passing, protected = 0.034, 0.2
	// asking is the share of the events whose algorithms ask for a given board that is fetched last.
	asking = 0.02
)

// prescales has the low-priority line's prescale at each level.
var prescales = []float64{1, 2, 3, 4, 6, 8, 12, 16, 32, 64, 250, 1000}

func menuCosts(boards int) wire.MenuCosts {
	costs := wire.MenuCosts{Menu: menuVersion, Start: parcel.SetBelow(boards).Minus(parcel.SetBelow(boards - int(float64(boards)*startShare)))}
	for _, prescale := range prescales {
		costs.Levels = append(costs.Levels, wire.LevelCost{Examined: 1 / prescale, Fetched: startShare + (1-startShare)/prescale})
	}
	return costs
}

// parkedShare is the share of the judged events that are parked at a level.
func parkedShare(level int) float64 { return passing * (protected + (1-protected)/prescales[level]) }

// round is one step of fetching and judging. Its shares are of the slice's events.
type round struct {
	// The readouts that have the boards in some are asked for the share ofSome, and the others for ofRest.
	some           parcel.Set
	ofSome, ofRest float64
	judges         float64
}

// fetches is the mean share that is asked of a port's readouts.
func (r *round) fetches(p *port) float64 {
	var some float64
	for readout := p.node.Index; !r.some.Empty() && readout < p.node.Index+p.readouts; readout++ {
		if r.some.Has(readout) {
			some++
		}
	}
	return (some*r.ofSome + (float64(p.readouts)-some)*r.ofRest) / float64(p.readouts)
}

// roundsOf lists the steps in which a slice is built.
func (w *world) roundsOf(s parcel.Setting) []round {
	switch {
	case s.Early:
		examined := 1 / prescales[s.Level]
		return []round{
			{some: w.costs.Start, ofSome: 1, judges: startShare},
			{some: w.costs.Start, ofRest: min(1, examined+passing*protected), judges: (1 - startShare) * examined},
		}
	case !s.FetchedLast.Empty():
		return []round{{some: s.FetchedLast, ofRest: 1, judges: 1}, {some: s.FetchedLast, ofSome: lastShare(s), judges: lastShare(s)}}
	}
	return []round{{ofRest: 1, judges: 1}}
}

// lastShare is the share of the events that need the boards which are fetched last.
func lastShare(s parcel.Setting) float64 {
	return 1 - (1-passing)*math.Pow(1-asking, float64(s.FetchedLast.Len()))
}
