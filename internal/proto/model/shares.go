package model

import "valmont.example/kestrel/internal/format/parcel"

// Share counts the verdicts of a block that have one setting; see parcel.Shares.
type Share struct {
	parcel.Setting
	Counts parcel.Counts `json:"counts"`
}

// ShareOf counts a sheet.
func ShareOf(s *parcel.Sheet) Share { return Share{s.Setting, s.Counts()} }

// SumOf is the counts of a whole block. Those by stream and line are left out if it
// has several shares, since each menu numbers them in its own way.
func SumOf(shares []Share) (sum parcel.Counts) {
	for _, s := range shares {
		sum.Add(s.Counts)
	}
	if len(shares) > 1 {
		sum.Unexamined, sum.Quarantined, sum.Prescaled, sum.Streams, sum.Lines, sum.StreamSummaries = nil, nil, nil, nil, nil, nil
	}
	return sum
}

// EveryShare is the block's Shares, or else the one that is all of it.
func (b Block) EveryShare() []Share {
	if len(b.Shares) > 0 {
		return b.Shares
	}
	return []Share{{parcel.Setting{Menu: b.Menu, Level: b.Level}, b.Counts}}
}
