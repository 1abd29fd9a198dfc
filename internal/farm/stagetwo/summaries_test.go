package stagetwo

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/siteversion"
)

var (
	pair       = toy{Pt: []float64{3, 4}}
	summarised = parcel.Outcome{Reason: parcel.Summarised, Passed: menutest.Soft, Fired: menutest.Soft, Summaries: menutest.Extra}
)

// summaries decodes those of a committed segment.
func (n *node) summaries(c nodeapi.Commit) map[uint64]summary.Summary {
	all := map[uint64]summary.Summary{}
	n.check(n.stores.Scan(n.t.Context(), c.Segment, c.Stores, nil, func(_ ids.Fill, e parcel.Stored) error {
		if len(e.Summary) == 0 {
			return nil
		}
		var s summary.Summary
		err := s.Decode(slices.Clone(e.Summary))
		all[e.ID] = s
		return err
	}))
	return all
}

func TestEventsAreCutDownOnceAndThenCopied(t *testing.T) {
	for keep, data := range map[string][]byte{"keep: {tables: toy_sum}": {}, "keep: {tables: toy_sum, boards: 1}": pair.View(1, 1).Fragment(1)} {
		t.Run(keep, func(t *testing.T) {
			n := start(t)
			n.menu = menutest.Parse(t, menutest.Keeping(keep))
			built := n.built(1, 0, span(0, 6), parcel.Parked, map[uint64]toy{1: pair, 2: wanted, 3: dud})
			lacking := pair.View(1, 6).Fragment(0)
			wantedLacking := wanted.View(1, 7).Fragment(0)
			built.Sheet.Add(parcel.Verdict{Range: span(6, 8), Outcome: parcel.Outcome{Reason: parcel.Parked}, Boards: []uint16{1}, Held: true})
			built.Events = append(built.Events, parcel.Stored{ID: 6, Data: lacking}, parcel.Stored{ID: 7, Data: wantedLacking})
			result := do[nodeapi.Commit](n, toJudge(n.put(built)))
			archive := do[nodeapi.Commit](n, nodeapi.Task{
				Kind: nodeapi.Archive, Fill: 1, Cut: model.BlockCut{End: 8, Menu: n.menu.Version}, Inputs: []model.Source{{Segment: result.Segment, Stores: result.Stores}},
			})
			both := saved
			both.Summaries = menutest.Extra
			for _, commit := range []nodeapi.Commit{result, archive} {
				o, all := n.read(commit), n.summaries(commit)
				o.expect(1, 1, summarised, false, data)
				o.expect(1, 2, both, false, wanted.Bytes(1, 2))
				o.expect(1, 3, failed, false, nil)
				o.expect(1, 6, parcel.Outcome{Reason: parcel.Incomplete, Passed: menutest.Soft, Fired: menutest.Soft, Streams: menutest.Extra, Summaries: menutest.Extra}, false, []byte{})
				o.expect(1, 7, parcel.Outcome{Reason: parcel.Incomplete, Passed: menutest.Hard, Fired: menutest.Hard, Streams: menutest.Physics.Union(menutest.Extra)}, false, wantedLacking)
				if len(all) != 3 || all[6].Tables[0].At(0, 0) != 7 || all[1].Tables[0].At(0, 0) != 7 || all[2].Tables[0].At(0, 0) != 30 {
					t.Errorf("%v has the summaries %+v", commit.Segment, all)
				}
			}
			if c := archive.Counts; c.Summaries != 2 || c.Saved != 1 || c.Rejected != 7 || !slices.Equal(c.StreamSummaries, []uint64{2}) {
				t.Errorf("the block counts %+v", c)
			}
		})
	}
}

