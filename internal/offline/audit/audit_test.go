package audit_test

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/audit"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestMain(m *testing.M) {
	judge.ChildMain()
	os.Exit(m.Run())
}

func config(run *archivetest.Run, c *archivetest.Cluster) audit.Config {
	return audit.Config{Reader: c.Reader, Scenario: &run.Scenario, Source: run.Source, Run: archivetest.Number, Workers: 2}
}

func mustRun(t *testing.T, c audit.Config) audit.Result {
	t.Helper()
	result, err := audit.Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func wantViolation(t *testing.T, r audit.Result, words string) {
	t.Helper()
	if !slices.ContainsFunc(r.Violations, func(v string) bool { return strings.Contains(v, words) }) {
		t.Errorf("no violation says %q; there are %q", words, r.Violations)
	}
}

func TestSoundRunPassesWholeAndInShards(t *testing.T) {
	run := archivetest.Example(t)
	c := config(run, run.Serve(t))
	whole := mustRun(t, c)
	n := whole.Totals
	if whole.Found > 0 || whole.Blocks != 4 || whole.Events != 900 || n.Rejected+n.Saved != 900 {
		t.Fatalf("%+v", whole)
	}
	if n.Debug == 0 || n.Incomplete == 0 || len(n.Prescaled) == 0 || whole.Kept != n.Saved+n.Incomplete || whole.Copies != 2*whole.Kept {
		t.Errorf("the example lacks a kind of event, or copies went unread: %+v", whole)
	}
	if whole.Rejudged <= n.Stage1Passed+n.Debug {
		t.Errorf("judged %d events again, of %d that passed stage one", whole.Rejudged, n.Stage1Passed)
	}
	sum := audit.Result{Violations: []string{}}
	for c.Shards = 2; c.Shard < c.Shards; c.Shard++ {
		sum.Add(mustRun(t, c))
	}
	if !reflect.DeepEqual(sum, whole) {
		t.Errorf("the shards add up to %+v, not %+v", sum, whole)
	}
}

// forge changes one hit of an event and mends its checksum.
func forge(e parcel.Stored, boards int, lateNs int64) parcel.Stored {
	parsed, _ := event.Parse(e.Data, archivetest.Number, e.ID, boards)
	last := parsed.Fragment(boards - 1)
	payload := slices.Clone(parsed.Payload(boards - 1))
	payload[0] ^= 1
	e.Data = event.AppendFragment(slices.Clone(e.Data[:len(e.Data)-len(last)]), uint16(boards-1), archivetest.Number, e.ID, parsed.BeamTime()+lateNs, payload)
	return e
}

// Each of these is archived as if it were right, with checksums and ledger
// counts to match, so only the audit's own reasoning can find it.
func TestWrongContentsAreFound(t *testing.T) {
	type block = archivetest.Block
	flip := func(from parcel.Reason, change func(*parcel.Verdict)) func(*testing.T, *block) {
		return func(t *testing.T, b *block) {
			v := b.First(t, from)
			change(&v)
			b.Replace(v)
		}
	}
	atSaved := func(change func(b *block, i int)) func(*testing.T, *block) {
		return func(t *testing.T, b *block) { change(b, b.Place(b.First(t, parcel.Saved).First)) }
	}
	reject := func(v *parcel.Verdict) {
		*v = parcel.Verdict{Range: v.Range, Outcome: parcel.Outcome{Reason: parcel.Stage1}}
	}
	for name, c := range map[string]struct {
		spoil func(*testing.T, *block)
		want  string
	}{
		"saved event removed": {atSaved(func(b *block, i int) { b.Events = slices.Delete(b.Events, i, i+1) }), "lacks events"},
		"saved event doubled": {atSaved(func(b *block, i int) { b.Events = slices.Insert(b.Events, i, b.Events[i]) }), "twice"},
		"saved event altered": {atSaved(func(b *block, i int) { b.Events[i] = forge(b.Events[i], 24, 0) }), "differs from the one that the beam made"},
		"extra event": {func(_ *testing.T, b *block) {
			b.Events = append(b.Events, parcel.Stored{ID: b.Cut.End, Data: b.Events[0].Data})
		}, "which the sheet does not keep"},
		"quarantined event altered": {func(t *testing.T, b *block) {
			e := &b.Events[b.Place(b.First(t, parcel.Incomplete).First)]
			e.Data = append(slices.Clone(e.Data), make([]byte, 8)...)
		}, "differs from the one that the beam made"},
		"decision missing, count right": {func(t *testing.T, b *block) {
			v := b.First(t, parcel.Stage1)
			b.Forget(v.Range)
			v.Range = ids.One(b.Cut.End)
			b.Sheet.Add(v)
		}, "have no decision"},
		"saved flipped to rejected": {flip(parcel.Saved, func(v *parcel.Verdict) {
			v.Outcome, v.Held = parcel.Outcome{Reason: parcel.Stage2, Passed: v.Passed}, false
		}), "gives saved"},
		"saved flipped to stage one": {flip(parcel.Saved, reject), "gives saved"},
		"rejected flipped to saved":  {flip(parcel.Stage2, func(v *parcel.Verdict) { v.Reason, v.Fired = parcel.Saved, v.Passed }), "gives rejected"},
		"another line fired":         {flip(parcel.Saved, func(v *parcel.Verdict) { v.Fired = parcel.SetOfWord(v.Fired.Word() ^ 1) }), "is recorded as saved"},
		"dropped without the lot":    {flip(parcel.Prescaled, func(v *parcel.Verdict) { v.Reason, v.Streams = parcel.Stage2, "" }), "gives rejected/prescaled"},
		"protected event dropped":    {flip(parcel.Prescaled, func(v *parcel.Verdict) { v.Passed = v.Passed.Union(parcel.SetOf(0)) }), "protected stream muons"},
		"rejected, yet held":         {flip(parcel.Stage2, func(v *parcel.Verdict) { v.Held = true }), "are held, though"},
		"left parked":                {flip(parcel.Stage2, func(v *parcel.Verdict) { v.Reason = parcel.Parked }), "still parked"},
		"spoiled event judged":       {flip(parcel.Incomplete, reject), "was spoiled"},
		"wrong board blamed":         {flip(parcel.Incomplete, func(v *parcel.Verdict) { v.Boards = []uint16{v.Boards[0] ^ 1} }), "those spoiled or lost"},
		"not in quarantine":          {flip(parcel.Incomplete, func(v *parcel.Verdict) { v.Fired, v.Held = parcel.SetOf(0), false }), "not in quarantine"},
		"quarantine's physics missed": {func(t *testing.T, b *block) {
			v := b.Sheet.Verdicts[slices.IndexFunc(b.Sheet.Verdicts, func(v parcel.Verdict) bool { return len(v.Boards) > 0 && !v.Passed.Empty() })]
			b.Replace(parcel.Verdict{Range: v.Range, Outcome: parcel.Outcome{Reason: parcel.Incomplete}, Boards: v.Boards})
		}, "gives rejected/incomplete (stage one"},
		"samples beyond the budget": {func(_ *testing.T, b *block) {
			for _, r := range b.Sheet.Select(func(v *parcel.Verdict) bool { return v.Reason == parcel.Saved }) {
				b.Replace(parcel.Verdict{Range: r, Outcome: parcel.Outcome{Reason: parcel.Stage2}})
			}
		}, "that the menu did not select"},
		"two collisions in one event": {atSaved(func(b *block, i int) { b.Events[i] = forge(b.Events[i], 24, 1) }), "beam times disagree"},
		"unexamined without cause":    {flip(parcel.Stage1, func(v *parcel.Verdict) { v.Unexamined = parcel.SetOf(0) }), "has no such prescale"},
		"partly built at leisure":     {flip(parcel.Stage1, func(v *parcel.Verdict) { v.Partly = true }), "partly built"},
		"another mask":                {func(_ *testing.T, b *block) { b.Sheet.Masked = parcel.SetOf(3) }, "boards [3] masked, but the ledger"},
		"poison rejected":             {flip(parcel.Debug, reject), "was made to break"},
		"neighbour in debug":          {flip(parcel.Saved, func(v *parcel.Verdict) { v.Outcome = parcel.Outcome{Reason: parcel.Debug} }), "not made to break"},
		"another level":               {func(_ *testing.T, b *block) { b.Sheet.Level++ }, "but the ledger has menu"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := archivetest.Example(t)
			c.spoil(t, &run.Blocks[1])
			all := config(run, run.Serve(t))
			all.Sample = 1
			wantViolation(t, mustRun(t, all), c.want)
		})
	}
}

