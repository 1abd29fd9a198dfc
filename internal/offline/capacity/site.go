package capacity

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/trial"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

// ForSite takes the rate, the boards, the nodes and their room from a site file.
func (n *Needs) ForSite(s *sitefile.File) {
	racks := map[int]bool{}
	for _, store := range s.Of(site.Store) {
		racks[store.Rack] = true
		n.DisksPerMachine = max(n.DisksPerMachine, len(s.Process(store)))
	}
	n.Scenario, n.Cabling = s.Scenario, model.DetectorOf(s.Site).Cabling
	n.Scenario.Rate, n.Scenario.Beam = s.PeakRate, scenario.Default().Beam
	n.Scenario.Cluster = scenario.Cluster{
		Readout: len(s.Of(site.Readout)), Farm: len(s.Of(site.Farm)), Store: len(s.Of(site.Store)), Control: len(s.Of(site.Control)), Racks: len(racks),
	}
	n.Scenario.Keeping = scenario.Keeping{ArchiveCopies: new(min(s.ArchiveCopies, len(racks))), ProtectedReserve: &s.ProtectedReserve, ScrubPeriod: &s.ScrubPeriod}
	n.setBoards(s.FragmentBytes)
	if !s.Synthetic() { // nothing is known of another detector's payloads
		n.PackingSaves = 0
	}
}

func (n *Needs) setBoards(bytes []float64) {
	n.BoardBytes, n.Scenario.Detector.EventBytes = bytes, int(math.Round(sum(bytes)))
}

const (
	// measuredEvents is the most that Measure judges, and fewestUnbiased the fewest that it prefers to all saved events.
	measuredEvents, fewestUnbiased = 5000, 100
)

// Measure takes the rate and the share that passes stage one from a finished run of the site. It takes
// sizes and times from the run's saved events, which it judges again under the run's first menu.
func (n *Needs) Measure(ctx context.Context, reader *archive.Reader, number ids.Run) error {
	run, err := reader.Run(ctx, number)
	if err != nil {
		return err
	}
	if !run.Drained || run.Totals.Rejected+run.Totals.Saved == 0 {
		return fmt.Errorf("run %d is not finished, or has no events", run.Number)
	}
	var mostInBlock, judged, passed uint64
	err = reader.EachBlock(ctx, archive.Query{Run: run.Number, Blocks: archive.AllBlocks}, func(b model.Block) error {
		mostInBlock = max(mostInBlock, b.Range().Len())
		for _, share := range b.EveryShare() {
			if c := share.Counts; !share.Early { // passes are counted only among whole events that every line has judged
				judged, passed = judged+c.Rejected+c.Saved-c.Incomplete-c.Debug, passed+c.Stage1Passed
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if judged == 0 {
		return fmt.Errorf("run %d has no whole event that every line judged, so it does not show the share that passes stage one; measure on another", run.Number)
	}
	typical, saved, err := tryRun(ctx, reader, run)
	if err != nil {
		return err
	}
	if len(typical.BoardBytes) != len(n.BoardBytes) {
		return fmt.Errorf("run %d has %d boards, and the site now has %d", run.Number, len(typical.BoardBytes), len(n.BoardBytes))
	}
	summaryBytes, err := meanSummaryBytes(ctx, reader, run)
	if err != nil {
		return err
	}
	n.KeptBytes = new((float64(run.Totals.Saved)*sum(saved.BoardBytes) + float64(run.Totals.Summaries)*summaryBytes) / float64(run.Totals.Rejected+run.Totals.Saved))
	n.setBoards(typical.BoardBytes)
	sc := &n.Scenario
	sc.Rate, sc.Menu.None, sc.Menu.Stage1Pass = float64(mostInBlock)/run.Block.Seconds(), false, float64(passed)/float64(judged)
	sc.Busy.Fraction, sc.Cost = 0, scenario.Cost{} // the times below are means
	micros := func(us float64) time.Duration { return time.Duration(us * float64(time.Microsecond)) }
	n.Stage1, n.Stage2 = micros(typical.Total.Stage1Micros), micros(saved.Total.Stage1Micros+saved.Total.Stage2Micros)
	kind := "unbiased"
	if !typical.Unbiased {
		kind = "saved (so perhaps larger and slower than most)"
	}
	n.Basis = append(n.Basis,
		fmt.Sprintf("run %d reached %s events/s, and %.3g%% passed stage one", run.Number, count(sc.Rate), 100*sc.Menu.Stage1Pass),
		fmt.Sprintf("%d %s events have %s each; on this machine stage one takes %v, and stage two %v",
			typical.Events, kind, size(float64(sc.Detector.EventBytes)), n.Stage1.Round(100*time.Nanosecond), n.Stage2.Round(time.Microsecond)))
	return nil
}

// meanSummaryBytes is what a summary adds to the saved events, as measured on the run's first summaries.
func meanSummaryBytes(ctx context.Context, reader *archive.Reader, run model.RunInfo) (float64, error) {
	var summaries, bytes uint64
	err := reader.EachBlock(ctx, archive.Query{Run: run.Number, Blocks: archive.AllBlocks, Sources: true}, func(b model.Block) error {
		if b.Counts.Summaries == 0 || summaries >= measuredEvents {
			return nil
		}
		c, err := reader.Read(ctx, b, archive.Summaries("").First(measuredEvents-summaries))
		for i := 0; err == nil && i < len(c.Shares); i++ {
			sheet := &c.Shares[i].Sheet
			if sheet.IDs().Len() == 0 {
				continue
			}
			err = reader.Scan(ctx, c, sheet.IDs())(func(e parcel.Stored) error {
				if v, _ := sheet.Find(e.ID); v.Reason != parcel.Summarised {
					e.Data = nil
				}
				summaries, bytes = summaries+1, bytes+uint64(e.Bytes())
				return nil
			})
		}
		return err
	})
	return float64(bytes) / float64(max(summaries, 1)), err
}

// tryRun judges all of the run's saved events. It also judges, as typical events, those of a stream that only blind
// lines feed, if such a stream has enough of them.
func tryRun(ctx context.Context, reader *archive.Reader, run model.RunInfo) (typical, saved trial.Report, err error) {
	m, err := reader.Menu(ctx, run.Menu)
	if err == nil {
		m, err = menu.ParseStored(m.Version, m.Text)
	}
	if err == nil {
		saved, err = trial.Run(ctx, trial.Menus{Tried: m}, reader, run.Number, "", measuredEvents)
	}
	if errors.Is(err, trial.ErrEmpty) {
		err = fmt.Errorf("run %d saved no event to measure; take one under a menu with a line that has only a `sample`", run.Number)
	}
	if err != nil {
		return typical, saved, err
	}
	for i, stream := range m.Streams {
		selects := func(l menu.Line) bool { return !l.Blind && slices.Contains(l.Streams, i) }
		if run.Totals.Streams[stream.Name] >= fewestUnbiased && !slices.ContainsFunc(m.Lines, selects) {
			typical, err = trial.Run(ctx, trial.Menus{Tried: m}, reader, run.Number, stream.Name, measuredEvents)
			return typical, saved, err
		}
	}
	return saved, saved, nil
}
