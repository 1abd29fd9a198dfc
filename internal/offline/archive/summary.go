package archive

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
)

// Summary is a block's record in the names that users see.
type Summary struct {
	Run   ids.Run `json:"run"`
	Block uint64  `json:"block"`
	First uint64  `json:"first"`
	// Last is inclusive. It is First-1 if the block is empty, and so may be -1.
	Last   json.Number      `json:"last"`
	State  model.BlockState `json:"state"`
	Menu   string           `json:"menu"`
	Level  int              `json:"prescale_level"`
	Early  bool             `json:"early_prescales,omitempty"`
	Masked parcel.Set       `json:"masked_boards,omitempty"`
	// FetchedLast is the boards of slow readouts, which were fetched only for the events that needed them.
	FetchedLast parcel.Set `json:"boards_fetched_last,omitempty"`
	// These give the hash of the payload that each stage used, by condition. Stage one's lacks those for which it used the default.
	StageOnePayloads map[string]string `json:"stage1_payloads,omitempty"`
	StageTwoPayloads map[string]string `json:"stage2_payloads,omitempty"`
	// FellBack names the conditions for which stage two waited in vain, in any of the block's shares.
	FellBack []string `json:"fell_back,omitempty"`
	// Outage means that all feeders were away for a part of the block.
	Outage bool `json:"outage,omitempty"`
	// BadBoards is the boards that are flagged in the block. Flags belong to the run, so a Reader leaves it to its caller.
	BadBoards parcel.Set `json:"bad_boards,omitempty"`
	// Revision counts the times that the block has changed after it had closed. See model.Block.
	Revision uint32 `json:"revision"`
	// KeptEvents counts the IDs that have a kept result (kept.go) besides the verdict that counts.
	KeptEvents uint64 `json:"kept_events,omitempty"`
	// LacksResults means that every copy of some of the block's results is destroyed, or that a recovery may have lost
	// their record. In an open block, their events count as undecided.
	LacksResults bool `json:"lacks_results,omitempty"`
	// Known is what the site does know of the events that are lost in recovery.
	Known string `json:"known,omitempty"`
	// IDsUnknown says why the shares of a freed block lack their IDs.
	IDsUnknown string `json:"ids_unknown,omitempty"`
	// FreedTo is where its events are, once they have left the stores.
	FreedTo string `json:"freed_to,omitempty"`
	// IDs is set in a share: the events that were judged under its setting.
	IDs []IDRange `json:"ids,omitempty"`

	Events    uint64 `json:"events"` // the sum of the next four
	Rejected  uint64 `json:"rejected"`
	Saved     uint64 `json:"saved"`
	Undecided uint64 `json:"undecided"`
	DeadTime  uint64 `json:"dead_time_events"`
	Destroyed uint64 `json:"destroyed_events,omitempty"` // of the dead time, those whose results had every copy destroyed
	// LostInRecovery counts those of the dead time whose outcome is not known. See model.LostOutcomes.
	LostInRecovery uint64 `json:"lost_in_recovery_events,omitempty"`
	Stage1Passed   uint64 `json:"stage1_passed"`
	Incomplete     uint64 `json:"incomplete"`
	Debug          uint64 `json:"debug"`
	PartlyBuilt    uint64 `json:"partly_built"`

	Streams     map[string]uint64 `json:"streams"`     // events saved to each stream
	Lines       map[string]uint64 `json:"lines"`       // saved events on which each line fired
	Prescaled   map[string]uint64 `json:"prescaled"`   // events dropped, by stream
	Unexamined  map[string]uint64 `json:"unexamined"`  // events that each stream's lines were kept from seeing
	Quarantined map[string]uint64 `json:"quarantined"` // incomplete events that each stream selected
	// Summaries counts the events that have a summary, whether they are rejected or saved.
	Summaries       uint64            `json:"summaries,omitempty"`
	StreamSummaries map[string]uint64 `json:"stream_summaries,omitempty"` // for each stream that has `keep`
	// A stream keeps 1 in Prescales of what it selects. A line's effective
	// prescale is that of its streams together times its own sample, or 0 if it is off.
	Prescales     map[string]uint64  `json:"prescales"`
	LinePrescales map[string]float64 `json:"line_prescales"`

	// Programs names the programs that judged the block. It is filled in only on request.
	Programs []string `json:"programs,omitempty"`

	// Shares is set only if the block's events were judged under more than one setting.
	// The counts above are then their sums, and the setting and prescales those of the first.
	Shares []Summary `json:"shares,omitempty"`
}

