package audit_test

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/reco"
)

// takeWithSummaries is the example's run, in which the scouting stream also keeps two boards and a whole share.
var takeWithSummaries = sync.OnceValues(func() (*archivetest.Run, error) {
	text := strings.Replace(string(reco.WithScouting(reco.ReferenceMenu(0, true))), "    keep: {", "    whole_one_in: 5\n    keep: {boards: 3-4, ", 1)
	m, err := menu.Parse("scouting", []byte(text))
	if err != nil {
		return nil, err
	}
	return archivetest.TakeUnder(archivetest.Scenario(), []*menu.Menu{m}, func(block int) int { return block / 2 })
})

func runWithSummaries(t *testing.T) *archivetest.Run {
	t.Helper()
	run, err := takeWithSummaries()
	if err != nil {
		t.Fatal(err)
	}
	return run.Copy()
}

func isQuarantinedSummary(v *parcel.Verdict) bool {
	return v.Reason == parcel.Incomplete && v.CutDown()
}

func TestSoundSummariesPass(t *testing.T) {
	run := runWithSummaries(t)
	seeded := config(run, run.Serve(t))
	unseeded := seeded
	unseeded.Scenario, unseeded.Source = nil, nil
	r := mustRun(t, seeded)
	n := r.Totals
	if r.Found > 0 || r.Copies != 2*r.Kept || n.Summaries < 100 || n.Streams["scouting"] == 0 || r.Summarised == 0 || r.Kept != r.Summarised+n.Saved+n.Incomplete {
		t.Errorf("%+v", r)
	}
	var cutDown uint64
	for _, b := range run.Blocks {
		cutDown += b.Sheet.Select(isQuarantinedSummary).Len()
	}
	if r := mustRun(t, unseeded); r.Found > 0 || cutDown == 0 || r.Rejudged != n.Saved+n.Incomplete-cutDown {
		t.Errorf("with no seed: %+v", r)
	}
}

