package parcel

// Counts sums up verdicts. Each event is counted in exactly one of Rejected, Saved, Undecided and DeadTime. The lists
// are indexed by the menu's line and stream numbers, and have no trailing zeros.
type Counts struct {
	Rejected     uint64   `json:"rejected,omitempty"` // Incomplete included
	Saved        uint64   `json:"saved,omitempty"`    // Debug included
	Undecided    uint64   `json:"undecided,omitempty"`
	DeadTime     uint64   `json:"dead_time,omitempty"`
	Stage1Passed uint64   `json:"stage1_passed,omitempty"` // before prescales, of whole events on which no algorithm failed
	Incomplete   uint64   `json:"incomplete,omitempty"`
	Debug        uint64   `json:"debug,omitempty"`
	Late         uint64   `json:"late,omitempty"`
	PartlyBuilt  uint64   `json:"partly_built,omitempty"`
	Unexamined   []uint64 `json:"unexamined,omitempty"`  // events that each stream's lines were kept from seeing
	Quarantined  []uint64 `json:"quarantined,omitempty"` // incomplete events that each stream selected
	Prescaled    []uint64 `json:"prescaled,omitempty"`   // events dropped from each stream
	Streams      []uint64 `json:"streams,omitempty"`     // events saved to each stream
	Lines        []uint64 `json:"lines,omitempty"`       // saved events that each line fired on

	Summaries       uint64   `json:"summaries,omitempty"`        // events that have one, whether they are rejected or saved
	StreamSummaries []uint64 `json:"stream_summaries,omitempty"` // events of which each stream keeps one
}

// Events is the number of IDs counted.
func (c Counts) Events() uint64 { return c.Rejected + c.Saved + c.Undecided + c.DeadTime }

// Add adds o to c. The lists only make sense between counts of one menu.
func (c *Counts) Add(o Counts) {
	c.Rejected += o.Rejected
	c.Saved += o.Saved
	c.Undecided += o.Undecided
	c.DeadTime += o.DeadTime
	c.Stage1Passed += o.Stage1Passed
	c.Incomplete += o.Incomplete
	c.Debug += o.Debug
	c.Late += o.Late
	c.PartlyBuilt += o.PartlyBuilt
	addList(&c.Unexamined, o.Unexamined)
	addList(&c.Quarantined, o.Quarantined)
	addList(&c.Prescaled, o.Prescaled)
	addList(&c.Streams, o.Streams)
	addList(&c.Lines, o.Lines)
	c.Summaries += o.Summaries
	addList(&c.StreamSummaries, o.StreamSummaries)
}

// Counts counts the sheet's verdicts.
func (s *Sheet) Counts() Counts {
	var c Counts
	for i := range s.Verdicts {
		c.count(&s.Verdicts[i])
	}
	return c
}

func (c *Counts) count(v *Verdict) {
	n := v.Len()
	switch v.Reason.Decision() {
	case DecisionRejected:
		c.Rejected += n
	case DecisionSaved:
		c.Saved += n
	case DecisionDeadTime:
		c.DeadTime += n
	case DecisionUndecided:
		c.Undecided += n
	}
	switch v.Reason {
	case Incomplete:
		c.Incomplete += n
		addBits(&c.Quarantined, v.Streams, n)
	case Debug:
		c.Debug += n
		fallthrough
	case Saved:
		addBits(&c.Streams, v.Streams, n)
		addBits(&c.Lines, v.Fired, n)
	case Prescaled:
		addBits(&c.Prescaled, v.Streams, n)
	}
	addBits(&c.Unexamined, v.Unexamined, n)
	if !v.Summaries.Empty() && v.Reason != Incomplete {
		c.Summaries += n
		addBits(&c.StreamSummaries, v.Summaries, n)
	}
	if v.Partly {
		c.PartlyBuilt += n
	}
	if !v.Passed.Empty() && len(v.Boards) == 0 && (v.Failed.Empty() || v.Disputed) {
		c.Stage1Passed += n
	}
	if v.Late {
		c.Late += n
	}
}

func addBits(list *[]uint64, set Set, n uint64) {
	for bit := range set.All() {
		addAt(list, bit, n)
	}
}

func addList(list *[]uint64, more []uint64) {
	for i, n := range more {
		addAt(list, i, n)
	}
}

func addAt(list *[]uint64, i int, n uint64) {
	for len(*list) <= i {
		*list = append(*list, 0)
	}
	(*list)[i] += n
}