// Setting is the setting under which the events were judged, or that of the first share.
func (s *Summary) Setting() parcel.Setting {
	return parcel.Setting{Menu: s.Menu, Level: s.Level, Early: s.Early, Masked: s.Masked, FetchedLast: s.FetchedLast}
}

// IDRange is consecutive events.
type IDRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"` // inclusive
}

// Summarize names the counts of one share of a block, whose menu is m.
func Summarize(b model.Block, m *menu.Menu, share model.Share) Summary {
	c := &share.Counts
	s := Summary{
		Run: b.Run, Block: b.Block, First: b.First, Last: "-1", State: b.State, Menu: share.Menu, Level: share.Level, Early: share.Early, Masked: share.Masked,
		FetchedLast: share.FetchedLast, Revision: b.Revision, Outage: b.Outage,
		StageOnePayloads: hashesOf(m.Payloads[0]), StageTwoPayloads: hashesOf(m.Payloads[1]), FellBack: fellBack(m.Payloads),
		Events: c.Events(), Rejected: c.Rejected, Saved: c.Saved, Undecided: c.Undecided, DeadTime: c.DeadTime,
		Stage1Passed: c.Stage1Passed, Incomplete: c.Incomplete, Debug: c.Debug, PartlyBuilt: c.PartlyBuilt, Summaries: c.Summaries,
		Streams: map[string]uint64{}, Lines: map[string]uint64{}, Prescaled: map[string]uint64{},
		Unexamined: map[string]uint64{}, Quarantined: map[string]uint64{}, Prescales: map[string]uint64{}, LinePrescales: map[string]float64{},
	}
	if b.End > 0 {
		s.Last = json.Number(strconv.FormatUint(b.End-1, 10))
	}
	for bit, stream := range m.Streams {
		s.Streams[stream.Name], s.Prescaled[stream.Name] = at(c.Streams, bit), at(c.Prescaled, bit)
		s.Unexamined[stream.Name], s.Quarantined[stream.Name] = at(c.Unexamined, bit), at(c.Quarantined, bit)
		s.Prescales[stream.Name] = m.Prescale(bit, share.Level)
		if stream.Keep != nil {
			s.addSummaries(map[string]uint64{stream.Name: at(c.StreamSummaries, bit)})
		}
	}
	for bit, line := range m.Lines {
		s.Lines[line.Name] = at(c.Lines, bit)
		s.LinePrescales[line.Name] = m.LinePrescale(bit, share.Level)
	}
	return s
}

// Summary names the counts of the share, which is of block b.
func (s *Share) Summary(b model.Block) Summary {
	return Summarize(b, s.Menu, model.Share{Setting: s.Sheet.Setting, Counts: s.Counts})
}

func at(list []uint64, i int) uint64 {
	if i < len(list) {
		return list[i]
	}
	return 0
}

// Summary describes a block. It reads verdicts only to count an open block when countOpen is set, or to find which
// IDs had which setting when there are several. IDs that the counts leave out are undecided while the block is open,
// and dead time once it is closed.
func (r *Reader) Summary(ctx context.Context, b model.Block, countOpen bool) (Summary, error) {
	shares, unread := r.listShares(ctx, b, countOpen)
	if unread != nil {
		// A user may have no access to the destination, and the ledger has all but the IDs.
		if b.Freed == nil || len(b.Archive.Stores) > 0 || ctx.Err() != nil {
			return Summary{}, unread
		}
		shares = recordedShares(b)
	}
	summaries, err := r.summarizeShares(ctx, b, shares)
	if err != nil {
		return Summary{}, err
	}
	s := sum(summaries)
	s.Destroyed, s.KeptEvents, s.LacksResults = b.Gone.Minus(b.LostInRecovery.IDs).Len(), b.KeptEvents, b.Lacks() != model.LacksNothing
	s.LostInRecovery, s.Known = b.LostInRecovery.IDs.Len(), b.LostInRecovery.Known
	if unread != nil {
		s.IDsUnknown = unread.Error()
	}
	if b.Freed != nil {
		s.FreedTo = b.Freed.URL
	}
	uncounted := b.Range().Len() - min(b.Range().Len(), s.Events)
	if s.Events = b.Range().Len(); b.State == model.Open {
		s.Undecided += uncounted
	} else {
		s.DeadTime += uncounted
	}
	return s, nil
}