func TestWrongLedgerIsFound(t *testing.T) {
	for want, spoil := range map[string]func(blocks []model.Block) []model.Block{
		"not in two racks":          func(b []model.Block) []model.Block { b[0].Archive.Stores = b[0].Archive.Stores[:1]; return b },
		"the ledger counts":         func(b []model.Block) []model.Block { b[1].Counts.Saved++; return b },
		"still open":                func(b []model.Block) []model.Block { b[2].State = model.Open; return b },
		"the block before it ends":  func(b []model.Block) []model.Block { b[1].First++; return b },
		"the beam made [300,600)":   func(b []model.Block) []model.Block { b[1].End++; b[2].First++; return b },
		"the beam made 900 events":  func(b []model.Block) []model.Block { return b[:2] },
		"[0,300) have no decision":  func(b []model.Block) []model.Block { b[0].Archive = nil; return b },
		"damaged with 0 events of ": func(b []model.Block) []model.Block { b[0].State = model.Damaged; return b },
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			run := archivetest.Example(t)
			c := run.Serve(t)
			c.Edit(func(_ *model.RunInfo, blocks []model.Block) []model.Block { return spoil(blocks) })
			wantViolation(t, mustRun(t, config(run, c)), want)
		})
	}
}

// The other copy is sound in each case, and must not cover for the bad one.
func TestEachCopyIsReadByItself(t *testing.T) {
	run := archivetest.Example(t)
	c := run.Serve(t)
	c.Damage(t, 0, 1, run.Blocks[0].Events[0])
	if err := os.Remove(c.Path(1, 0)); err != nil {
		t.Fatal(err)
	}
	noSeed := config(run, c)
	noSeed.Scenario, noSeed.Source = nil, nil
	r := mustRun(t, noSeed)
	wantViolation(t, r, "block 0: the events on "+c.Block(0).Archive.Stores[1])
	wantViolation(t, r, "block 1: the sheet on "+c.Block(1).Archive.Stores[0])
	if r.Found != 2 || r.Rejudged != r.Kept {
		t.Errorf("%+v", r)
	}
}

