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
		n := float64(m.Prescale(stream, level))
		joint = float64(joint*n) / (joint - 1 + n)
	}
	return joint
}