func TestAKeptTableThatFailsWithoutABoardQuarantinesNoWholeEvent(t *testing.T) {
	const text = `name: needy
streams: {extra: {priority: protected, keep: {tables: toy_fragile}}, physics: {priority: protected}}
lines: [{name: every, stream: %s, sample: 1}]`
	lacking, line := toy{Fault: menutest.Exhaust, InFragile: true}.View(1, 0).Fragment(1), parcel.SetOf(0)
	for streams, cutDown := range map[string]bool{"extra": true, "[extra, physics]": false} {
		t.Run(streams, func(t *testing.T) {
			n := start(t)
			n.menu = menutest.Parse(t, fmt.Sprintf(text, streams))
			built := n.built(1, 0, span(0, 0), parcel.Parked, nil)
			built.Sheet.Add(parcel.Verdict{Range: ids.One(0), Outcome: parcel.Outcome{Reason: parcel.Parked}, Boards: []uint16{0}, Held: true})
			built.Events = []parcel.Stored{{Data: lacking}}
			commit := do[nodeapi.Commit](n, toJudge(n.put(built)))
			want, data := parcel.Outcome{Reason: parcel.Incomplete, Passed: line, Fired: line, Failed: line, Streams: n.menu.StreamsOf(line)}, lacking
			if cutDown {
				want.Summaries, data = want.Streams, []byte{}
			}
			n.read(commit).expect(1, 0, want, false, data)
			if all := n.summaries(commit); (len(all) == 1 && all[0].Tables[0].Failed) != cutDown {
				t.Errorf("quarantine has the summaries %+v", all)
			}
		})
	}
}

func TestBeforeSiteVersionFourQuarantineKeepsAnEventWholeIfItsTableFails(t *testing.T) {
	var parked parcel.Sheet
	parked.Add(parcel.Verdict{Range: ids.One(0), Outcome: parcel.Outcome{Reason: parcel.Parked}, Boards: []uint16{1}, Held: true})
	failed := summarised
	failed.Reason, failed.Failed = parcel.Debug, failed.Fired
	for version, cutDown := range map[siteversion.Version]bool{siteversion.Third: false, siteversion.Fourth: true} {
		s, err := decide(parked, version, func(uint64) parcel.Verdict { return parcel.Verdict{Outcome: failed} })
		if v, _ := s.Find(0); err != nil || !v.Held || v.CutDown() != cutDown {
			t.Errorf("at site version %d the verdict is %+v: %v", version, v, err)
		}
	}
}

func TestASummaryHasTheBeamTimeAndNoMaskedBoard(t *testing.T) {
	n := start(t)
	n.menu = menutest.Parse(t, menutest.Keeping("keep: {boards: 0-1}"))
	built := n.built(1, 0, span(1, 2), parcel.Parked, map[uint64]toy{1: pair})
	first := event.AppendFragment(nil, 0, 1, 1, 777, pair.View(1, 1).Payload(0))
	built.Sheet.Masked, built.Events[0].Data = parcel.SetOf(1), event.AppendFragment(slices.Clone(first), 1, 1, 1, 777, make([]byte, 8))
	result := do[nodeapi.Commit](n, toJudge(n.put(built)))
	if n.read(result).expect(1, 1, summarised, false, first); n.summaries(result)[1].BeamNs != 777 {
		t.Errorf("the summaries are %+v", n.summaries(result))
	}
}

func TestAnEventWhoseKeptTableKillsItsWorkerIsSavedWithTheOtherTables(t *testing.T) {
	n := start(t)
	n.menu = menutest.Parse(t, menutest.Keeping("keep: {tables: [toy_fragile, toy_sum]}"))
	killer := toy{Pt: pair.Pt, Fault: menutest.Exit, InFragile: true}
	first := do[nodeapi.Commit](n, toJudge(n.put(n.built(1, 0, span(0, 4), parcel.Parked, map[uint64]toy{1: pair, 2: killer}))))
	if all := n.summaries(first); len(all) != 1 || len(all[1].Tables) != 2 {
		t.Errorf("before the suspect's trial, the summaries are %+v", all)
	}
	second := do[nodeapi.Commit](n, suspectsOf(first, nodeapi.Crash{EventRef: nodeapi.EventRef{Fill: 1, ID: 2}, Nodes: []string{"farm-1"}}))
	want := summarised
	want.Reason, want.Failed = parcel.Debug, menutest.Soft
	n.read(second).expect(1, 2, want, false, killer.Bytes(1, 2))
	if all := n.summaries(second); len(all) != 1 || !all[2].Tables[0].Failed || all[2].Tables[1].At(0, 0) != 7 {
		t.Errorf("after it, the summaries are %+v", all)
	}
}

