package model

import "maps"

// Losses is the events that a run or a fill has lost, by cause.
type Losses struct {
	DeadTime   uint64 `json:"dead_time"`
	Incomplete uint64 `json:"incomplete"`
	// Masked is the events that were judged without some masked boards, and are not incomplete.
	Masked uint64 `json:"masked"`
	// Prescaled is, by stream, the selected events that prescales dropped, and Unexamined the events that they kept from its lines.
	Prescaled  map[string]uint64 `json:"prescaled,omitempty"`
	Unexamined map[string]uint64 `json:"unexamined,omitempty"`
	// LinesOff is, by stream, the further events that went unexamined because a line of that stream was off.
	LinesOff map[string]uint64 `json:"unexamined_lines_off,omitempty"`
}

// Any reports whether faults or overload have cost anything. Masks and lines that are off do not count, since they may
// be meant, and have alarms of their own.
func (l Losses) Any() bool {
	return l.DeadTime+l.Incomplete > 0 || len(l.Prescaled)+len(l.Unexamined) > 0
}

// Unrecorded is the events that were not judged with the whole detector.
func (l Losses) Unrecorded() uint64 { return l.DeadTime + l.Incomplete + l.Masked }

// Plus returns the sum of two losses, and changes neither.
func (l Losses) Plus(o Losses) Losses {
	sum := func(a, b map[string]uint64) map[string]uint64 { return sumByName(maps.Clone(a), b) }
	return Losses{
		DeadTime: l.DeadTime + o.DeadTime, Incomplete: l.Incomplete + o.Incomplete, Masked: l.Masked + o.Masked,
		Prescaled: sum(l.Prescaled, o.Prescaled), Unexamined: sum(l.Unexamined, o.Unexamined), LinesOff: sum(l.LinesOff, o.LinesOff),
	}
}