// Each of these is archived as if it were right. Most must be found without a seed too, as on a real detector.
func TestWrongSummariesAreFound(t *testing.T) {
	type block = archivetest.Block
	flip := func(from parcel.Reason, change func(*parcel.Verdict)) func(*testing.T, *block) {
		return func(t *testing.T, b *block) {
			v := b.First(t, from)
			change(&v)
			b.Replace(v)
		}
	}
	at := func(reason parcel.Reason, change func(b *block, i int)) func(*testing.T, *block) {
		return func(t *testing.T, b *block) { change(b, b.Place(b.First(t, reason).First)) }
	}
	edit := func(reason parcel.Reason, change func(*summary.Summary)) func(*testing.T, *block) {
		return func(t *testing.T, b *block) {
			e, s := &b.Events[b.Place(b.First(t, reason).First)], summary.Summary{}
			if err := s.Decode(slices.Clone(e.Summary)); err != nil {
				t.Fatal(err)
			}
			change(&s)
			e.Summary = s.Append(nil)
		}
	}
	changeValue := func(s *summary.Summary) {
		s.Tables[slices.IndexFunc(s.Tables, func(t summary.Table) bool { return t.Rows > 0 })].Values[0] ^= 1
	}
	for name, c := range map[string]struct {
		spoil     func(*testing.T, *block)
		want      string
		needsSeed bool
	}{
		"lost":                   {spoil: at(parcel.Summarised, func(b *block, i int) { b.Events = slices.Delete(b.Events, i, i+1) }), want: "lacks events"},
		"lost beside its event":  {spoil: at(parcel.Saved, func(b *block, i int) { b.Events[i].Summary = nil }), want: "lacks its summary"},
		"doubled":                {spoil: at(parcel.Summarised, func(b *block, i int) { b.Events = slices.Insert(b.Events, i, b.Events[i]) }), want: "twice"},
		"not held":               {spoil: flip(parcel.Summarised, func(v *parcel.Verdict) { v.Held = false }), want: "no summary of them is held"},
		"of a quarantined event": {spoil: at(parcel.Incomplete, func(b *block, i int) { b.Events[i].Summary = summary.Begin(nil, 0) }), want: "which no stream keeps"},
		"all that quarantine has of a saved event": {spoil: flip(parcel.Saved, func(v *parcel.Verdict) {
			v.Reason, v.Boards = parcel.Incomplete, []uint16{9}
		}), want: "which is not what its lines keep"},
		"cut short":            {spoil: at(parcel.Summarised, func(b *block, i int) { b.Events[i].Summary = b.Events[i].Summary[:9] }), want: "is malformed"},
		"a table short":        {spoil: edit(parcel.Summarised, func(s *summary.Summary) { s.Tables = s.Tables[1:] }), want: "does not have the tables"},
		"a table failed":       {spoil: edit(parcel.Summarised, func(s *summary.Summary) { s.Tables[0].Failed = true }), want: "does not have the tables"},
		"another time":         {spoil: edit(parcel.Summarised, func(s *summary.Summary) { s.BeamNs++ }), want: "another beam time"},
		"a wrong value":        {spoil: edit(parcel.Summarised, changeValue), want: "another summary", needsSeed: true},
		"a wrong value, saved": {spoil: edit(parcel.Saved, changeValue), want: "another summary"},
		"a board short": {spoil: at(parcel.Summarised, func(b *block, i int) {
			e, _ := event.Parse(b.Events[i].Data, archivetest.Number, b.Events[i].ID, 24)
			b.Events[i].Data = e.Fragment(3)
		}), want: "has boards 3 in"},
		"a board altered":            {spoil: at(parcel.Summarised, func(b *block, i int) { b.Events[i] = forge(b.Events[i], 5, 0) }), want: "differ from those that the beam made", needsSeed: true},
		"also rejected by stage two": {spoil: flip(parcel.Summarised, func(v *parcel.Verdict) { v.Reason = parcel.Stage2 }), want: "and yet have a summary"},
		"also prescaled":             {spoil: flip(parcel.Summarised, func(v *parcel.Verdict) { v.Reason = parcel.Prescaled }), want: "and yet have a summary"},
		"taken for a rejection": {spoil: flip(parcel.Summarised, func(v *parcel.Verdict) {
			v.Outcome, v.Held = parcel.Outcome{Reason: parcel.Stage2, Passed: v.Passed}, false
		}), want: "gives rejected/summarised", needsSeed: true},
		"not owed to a saved event": {spoil: flip(parcel.Saved, func(v *parcel.Verdict) { v.Summaries = "" }), want: "its lines give one to [scouting]"},
		"missing from the whole share": {spoil: func(t *testing.T, b *block) {
			v := b.Sheet.Verdicts[slices.IndexFunc(b.Sheet.Verdicts, func(v parcel.Verdict) bool { return v.Reason == parcel.Saved && v.Streams == v.Summaries })]
			v.Range, v.Reason, v.Streams = ids.One(v.First), parcel.Summarised, ""
			b.Replace(v)
			stored := &b.Events[b.Place(v.First)]
			e, _ := event.Parse(stored.Data, archivetest.Number, v.First, 24)
			stored.Data = parcel.AppendFragments(nil, &e, parcel.SetOf(3, 4))
		}, want: "the whole shares give [scouting]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := runWithSummaries(t)
			c.spoil(t, &run.Blocks[1])
			all := config(run, run.Serve(t))
			wantViolation(t, mustRun(t, all), c.want)
			if all.Scenario, all.Source = nil, nil; !c.needsSeed {
				wantViolation(t, mustRun(t, all), c.want)
			}
		})
	}
}

func TestEachCopyOfASummaryIsRead(t *testing.T) {
	run := runWithSummaries(t)
	c, b := run.Serve(t), &run.Blocks[1]
	c.Damage(t, 1, 1, parcel.Stored{Data: b.Events[b.Place(b.First(t, parcel.Summarised).First)].Summary})
	c.Edit(func(_ *model.RunInfo, blocks []model.Block) []model.Block {
		blocks[0].Archive.Stores = blocks[0].Archive.Stores[:1]
		return blocks
	})
	r := mustRun(t, config(run, c))
	wantViolation(t, r, "block 1: the events on "+c.Block(1).Archive.Stores[1])
	wantViolation(t, r, "not in two racks")
}