func TestADisputedEventKeepsTheSummariesOfItsOtherLines(t *testing.T) {
	m := menutest.Parse(t, menutest.Keeping("keep: {tables: toy_sum}"))
	got := crossCheck(m, parcel.Outcome{Reason: parcel.Parked, Passed: m.AllLines()}, summarised, false)
	if got.Reason != parcel.Debug || got.Summaries != menutest.Extra || !got.Streams.Empty() || got.Failed != menutest.Hard {
		t.Errorf("got %+v", got)
	}
}

// summaryResults is like results, for one block in which every event that passes stage one has a summary of some size.
func summaryResults(t testing.TB, builders int, blockIDs uint64, size func(id uint64) int) (*shelf, *nodeapi.Task) {
	const sliceIDs = 1000
	stores, random := &shelf{files: map[segment.ID][]byte{}}, rand.New(rand.NewPCG(1, 2))
	task := &nodeapi.Task{Kind: nodeapi.Archive, Fill: 1, Cut: model.BlockCut{End: blockIDs}}
	for name := range uint64(builders) {
		p := parcel.Parcel{Sheet: parcel.Sheet{Fill: 1}}
		for first := name * sliceIDs; first < blockIDs; first += uint64(builders) * sliceIDs {
			for id, end := first, first+sliceIDs; id < end; {
				passes := min(id+random.Uint64N(59), end)
				p.Sheet.Add(parcel.Verdict{Range: span(id, passes), Outcome: rejected})
				if id = passes + 1; passes < end {
					p.Sheet.Add(parcel.Verdict{Range: ids.One(passes), Outcome: summarised, Held: true})
					p.Events = append(p.Events, parcel.Stored{ID: passes, Summary: fmt.Append(make([]byte, size(passes)), passes)})
				}
			}
		}
		records, b := segment.AppendParcel(nil, &p), segment.NewBuilder(segment.Result, name)
		if _, err := b.Feed(records); err != nil {
			t.Fatal(err)
		}
		stores.files[b.ID()] = slices.Concat(segment.AppendHeader(nil, segment.Result, name), records, b.Tail())
		task.Inputs = append(task.Inputs, model.Source{Segment: b.ID()})
	}
	return stores, task
}

func usualSize(uint64) int { return 200 }

// It measures the heap, and so does not run in parallel.
func TestMoreSummariesAreArchivedInHardlyMoreMemory(t *testing.T) {
	stores, task := summaryResults(t, 20, 300_000, usualSize)
	runtime.GC() // with the one in cost, this empties the pools of earlier tests, which would otherwise shrink under the measurement
	small, _ := stores.cost(t, task)
	stores, task = summaryResults(t, 20, 3_000_000, usualSize)
	if large, _ := stores.cost(t, task); large > 1.5*small {
		t.Errorf("a block takes %.1f MB, and one with ten times its summaries %.1f MB", small, large)
	}
}

func TestLargeSummariesAfterSmallOnesMakeNoLargeParcel(t *testing.T) {
	stores, task := summaryResults(t, 3, 120_000, func(id uint64) int { return 10 + int(id/80_000)*100_000 })
	var written uint64
	stores.onParcel = func(p *parcel.Parcel) {
		same := func(e parcel.Stored, id uint64) bool {
			return e.ID == id && bytes.HasSuffix(e.Summary, fmt.Append(nil, id))
		}
		if written += uint64(len(p.Events)); !slices.EqualFunc(p.Events, slices.Collect(each(p.Sheet.Held())), same) {
			t.Errorf("the parcel of %v has the wrong summaries", p.Sheet.IDs().Span())
		}
		if size := segment.EventBytes(p); size > parcelBytes+windowBytes {
			t.Errorf("a parcel has %d bytes", size)
		}
	}
	if commit := stores.archive(t, task); commit.Counts.Summaries != written || written < 3500 {
		t.Errorf("wrote %d summaries, and counted %d", written, commit.Counts.Summaries)
	}
}

// BenchmarkArchiveSummaries takes a production block, with a million summaries, from 2,000 results.
func BenchmarkArchiveSummaries(b *testing.B) {
	stores, task := summaryResults(b, 2000, 30_000_000, usualSize)
	held, _ := stores.cost(b, task)
	stores.onParcel = func(*parcel.Parcel) {}
	for b.Loop() {
		stores.archive(b, task)
	}
	b.ReportMetric(held, "MB-held")
}
