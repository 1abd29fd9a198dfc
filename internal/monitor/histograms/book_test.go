package histograms

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/siteversion"
)

// rig is a leader's book, with the quorum's records and the ledger's menus.
type rig struct {
	*Book
	t       *testing.T
	records map[string][]byte
	menus   map[string]*menu.Menu
	given   map[string]model.FamilyHistograms
	version string
	now     time.Time
	reports uint64
	site    siteversion.Version
	block   uint64 // of the next report
	written int    // by the last commit
}

const oneBin = "pt: {of: toy_particles, x: pt, bins: [1, 0, 1]}"

func newRig(t *testing.T, histograms string) *rig {
	r := &rig{t: t, records: map[string][]byte{}, menus: map[string]*menu.Menu{}, given: map[string]model.FamilyHistograms{}, now: time.Unix(1e9, 0)}
	r.site = siteversion.Fourth
	r.newLeader()
	r.put(histograms)
	return r
}

func (r *rig) newLeader() {
	r.Book = NewBook(Config{
		Get:  func(key string) ([]byte, error) { return r.records[key], nil },
		Menu: func(version string) (*menu.Menu, error) { return r.menus[version], nil }, Log: slog.New(slog.DiscardHandler),
		SiteVersion: func() siteversion.Version { return r.site },
		Family: func(family string) (model.FamilyHistograms, bool) {
			record, edited := r.given[family]
			return record, edited
		},
	})
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// put stores the toy menu with these histograms. The ledger keeps a version's first text.
func (r *rig) put(histograms string) { r.putMenu(menutest.Text, histograms) }

func (r *rig) putMenu(lines, histograms string) {
	m := menutest.Parse(r.t, lines+"histograms: {"+histograms+"}")
	if r.version = m.Version; r.menus[m.Version] == nil {
		r.menus[m.Version] = m
	}
	watch, err := m.WatchText()
	r.must(err)
	r.given[m.Family()] = r.given[m.Family()].Edited(watch, r.now)
	r.ForgetDeclared()
	r.commit()
}

// commit also lets five seconds pass.
func (r *rig) commit() {
	r.Save(r.now)
	c := r.Changes()
	maps.Copy(r.records, c.Puts)
	r.written = 0
	for _, record := range c.Puts {
		r.written += len(record)
	}
	for _, key := range c.Deletes {
		delete(r.records, key)
	}
	c.Committed()
	r.now = r.now.Add(RecentStep)
}

func (r *rig) specs(version string) []histogram.Spec {
	declared, err := r.Declared(version)
	r.must(err)
	return declared.Specs
}

// report has that many events, each of which is in the first bin of every histogram.
func (r *rig) report(run ids.Run, events uint64) nodeapi.HistogramReport {
	part := nodeapi.HistogramCounts{Run: run, Menu: r.version, Blocks: ids.One(r.block)}
	for _, s := range r.specs(r.version) {
		part.Counts = histogram.Append(part.Counts, s.ID(), events, 4*events, []uint64{0, events})
	}
	r.reports++
	return nodeapi.HistogramReport{Node: "farm-0", Boot: 1, Number: r.reports, Parts: []nodeapi.HistogramCounts{part}}
}

func (r *rig) add(report nodeapi.HistogramReport) Saved {
	saved, err := r.Add(report, r.now)
	r.must(err)
	return saved
}

func (r *rig) find(q userapi.HistogramQuery) model.RunHistograms {
	found, err := r.Find(q, r.now)
	r.must(err)
	return found
}

func (r *rig) want(q userapi.HistogramQuery, want string) {
	r.t.Helper()
	var got []string
	for _, h := range r.find(q).Histograms {
		if got = append(got, fmt.Sprint(h.Spec.Name, " ", h.Events, h.Cells)); h.Reference != nil {
			got = append(got, fmt.Sprint("run ", h.Reference.Run, h.Reference.Cells))
		}
	}
	if strings.Join(got, ", ") != want {
		r.t.Errorf("%+v gives %q, want %q", q, got, want)
	}
}

func isCommitted(saved Saved) bool {
	return !slices.ContainsFunc(saved, func(s *save) bool { return !s.committed() })
}

func TestCountsAreConfirmedOnlyOnceTheNextLeaderHasThem(t *testing.T) {
	r := newRig(t, oneBin)
	first := r.report(3, 10)
	if saved, again := r.add(first), r.add(first); isCommitted(saved) || isCommitted(again) {
		t.Error("counts are confirmed before any commit")
	} else if r.commit(); !isCommitted(saved) || !isCommitted(again) {
		t.Error("counts are not confirmed by their commit")
	}
	second := r.report(3, 5)
	r.add(second)
	r.want(userapi.HistogramQuery{}, "pt 15 [0 15 0]")
	r.newLeader()
	r.want(userapi.HistogramQuery{Run: 3}, "pt 10 [0 10 0]")
	r.add(second)
	r.want(userapi.HistogramQuery{Run: 3}, "pt 15 [0 15 0]")
	r.want(userapi.HistogramQuery{Run: 2}, "")
}

func TestAVersionHasTheHistogramsThatItWasGivenLast(t *testing.T) {
	r := newRig(t, oneBin)
	off, err := r.menus[r.version].WithOff(menutest.Soft)
	r.must(err)
	r.menus[off.Version] = off
	r.add(r.report(1, 10))
	underWay := r.report(1, 1)
	r.put(strings.Replace(oneBin, "[1,", "[2,", 1))
	r.newLeader()
	if bins := r.specs(off.Version)[0].Axes[0].Bins; bins != 2 {
		t.Errorf("with a line off, the menu's histogram has %d bins", bins)
	}
	r.add(underWay)
	r.add(r.report(1, 3))
	r.want(userapi.HistogramQuery{}, "pt 3 [0 3 0 0], pt~1 11 [0 11 0]")
	if r.put(""); len(r.specs(r.version)) > 0 {
		t.Error("histograms that were taken out are still declared")
	}
	clear(r.given)
	if r.newLeader(); len(r.specs(r.version)) != 1 {
		t.Error("until an edit, the stored text's histograms do not count")
	}
}

func TestRecentCountsAndReferences(t *testing.T) {
	r := newRig(t, oneBin+", named: {of: toy_sum, x: sum, bins: [1, 0, 1], reference: 1}")
	for run := range ids.Run(3) {
		r.add(r.report(2*run+1, uint64(run+1)))
	}
	r.want(userapi.HistogramQuery{Compare: true}, "named 3 [0 3 0], run 1 [0 1 0], pt 3 [0 3 0], run 3 [0 2 0]")
	r.want(userapi.HistogramQuery{Run: 1, Compare: true, Reference: 5, Limit: 1}, "named 1 [0 1 0], run 5 [0 3 0]")
	r.want(userapi.HistogramQuery{Run: 1, Compare: true, Names: []string{"p*"}}, "pt 1 [0 1 0]")
	for range 20 {
		r.commit()
		r.add(r.report(5, 100))
	}
	r.want(userapi.HistogramQuery{Names: []string{"pt"}}, "pt 2003 [0 2003 0]")
	r.want(userapi.HistogramQuery{Names: []string{"pt"}, Recent: 12 * time.Second}, "pt 300 [0 300 0]")
	if span := r.find(userapi.HistogramQuery{Recent: 12 * time.Second}).Span; span != 10*time.Second || len(r.runs[5].recent) > 14 {
		t.Errorf("the span is %v, of %d steps", span, len(r.runs[5].recent))
	}
}

func TestEligibleEventsAreKeptEvenIfAllWereSkipped(t *testing.T) {
	r := newRig(t, oneBin)
	skipped := r.report(1, 0)
	skipped.Parts[0].Counts = histogram.Append(nil, r.specs(r.version)[0].ID(), 0, 9, nil)
	r.add(skipped)
	r.add(r.report(2, 10))
	if h := r.find(userapi.HistogramQuery{Recent: RecentStep}).Histograms[0]; h.Eligible != 40 {
		t.Errorf("the recent counts are %+v", h)
	}
	r.commit()
	r.newLeader()
	first, second := r.find(userapi.HistogramQuery{Run: 1}).Histograms[0], r.find(userapi.HistogramQuery{Compare: true}).Histograms[0]
	if first.Events != 0 || first.Eligible != 9 || second.Eligible != 40 || second.Reference != nil {
		t.Errorf("the runs have %+v and %+v", first, second)
	}
}

func atEachSiteVersion(t *testing.T, histograms string, test func(*rig)) {
	for _, version := range []siteversion.Version{siteversion.Third, siteversion.Fourth} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			r := newRig(t, histograms)
			r.site = version
			test(r)
		})
	}
}

