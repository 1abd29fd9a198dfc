package segfiles

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// partList is the IDs of a buffer segment's sheets, as the ledger wants them.
type partList []model.Part

func (l *partList) add(sheet *parcel.Sheet) {
	for _, group := range sheet.ByRank() {
		p := l.addRanked(sheet, group.Rank, group.IDs)
		if at := slices.IndexFunc(p.Masked, func(m model.MaskException) bool { return m.Boards == sheet.Masked }); at >= 0 {
			p.Masked[at].IDs.AddSet(group.IDs)
		} else if !sheet.Masked.Empty() {
			p.Masked = append(p.Masked, model.MaskException{Boards: sheet.Masked, IDs: group.IDs.Clone()})
		}
	}
}

func (l *partList) addRanked(sheet *parcel.Sheet, rank parcel.Rank, set ids.Set) *model.Part {
	for i := len(*l) - 1; i >= 0; i-- {
		if p := &(*l)[i]; p.Fill == sheet.Fill && p.Block == sheet.Block && p.Rank() == rank {
			p.IDs.AddSet(set)
			return p
		}
	}
	*l = append(*l, model.Part{Fill: sheet.Fill, Block: sheet.Block, Grade: rank.Grade, Missing: rank.Missing, IDs: set})
	return &(*l)[len(*l)-1]
}

// Parts reads what the ledger needs to know of a sealed segment.
func Parts(r *segment.Reader) ([]model.Part, error) {
	if r.ID.Kind != segment.Buffer {
		return nil, nil
	}
	sheets, err := r.Sheets(segment.Everything)
	return PartsOf(sheets), err
}

// PartsOf is what the ledger needs to know of a buffer segment with these sheets.
func PartsOf(sheets []parcel.Sheet) []model.Part {
	var parts partList
	for i := range sheets {
		parts.add(&sheets[i])
	}
	return parts
}
