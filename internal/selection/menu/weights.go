package menu

import (
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
)

// Weight returns how many events a single event stands for, given the lines that it passed in stage one. It is the
// inverse of the event's chance of surviving the prescales at that level. Each stream draws independently, and one
// stream that keeps the event keeps it for all the others. For one line's yield, multiply by that line's Sample.
func (m *Menu) Weight(passed parcel.Set, level int) float64 {
	return m.jointPrescale(slices.Collect(m.StreamsOf(passed).All()), level)
}

// WholeWeight is the further weight that a line gives an event among the events that are saved whole, given the streams
// that saved it. It is 1 unless the line feeds only streams that keep summaries. Their whole shares then stand for all
// that the line selects, and an event that was saved for some other reason counts for nothing.
func (m *Menu) WholeWeight(line int, saved parcel.Set) float64 {
	streams := m.Lines[line].Streams
	if !slices.ContainsFunc(streams, func(s int) bool { return m.Streams[s].Keep == nil || saved.Has(s) }) {
		return 0
	}
	return m.WholeOneIn(streams)
}

// WholeOneIn is N if one in N of the events that all these streams select is saved whole by any of them. It is 0 if
// they keep only summaries.
func (m *Menu) WholeOneIn(streams []int) (joint float64) {
	for _, s := range streams {
		switch k := m.Streams[s].Keep; {
		case k == nil:
			return 1
		case k.WholeOneIn == 0:
		case joint == 0:
			joint = float64(k.WholeOneIn)
		default:
			joint = either(joint, float64(k.WholeOneIn))
		}
	}
	return joint
}

// either is N if one event in N wins either of two independent draws, which keep one in a and one in b.
func either(a, b float64) float64 { return float64(a*b) / (a - 1 + b) }

// LinePrescale is N if a line keeps one in N of the events that meet its requirements, through
// its sample and its streams' prescales. It is 0 for a line that is off, which sees none.
func (m *Menu) LinePrescale(line, level int) float64 {
	l := &m.Lines[line]
	if l.Off {
		return 0
	}
	return float64(max(l.Sample, 1)) * m.jointPrescale(l.Streams, level)
}

// jointPrescale is the inverse of the chance that any of the streams keeps an event. It is 1 for none.
func (m *Menu) jointPrescale(streams []int, level int) float64 {
	if len(streams) == 0 {
		return 1
	}
	joint := float64(m.Prescale(streams[0], level))
	for _, stream := range streams[1:] {
		joint = either(joint, float64(m.Prescale(stream, level)))
	}
	return joint
}
