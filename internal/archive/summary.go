package archive

import (
	"context"
	"encoding/json"
	"strconv"

	"valmont.example/kestrel/internal/api"
	"valmont.example/kestrel/internal/menu"
	"valmont.example/kestrel/internal/parcel"
)

// Summary is a block's record in the names that users see.
type Summary struct {
	Run   uint32 `json:"run"`
	Block uint64 `json:"block"`
	First uint64 `json:"first"`
	// Last is inclusive. It is First-1 if the block is empty, and so may be -1.
	Last  json.Number    `json:"last"`
	State api.BlockState `json:"state"`
	Menu  string         `json:"menu"`
	Level int            `json:"prescale_level"`

	Events       uint64 `json:"events"` // the sum of the next four
	Rejected     uint64 `json:"rejected"`
	Saved        uint64 `json:"saved"`
	Undecided    uint64 `json:"undecided"`
	DeadTime     uint64 `json:"dead_time_events"`
	Stage1Passed uint64 `json:"stage1_passed"`
	Incomplete   uint64 `json:"incomplete"`
	Debug        uint64 `json:"debug"`

	Streams   map[string]uint64 `json:"streams"`   // events saved to each stream
	Lines     map[string]uint64 `json:"lines"`     // saved events on which each line fired
	Prescaled map[string]uint64 `json:"prescaled"` // events dropped, by stream
	// A stream keeps 1 in Prescales of what it selects. A line's effective
	// prescale is its stream's times its own sample.
	Prescales     map[string]uint64 `json:"prescales"`
	LinePrescales map[string]uint64 `json:"line_prescales"`
}

// Summarize names a block's counts. IDs that they leave out are undecided while
// the block is open, and dead time once it is not.
func Summarize(b api.Block, m *menu.Menu, c parcel.Counts) Summary {
	s := Summary{
		Run: b.Run, Block: b.Block, First: b.First, Last: "-1", State: b.State, Menu: b.Menu, Level: b.Level,
		Events: b.Range().Len(), Rejected: c.Rejected, Saved: c.Saved, Undecided: c.Undecided, DeadTime: c.DeadTime,
		Stage1Passed: c.Stage1Passed, Incomplete: c.Incomplete, Debug: c.Debug,
		Streams: map[string]uint64{}, Lines: map[string]uint64{}, Prescaled: map[string]uint64{},
		Prescales: map[string]uint64{}, LinePrescales: map[string]uint64{},
	}
	if b.End > 0 {
		s.Last = json.Number(strconv.FormatUint(b.End-1, 10))
	}
	if uncounted := s.Events - min(s.Events, c.Events()); b.State == api.Open {
		s.Undecided += uncounted
	} else {
		s.DeadTime += uncounted
	}
	for bit, stream := range m.Streams {
		s.Streams[stream.Name], s.Prescaled[stream.Name] = at(c.Streams, bit), at(c.Prescaled, bit)
		s.Prescales[stream.Name] = m.Prescale(bit, b.Level)
	}
	for bit, line := range m.Lines {
		s.Lines[line.Name] = at(c.Lines, bit)
		s.LinePrescales[line.Name] = m.Prescale(line.Stream, b.Level) * max(line.Sample, 1)
	}
	return s
}

func at(list []uint64, i int) uint64 {
	if i < len(list) {
		return list[i]
	}
	return 0
}

// Summary describes a block from the ledger alone or, if it is open and
// countOpen is set, from the verdicts on the stores.
func (r *Reader) Summary(ctx context.Context, b api.Block, countOpen bool) (Summary, error) {
	m, err := r.Menu(ctx, b.Menu)
	if err != nil {
		return Summary{}, err
	}
	if b.State != api.Open || !countOpen {
		return Summarize(b, m, b.Counts), nil
	}
	c, err := r.Read(ctx, b, b.Range())
	if err != nil {
		return Summary{}, err
	}
	return Summarize(b, m, c.Sheet.Counts()), nil
}