func TestANewLeaderCountsEachPartOfAReportOnce(t *testing.T) {
	atEachSiteVersion(t, oneBin, func(r *rig) {
		r.add(r.report(4, 1))
		r.commit()
		unanswered := r.report(3, 10)
		unanswered.Parts = slices.Concat(unanswered.Parts, unanswered.Parts, r.report(4, 5).Parts)
		r.add(unanswered)
		r.runs[4].due = r.now.Add(time.Second) // so the leader commits only one of the two runs
		r.commit()
		r.newLeader()
		r.want(userapi.HistogramQuery{Run: 4}, "pt 1 [0 1 0]")
		r.add(unanswered)
		r.want(userapi.HistogramQuery{Run: 3}, "pt 20 [0 20 0]")
		r.want(userapi.HistogramQuery{Run: 4}, "pt 6 [0 6 0]")
		unanswered.Boot++
		r.add(unanswered)
		r.want(userapi.HistogramQuery{Run: 4}, "pt 11 [0 11 0]")
	})
}

func TestANodeThatIsLeavingDoesNotWaitForTheNextSave(t *testing.T) {
	r := newRig(t, oneBin)
	r.add(r.report(1, 1))
	r.commit()
	report := r.report(1, 1)
	r.runs[1].due = r.now.Add(longestGap)
	if r.add(report); r.Save(r.now) {
		t.Fatal("a save was not due")
	}
	report.Leaving = true
	if r.add(report); !r.Save(r.now) {
		t.Error("the counts are not saved at once")
	}
}

