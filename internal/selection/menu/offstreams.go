package menu

import "valmont.example/kestrel/internal/format/parcel"

// OffStreams returns the streams for which every event is unexamined, because a line that would look at every event is
// switched off.
func (m *Menu) OffStreams() (streams parcel.Set) {
	for i := range m.Lines {
		if line := &m.Lines[i]; line.Off && line.Sample <= 1 {
			streams = streams.Union(parcel.SetOf(line.Streams...))
		}
	}
	return streams
}