func (r *Reader) summarizeShares(ctx context.Context, b model.Block, shares []listedShare) (summaries []Summary, _ error) {
	for _, share := range shares {
		m, err := r.Menu(ctx, share.Menu)
		if err != nil {
			return nil, err
		}
		s := Summarize(b, m, share.Share)
		for _, r := range share.ids {
			s.IDs = append(s.IDs, IDRange{r.First, r.End - 1})
		}
		summaries = append(summaries, s)
	}
	return summaries, nil
}

// recordedShares returns what the ledger has of a block's shares, which is all but their IDs.
func recordedShares(b model.Block) (shares []listedShare) {
	for _, share := range b.EveryShare() {
		shares = append(shares, listedShare{Share: share})
	}
	if shares = joinStages(shares); b.Lacks() == model.LacksAll { // what the ledger counted is no longer there
		return []listedShare{{Share: model.Share{Setting: shares[0].Setting}}}
	}
	return shares
}

func (r *Reader) listShares(ctx context.Context, b model.Block, countOpen bool) ([]listedShare, error) {
	shares := recordedShares(b)
	if b.State == model.Open && !countOpen || b.State != model.Open && (len(shares) == 1 || b.Archive == nil) {
		return shares, nil
	}
	c, err := r.Read(ctx, b, Choice{})
	if err != nil {
		return nil, err
	}
	shares = nil
	for _, share := range c.Shares {
		shares = append(shares, listedShare{model.Share{Setting: share.Sheet.Setting, Counts: share.Counts}, share.IDs})
	}
	return joinStages(shares), nil
}

// Programs reads from the stores which programs judged a block's events.
func (r *Reader) Programs(ctx context.Context, b model.Block) ([]string, error) {
	e, err := r.Fetch(ctx, b, b.Range())
	if err != nil {
		return nil, err
	}
	var all parcel.Sheet
	err = e.stretches(func(bySource [][]parcel.Sheet) error {
		for _, s := range slices.Concat(bySource...) {
			for _, program := range s.Programs {
				all.JudgedBy(program)
			}
		}
		return nil
	})
	return all.Programs, err
}

func sum(shares []Summary) Summary {
	s := shares[0]
	if s.IDs = nil; len(shares) == 1 {
		return s
	}
	s.Shares, s.Streams, s.Lines, s.Prescaled = shares, maps.Clone(s.Streams), maps.Clone(s.Lines), maps.Clone(s.Prescaled)
	s.Unexamined, s.Quarantined, s.StreamSummaries = maps.Clone(s.Unexamined), maps.Clone(s.Quarantined), maps.Clone(s.StreamSummaries)
	for _, o := range shares[1:] {
		s.FellBack = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.FellBack, o.FellBack))))
		s.Events += o.Events
		s.Rejected += o.Rejected
		s.Saved += o.Saved
		s.Undecided += o.Undecided
		s.DeadTime += o.DeadTime
		s.Stage1Passed += o.Stage1Passed
		s.Incomplete += o.Incomplete
		s.Debug += o.Debug
		s.PartlyBuilt += o.PartlyBuilt
		s.Summaries += o.Summaries
		s.addSummaries(o.StreamSummaries)
		addByName(s.Unexamined, o.Unexamined)
		addByName(s.Quarantined, o.Quarantined)
		addByName(s.Streams, o.Streams)
		addByName(s.Lines, o.Lines)
		addByName(s.Prescaled, o.Prescaled)
	}
	return s
}

func (s *Summary) addSummaries(byStream map[string]uint64) {
	if s.StreamSummaries == nil && len(byStream) > 0 {
		s.StreamSummaries = map[string]uint64{}
	}
	addByName(s.StreamSummaries, byStream)
}

func addByName(sums, more map[string]uint64) {
	for name, n := range more {
		sums[name] += n
	}
}
