package model

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
)

// DeclaredHistograms is the histograms of one menu. They are those of the text that was last given to its version.
type DeclaredHistograms struct {
	// Edition differs whenever the rest does.
	Edition string `json:"edition"`
	// Specs includes the plots of the menu's algorithms.
	Specs []histogram.Spec `json:"specs,omitempty"`
	// Watch is a YAML text with the menu's `histograms`, and the releases and constants that their tables need.
	Watch []byte `json:"watch,omitempty"`
}

// Histogram is a live histogram, merged over the farm.
type Histogram struct {
	Spec histogram.Spec `json:"spec"`
	// Events is how many events it has seen. Divide by this to compare two histograms.
	Events uint64 `json:"events"`
	// Eligible is how many it would have seen with no sample, and with none skipped. For a rate, multiply the counts by
	// Eligible / Events.
	Eligible uint64 `json:"eligible,omitempty"`
	// Cells has the counts. Each axis has a cell for underflow before its bins, and one for overflow after them. With two
	// axes, the second varies fastest.
	Cells []uint64 `json:"cells"`
	// Exact is false for a live histogram. That can miss events, and count some twice.
	Exact bool `json:"exact"`
	// Reference is the same histogram in another run, if that was asked for and there is one.
	Reference *ReferenceHistogram `json:"reference,omitempty"`
}

// ReferenceHistogram has the counts with which a Histogram is compared.
type ReferenceHistogram struct {
	Run    ids.Run  `json:"run"`
	Events uint64   `json:"events"`
	Cells  []uint64 `json:"cells"`
}

// RunHistograms is some of a run's histograms, sorted by name.
type RunHistograms struct {
	// Run is 0 if the newest was asked for, and no run has any.
	Run        ids.Run     `json:"run"`
	Histograms []Histogram `json:"histograms"`
	// Matching is how many there would be without the query's limit.
	Matching int `json:"matching"`
	// Span is the time that the counts cover, if only recent ones were asked for.
	Span time.Duration `json:"span_ns,omitempty"`
	// Kept lists the runs whose histograms control has.
	Kept []ids.Run `json:"kept"`
}

// RunStart is the block of its fill with which a run begins, and its first ID once that block is known.
type RunStart struct {
	Run   ids.Run `json:"run"`
	Block uint64  `json:"block"`
	ID    uint64  `json:"id,omitempty"`
}

// RunStarts lists the runs of one fill, in order.
type RunStarts []RunStart

// FinalRuns says which of a fill's events are in their runs for good. Any other may yet go to a tail or a late run.
type FinalRuns struct {
	// BelowID is the end of the known blocks. Their events go by ID, since a late run can begin within a block.
	BelowID uint64 `json:"below_id,omitempty"`
	// BelowBlock is for the other events, which go by the block that the boards have marked.
	BelowBlock uint64 `json:"below_block,omitempty"`
}

// Locate returns the run that has one of the fill's events, and the event's block in that run. The run is 0 unless it is final.
func (s RunStarts) Locate(block, id uint64, final FinalRuns) (run ids.Run, blockInRun uint64) {
	for _, start := range s {
		if id < final.BelowID && start.ID <= id || id >= final.BelowID && block < final.BelowBlock && start.Block <= block {
			run, blockInRun = start.Run, block-min(start.Block, block)
		}
	}
	return run, blockInRun
}

// FileHistograms is the histograms of a menu's file, which are no part of its version. Storing the file returns them. A start,
// switch or move that passes them on gives them to the version, unless it is refused. They need site version 4.
type FileHistograms struct {
	// Watch is as in DeclaredHistograms. It is empty if the file declares none.
	Watch []byte `json:"watch,omitempty"`
}

// FamilyHistograms is the histograms that a menu and its versions with lines off were last given.
type FamilyHistograms struct {
	Watch []byte    `json:"watch,omitempty"`
	Given time.Time `json:"given"`
	// Earlier has those from before the latest edits, the newest first. Nodes may still report counts of them.
	Earlier []EarlierHistograms `json:"earlier,omitempty"`
}

// EarlierHistograms is what a family of menus had until an edit.
type EarlierHistograms struct {
	Watch []byte    `json:"watch,omitempty"`
	Given time.Time `json:"given,omitzero"`
}

// Edited returns the record after the family has been given these histograms. It keeps the last form that differs, and as many
// before it as fit in mostEarlierBytes.
func (f FamilyHistograms) Edited(watch []byte, now time.Time) FamilyHistograms {
	const mostEarlier, mostEarlierBytes = 16, 256 << 10
	edited, bytes := FamilyHistograms{Watch: watch, Given: now.UTC()}, 0
	for _, earlier := range slices.Concat([]EarlierHistograms{{f.Watch, f.Given}}, f.Earlier) {
		if slices.Equal(earlier.Watch, watch) {
			continue
		}
		if bytes += len(earlier.Watch); len(edited.Earlier) == mostEarlier || len(edited.Earlier) > 0 && bytes > mostEarlierBytes {
			break
		}
		edited.Earlier = append(edited.Earlier, earlier)
	}
	return edited
}
