package model

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/site/profile"
)

// StartLead is how far ahead a run's Start is set, so that all nodes hear first.
const StartLead = 1500 * time.Millisecond

// Fill describes a fill, as the nodes' orders give it.
type Fill struct {
	Number ids.Fill `json:"run"` // from 1
	Period
}

// Run describes a run, as users see it. A run is a range of one fill's blocks.
type Run struct {
	Number ids.Run `json:"run"` // from 1
	Period
}

// Period has the settings and the state of a period of data taking, which is either a fill or a run.
type Period struct {
	Start    time.Time       `json:"start"` // the moment of beam time 0
	Block    time.Duration   `json:"block_ns"`
	External bool            `json:"external"`          // boards feed the readouts; no generator runs
	Detector Detector        `json:"detector,omitzero"` // zero in runs that earlier releases took
	Rate     float64         `json:"rate"`
	Beam     []profile.Phase `json:"beam,omitempty"` // none: constant until stopped
	Menu     string          `json:"menu"`           // in force when the run started
	Level    int             `json:"prescale_level"` // in force when the run started; only earlier releases set it
	Stop     bool            `json:"stop"`           // an operator asked for the end
	Ended    bool            `json:"ended"`          // the ledger has the range of its last block
	// StopBlock, if set, is the block at whose start the fill is to end. Only readouts set it, in their own copy.
	StopBlock uint64 `json:"stop_block,omitempty"`
	// Forced means that an operator has said not to wait for the feeders to reach the stop.
	Forced bool `json:"forced,omitempty"`
	// Abandoned means that the rest of the site has ended the fill. Only readouts set it, in their own copy.
	Abandoned bool `json:"abandoned,omitempty"`

	// Faults are what the synthetic detector does to its boards.
	Faults []profile.BoardFault `json:"board_faults,omitempty"`
	// Scenario is the synthetic detector's, as YAML, from which an audit makes the events again.
	Scenario string `json:"scenario,omitempty"`
}

// Detector is the boards of one run, and how they were cabled to its readouts.
type Detector struct {
	Boards int `json:"boards"`
	// Cabling is how many boards each readout serves. Readout 0 has the first ones, and so on.
	Cabling []int `json:"cabling"`
	// Parts names groups of boards.
	Parts parts.Names `json:"parts,omitempty"`
}

// Cable returns a copy of the readouts with this detector's boards. There must be as many as Cabling lists.
func (d Detector) Cable(readouts []site.Node) []site.Node {
	readouts, first := slices.Clone(readouts), 0
	for i, boards := range d.Cabling {
		readouts[i].FirstBoard, readouts[i].Boards, first = first, boards, first+boards
	}
	return readouts
}

// DetectorOf is the detector that a site has today.
func DetectorOf(s *site.Site) (d Detector) {
	d.Parts = s.Parts
	for _, n := range s.Of(site.Readout) {
		d.Boards, d.Cabling = d.Boards+n.Boards, append(d.Cabling, n.Boards)
	}
	return d
}

// StartOn is Start with a reading of now's monotonic clock, so that beam time
// counted from it is not moved by later steps of the wall clock.
func (p Period) StartOn(now time.Time) time.Time { return now.Add(p.Start.Sub(now.Round(0))) }
