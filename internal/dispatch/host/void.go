package host

import (
	"slices"

	"valmont.example/kestrel/internal/dispatch"
	"valmont.example/kestrel/internal/format/ids"
)

// skipVoid has a slice ask no readout, and so be dead time, if all that it would ask have said that they have nothing
// of its IDs. A jump of the trigger's counter leaves billions of those, which would take hours to fetch.
func (s *session) skipVoid(stamp dispatch.Stamp, first uint64) dispatch.Stamp {
	void := ids.Range{First: first, End: stamp.Until}
	for i := range s.fill.readouts {
		if own := s.fill.readouts[i].Load.Void; own.Has(first) {
			void = void.Clip(own)
		} else if !slices.Contains(stamp.Skip, i) {
			return stamp
		}
	}
	stamp.Skip, stamp.Until = stamp.Skip[:0], void.End
	for i := range s.fill.readouts {
		stamp.Skip = append(stamp.Skip, i)
	}
	return stamp
}
