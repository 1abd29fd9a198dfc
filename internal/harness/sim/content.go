package sim

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
)

// content is a segment's parcels, which are never changed.
type content []*parcel.Parcel

// contentOf reads a whole segment. A manifest, page or release counts as empty, and a freed archive has only sheets.
func contentOf(r *segment.Reader) (c content, err error) {
	if r.ID.Kind.IsIndex() || r.ID.Kind == segment.Release {
		return nil, r.Verify()
	}
	sheets, err := r.Sheets(segment.Everything)
	if err != nil {
		return nil, err
	}
	var events []parcel.Stored
	err = r.Scan(nil, func(_ ids.Fill, e parcel.Stored) error {
		events = append(events, e.Clone())
		return nil
	})
	for i, sheet := range sheets {
		held := len(events)
		if i < len(sheets)-1 {
			held = min(held, int(sheet.Held().Len()))
		}
		c, events = append(c, &parcel.Parcel{Sheet: sheet, Events: events[:held]}), events[held:]
	}
	return c, err
}

func (c content) sheets() []parcel.Sheet {
	sheets := make([]parcel.Sheet, len(c))
	for i, p := range c {
		sheets[i] = p.Sheet
	}
	return sheets
}

func (c content) holds(fill ids.Fill, id uint64) bool {
	return slices.ContainsFunc(c, func(p *parcel.Parcel) bool {
		return p.Sheet.Fill == fill && slices.ContainsFunc(p.Events, func(e parcel.Stored) bool { return e.ID == id })
	})
}