func TestLostReadoutMustBeAllowed(t *testing.T) {
	run := archivetest.Example(t)
	b := &run.Blocks[0]
	lost := sitefile.Local(run.Scenario, t.TempDir()).Of(site.Readout)[1]
	v := b.First(t, parcel.Saved)
	stored := &b.Events[b.Place(v.First)]
	e, _ := event.Parse(stored.Data, archivetest.Number, v.First, 24)
	stored.Data = stored.Data[:e.Offsets[lost.FirstBoard]]
	e, _ = event.Parse(stored.Data, archivetest.Number, v.First, 24)
	v.Outcome, v.Boards = parcel.Outcome{Reason: parcel.Incomplete}, e.Missing()
	b.Replace(v)
	b.Replace(parcel.Verdict{Range: ids.Range{First: 290, End: 300}, Outcome: parcel.Outcome{Reason: parcel.DeadTime}})

	c := config(run, run.Serve(t))
	refused := mustRun(t, c)
	wantViolation(t, refused, fmt.Sprintf("event %d lacks boards %d-23, all of a readout", v.First, lost.FirstBoard))
	if refused.Found != 1 {
		t.Errorf("what did arrive is intact, but the audit found %q", refused.Violations)
	}
	c.ReadoutLost = true
	if r := mustRun(t, c); r.Found > 0 || r.Totals.DeadTime != 10 {
		t.Errorf("%+v", r)
	}
}

func TestFatalEventsDoNotEndTheAudit(t *testing.T) {
	sc := archivetest.Scenario()
	sc.Bad.Poison, sc.Bad.Fatal = 0, 0.002
	run, err := archivetest.Take(sc)
	if err != nil {
		t.Fatal(err)
	}
	if r := mustRun(t, config(run, run.Serve(t))); r.Found > 0 || r.Totals.Debug == 0 {
		t.Errorf("%+v", r)
	}
}

func TestViolationsAreBounded(t *testing.T) {
	run := archivetest.Example(t)
	c := config(run, run.Serve(t))
	run.Scenario.Seed, c.Source = run.Scenario.Seed+1, nil
	if r := mustRun(t, c); r.Found < 100 || len(r.Violations) > 30 {
		t.Errorf("found %d violations and listed %d", r.Found, len(r.Violations))
	}
}

// BenchmarkFiveMillionEvents audits 40 s of full-size events at 125,000 a second.
func BenchmarkFiveMillionEvents(b *testing.B) {
	sc := scenario.Default()
	sc.Rate, sc.Beam = 125_000, []profile.Phase{{For: 40 * time.Second, Rate: 1}}
	sc.Menu.LowPriority = 0 // nothing is prescaled, so all that passes stage one needs stage two
	run, err := archivetest.Take(sc)
	if err != nil {
		b.Fatal(err)
	}
	c := audit.Config{Reader: run.Serve(b).Reader, Scenario: &sc}
	for b.Loop() {
		r, err := audit.Run(b.Context(), c)
		if err != nil || r.Found > 0 {
			b.Fatal(r.Violations, err)
		}
		b.ReportMetric(float64(r.Totals.Stage1Passed), "parked")
		b.ReportMetric(float64(r.Rejudged), "rejudged")
	}
}

func TestEachShareOfABlockIsAuditedUnderItsOwnMenu(t *testing.T) {
	run := archivetest.Example(t)
	second := run.Split().Second
	c := run.Serve(t)
	seeded, unseeded := config(run, c), config(run, c)
	seeded.Sample, unseeded.Scenario, unseeded.Source = 1, nil, nil
	if r := mustRun(t, seeded); r.Found > 0 || r.Rejudged != 900 || r.Copies != 2*r.Kept {
		t.Errorf("%+v", r)
	}
	if r := mustRun(t, unseeded); r.Found > 0 || r.Rejudged < r.Totals.Saved {
		t.Errorf("with no seed: %+v", r)
	}

	hidden := c.Block(0)
	hidden.Shares = nil
	c.Set(hidden)
	wantViolation(t, mustRun(t, seeded), "its sheets have 2 settings")

	second.Sheet.Menu, second.Sheet.Level = run.Menus[0].Version, 2
	seeded.Reader = run.Serve(t).Reader
	wantViolation(t, mustRun(t, seeded), "is recorded as")
}