func otherLines(n int) string {
	return strings.Replace(menutest.Text, "pt > 10", fmt.Sprint("pt > ", 11+n), 1)
}

func TestTheFormOfTheLatestBlocksHasThePlainName(t *testing.T) {
	atEachSiteVersion(t, oneBin, func(r *rig) {
		first := r.version
		r.add(r.report(1, 1))
		r.putMenu(otherLines(0), strings.Replace(oneBin, "[1,", "[2,", 1))
		r.block = 5
		r.add(r.report(1, 2))
		backlog := r.report(1, 2)
		r.want(userapi.HistogramQuery{}, "pt 2 [0 2 0 0], pt~1 1 [0 1 0]")
		r.version, r.block, backlog.Node = first, 9, "farm-1"
		r.add(r.report(1, 10))
		r.add(backlog)
		r.commit()
		r.newLeader()
		r.want(userapi.HistogramQuery{}, "pt 11 [0 11 0], pt~1 4 [0 4 0 0]")
	})
}

func TestARunOfSiteVersionThreeGoesOnAfterTheUpgrade(t *testing.T) {
	r := newRig(t, oneBin)
	r.site = siteversion.Third
	r.add(r.report(1, 10))
	r.commit()
	var old struct {
		Histograms []struct{ Spec histogram.Spec }
	}
	if r.must(json.Unmarshal(r.records[runKey(1)], &old)); len(old.Histograms) != 1 || len(r.records) != 2 {
		t.Fatalf("the previous program finds %+v, in %d records", old, len(r.records))
	}
	r.site = siteversion.Fourth
	r.newLeader()
	r.put(oneBin + ", sum: {of: toy_sum, x: sum, bins: [1, 0, 1]}")
	r.add(r.report(1, 1))
	r.commit()
	r.newLeader()
	r.want(userapi.HistogramQuery{}, "pt 11 [0 11 0], sum 1 [0 1 0]")
}

