package menu

import "valmont.example/kestrel/internal/format/parcel"

// Weight is how many events one stands for that went on to stage two with the given lines
// passed: the inverse of its chance of surviving the prescales at that level. Any stream that
// selects an event keeps it for all the others, each by a lottery of its own. For one line's
// yield, multiply by that line's Sample.
func (m *Menu) Weight(passed parcel.Set, level int) float64 {
	dropped := 1.0
	for stream := range m.StreamsOf(passed).All() {
		dropped = float64(dropped * (1 - 1/float64(m.Prescale(stream, level))))
	}
	if passed.Empty() {
		return 1
	}
	return 1 / (1 - dropped)
}
