package model

import "time"

// Timekeeper is a process's memory of when the newest fill began. A process that saw the fill ordered has its start on the
// monotonic clock, which no later step of the wall clock moves. Every node keeps one, and tells control in its heartbeats.
// It saves the start for the next process. The zero value has seen no orders.
type Timekeeper struct {
	heard time.Time // when orders last came
	start time.Time // of their newest fill, as they give it
	began time.Time // the same on the monotonic clock, or zero if the process did not see that fill ordered
}

// KeptTime is a Timekeeper's word on the present beam time. The zero value says nothing.
type KeptTime struct {
	// StartNs names the fill by its start, since 1970.
	StartNs int64         `json:"start_ns"`
	Beam    time.Duration `json:"beam_ns"`
}

// SavedStart is what a Timekeeper leaves to the next process on its machine.
type SavedStart struct {
	// StartNs is as in KeptTime.
	StartNs int64  `json:"start_ns"`
	Dating  Dating `json:"dating"`
}

// Save is called when Note has reported a new fill.
func (k *Timekeeper) Save(boot Boot) SavedStart {
	return SavedStart{k.start.UnixNano(), boot.Date(k.began, k.heard)}
}

// Recall takes what an earlier process has saved, unless the machine has rebooted since.
func (k *Timekeeper) Recall(saved SavedStart, boot Boot) {
	if began, _, kept := boot.Recall(saved.Dating); kept {
		k.start, k.began = time.Unix(0, saved.StartNs), began
	}
}

// Note is called with each version of the orders. It reports whether it has begun to keep the time of a new fill.
func (k *Timekeeper) Note(orders *Orders, now time.Time) (newFill bool) {
	if f := orders.Fill; f != nil && !f.Start.Equal(k.start) {
		k.start, k.began = f.Start, time.Time{}
		step := now.Round(0).Sub(k.heard.Round(0)) - now.Sub(k.heard)
		if !k.heard.IsZero() && step.Abs() <= ClockTolerance && f.JustOrdered(now) {
			k.began, newFill = f.StartOn(now), true
		}
	}
	k.heard = now
	return newFill
}

// Tell returns what the process knows of the beam time.
func (k *Timekeeper) Tell(now time.Time) KeptTime {
	if k.began.IsZero() {
		return KeptTime{}
	}
	return KeptTime{k.start.UnixNano(), now.Sub(k.began)}
}

// JustOrdered reports whether the start is where a fill's is when its orders arrive. The clock then agrees with the one that
// dated the fill.
func (p Period) JustOrdered(now time.Time) bool {
	const longestLead, longestDelay = StartLead + time.Second + ClockTolerance, time.Second
	lead := p.Start.Sub(now.Round(0))
	return lead <= longestLead && lead >= -longestDelay
}