func TestTheAlarmsGetEachRunsNewCountsOnce(t *testing.T) {
	r := newRig(t, oneBin+", sum: {of: toy_sum, x: sum, bins: [1, 0, 1], reference: 1, alarm: 5}")
	r.add(r.report(1, 7))
	r.TakeGrowth()
	for _, r.block = range []uint64{3, 5} {
		report := r.report(2, 10)
		r.add(report)
		r.add(report)
	}
	take := func() []changes.Growth { return slices.Concat(slices.Collect(r.TakeGrowth())...) }
	growth := take()
	if len(growth) != 1 || len(take()) > 0 {
		t.Fatalf("the growth is %+v", growth)
	}
	if g := growth[0]; g.Spec.Name != "sum" || g.Run != 2 || g.Menu != r.version || g.Events != 20 || g.Cells[1] != 20 || g.Blocks.Len() != 2 || g.Reference.Events != 7 {
		t.Errorf("the growth is %+v", g)
	}
	if pieces := growth[0].Pieces; len(pieces) != 2 || pieces[0].Blocks == pieces[1].Blocks || pieces[0].Sum.Events() != 10 {
		t.Errorf("its pieces are %+v", pieces)
	}
}

func TestCountsThatWereUnderWayAtAnEditReachARunThatHadNone(t *testing.T) {
	r := newRig(t, oneBin)
	first, second := r.report(1, 10), r.report(2, 5)
	r.put(strings.Replace(oneBin, "[1,", "[3,", 1))
	r.put(strings.Replace(oneBin, "[1,", "[2,", 1))
	third := r.report(2, 3)
	third.Node = "farm-1"
	for _, report := range []nodeapi.HistogramReport{third, first, second} {
		r.add(report)
	}
	r.want(userapi.HistogramQuery{Run: 1}, "pt 10 [0 10 0]")
	r.want(userapi.HistogramQuery{Run: 2}, "pt 3 [0 3 0 0], pt~1 5 [0 5 0]")
}

func TestANewLeaderTakesCountsThatWereUnderWayAtAnEdit(t *testing.T) {
	r := newRig(t, oneBin)
	first := r.report(1, 10)
	r.put(strings.Replace(oneBin, "[1,", "[3,", 1))
	second := r.report(2, 5)
	for range 20 { // as each start of a run does
		r.put(strings.Replace(oneBin, "[1,", "[2,", 1))
	}
	r.newLeader()
	r.add(first)
	r.add(second)
	r.add(r.report(2, 3))
	r.want(userapi.HistogramQuery{Run: 1}, "pt 10 [0 10 0]")
	r.want(userapi.HistogramQuery{Run: 2}, "pt 3 [0 3 0 0], pt~1 5 [0 5 0 0 0]")
}

func TestAFamilysEarlierHistogramsTakeBoundedRoom(t *testing.T) {
	for size, want := range map[int]int{10: 16, 100_000: 2, 1 << 20: 1} {
		var record model.FamilyHistograms
		for edit := range byte(30) {
			record = record.Edited(slices.Repeat([]byte{edit}, size), time.Time{})
		}
		if len(record.Earlier) != want || record.Earlier[0].Watch[0] != 28 {
			t.Errorf("%d earlier texts of %d bytes are kept", len(record.Earlier), size)
		}
	}
}

func TestTheAlarmsSumHasAnotherMenusCountsOnlyOnceTheyAreTaken(t *testing.T) {
	const watched = "sum: {of: toy_sum, x: sum, bins: [1, 0, 1], alarm: 5}"
	r := newRig(t, watched)
	r.add(r.report(1, 7))
	r.putMenu(otherLines(0), watched)
	r.add(r.report(1, 10))
	for _, want := range []uint64{10, 17} {
		found, err := r.WithAlarms(1, r.version)
		if r.must(err); found[0].Events != want || found[0].Cells[1] != want {
			t.Errorf("the sum is %+v, want %d events", found[0], want)
		}
		r.TakeGrowth()
	}
}
