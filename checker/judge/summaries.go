package judge

import (
	"maps"
	"slices"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

func hasSummary(d record.Decision) bool   { return len(d.Summaries) > 0 && d.Reason != "incomplete" }
func isSummarised(d record.Decision) bool { return d.Reason == "summarised" }

func hasQuarantinedSummary(d record.Decision) bool { return len(d.Summaries) > 0 && d.Quarantined }

// passedStageOne reports whether stage two has judged an event on which no algorithm failed.
func passedStageOne(d record.Decision) bool {
	return d.Reason == "selected" || d.Reason == "stage2" || isSummarised(d)
}

// summaries gives the streams whose lines select what an event has, and that keep summaries.
func (j *judge) summaries(id uint64, d record.Decision) []string {
	return j.menus[d.Menu].Summaries(j.energy(id, d))
}

// checkSummaryDecisions wants a summary of exactly the whole events that such streams select, whatever else saves them.
func (j *judge) checkSummaryDecisions() {
	for _, d := range j.decisions {
		if hasSummary(d) != isSummarised(d) && !isSaved(d) || isSummarised(d) && d.Decision != "rejected" {
			j.broke(Summarised, "only a saved event may have a summary and another reason, and a summarised one is rejected: %+v", d)
		}
		for id := d.First; id <= d.Last && d.Decision != "dead_time" && d.Decision != "undecided"; id++ {
			j.checkSummaryDecision(id, d)
		}
	}
}

func (j *judge) checkSummaryDecision(id uint64, d record.Decision) {
	want := j.summaries(id, d)
	if d.Reason == "incomplete" {
		if slices.ContainsFunc(want, func(stream string) bool { return !slices.Contains(d.SelectedBy, stream) }) {
			j.broke(Quarantine, "event %d is selected by %v, and got %+v", id, want, d)
		}
		// Quarantine keeps as much of the event as would have been kept if it were whole, and no more.
		reason, _ := j.outcome(id, d)
		if reason != "summarised" {
			want = nil
		}
		if !slices.Equal(d.Summaries, want) && (len(d.Summaries) > 0 || d.Level == 0) {
			j.broke(Quarantine, "quarantine should have only a summary of event %d for the streams %v, and got %+v", id, want, d)
		}
		return
	}
	if !slices.Equal(d.Summaries, want) {
		j.broke(Summarised, "event %d should have a summary for %v, and got %+v", id, want, d)
	}
	if len(want) > 0 && isSaved(d) {
		j.Tested["saved_with_summary"]++
	}
	whole := slices.Contains(want, beam.TableStream) && j.menus[d.Menu].InWholeShare(j.Beam.Run, id)
	if whole != slices.Contains(d.Streams, beam.TableStream) {
		j.broke(WholeShare, "event %d is in the whole share of %s: %t, and got %+v", id, beam.TableStream, whole, d)
	} else if whole {
		j.Tested["whole_share"]++
	}
}

// checkSummary checks one line of `events --summaries` against what was sent.
func (j *judge) checkSummary(p record.Poll, e record.Event, d record.Decision) {
	want := j.Beam.Summary(e.ID, j.menus[d.Menu], d.Summaries, slices.Concat(d.Masked, d.MissingBoards))
	streams := e.Streams
	if d.Quarantined {
		streams = e.SelectedBy
	}
	got := maps.Clone(e.Tables)
	maps.DeleteFunc(got, func(name string, rows int) bool { return rows == 0 && slices.Contains(e.FailedTables, name) })
	switch {
	case e.SHA256 != want.SHA256 || !maps.Equal(got, want.Tables) || !slices.Equal(e.FailedTables, want.FailedTables) || !slices.Equal(e.KeptBoards, want.Boards):
		j.broke(Summarised, "%s shows %+v, and what was sent gives %+v", j.name(p), e, want)
	case e.Menu != d.Menu || !slices.Equal(e.Masked, d.Masked) || !slices.Equal(streams, d.Summaries) || e.Whole != isSaved(d):
		j.broke(Final, "%s shows %+v, whose settled decision is %+v", j.name(p), e, d)
	}
	if p.Phase == record.Settled && len(want.FailedTables) > 0 {
		j.Tested["failed_tables"]++
	}
}
