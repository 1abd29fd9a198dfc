package judge

import (
	"slices"
	"testing"

	"valmont.example/kestrel-checker/beam"
	"valmont.example/kestrel-checker/record"
)

// withSummaries is the record of a real check in which a rack was wiped, a backlog moved and a run freed.
const withSummaries = "testdata/summaries.json.gz"

func summaryWhere(r *record.Record, phase record.Phase, holds func(record.Event) bool) *record.Event {
	all := poll(r, "summaries", phase).Events
	return &all[slices.IndexFunc(all, holds)]
}

func decisionWhere(r *record.Record, holds func(record.Decision) bool) *record.Decision {
	all := poll(r, "decisions", settled).Decisions
	return &all[slices.IndexFunc(all, holds)]
}

func TestViolationsOfSummariesAreCaught(t *testing.T) {
	hasBoards := func(e record.Event) bool { return len(e.KeptBoards) > 0 }
	onlyInShare := func(d record.Decision) bool { return slices.Equal(d.Streams, []string{beam.TableStream}) }
	testViolations(t, withSummaries, []violation{
		{"a summary is lost with a rack", Kept, "summaries at", func(r *record.Record) { dropFirst(&poll(r, "summaries", rackDown).Events) }},
		{"a summary is not at the destination", Kept, "(from_copy) lacks", func(r *record.Record) { dropFirst(&poll(r, "summaries", record.FromCopy).Events) }},
		{"a summary is doubled", Once, "summaries at", func(r *record.Record) {
			p := poll(r, "summaries", settled)
			p.Events = append(p.Events, p.Events[0])
		}},
		{"a summary is on one rack", TwoRacks, "summaries at", func(r *record.Record) {
			poll(r, "summaries", settled).Events[0].Stores = []string{"store-0", "store-3"}
		}},
		{"a summary has other bytes", Summarised, "what was sent gives", func(r *record.Record) { poll(r, "summaries", during).Events[0].SHA256 = "00" }},
		{"a summary lacks a board", Summarised, "what was sent gives", func(r *record.Record) { dropFirst(&summaryWhere(r, settled, hasBoards).KeptBoards) }},
		{"a failed table is not marked", Summarised, "what was sent gives", func(r *record.Record) {
			summaryWhere(r, settled, func(e record.Event) bool { return len(e.FailedTables) > 0 }).FailedTables = nil
		}},
		{"boards that were left out look masked", Final, "summaries at", func(r *record.Record) { summaryWhere(r, settled, hasBoards).Masked = []int{1, 2, 3} }},
		{"a summary is listed for a rejected event", Final, "summaries at", func(r *record.Record) {
			poll(r, "summaries", settled).Events[0].ID = decision(r, settled, "stage2").First
		}},
		{"a summarised event is rejected by stage two", Summarised, "another reason", func(r *record.Record) { decision(r, settled, "summarised").Reason = "stage2" }},
		{"a summarised event is prescaled", Summarised, "another reason", func(r *record.Record) { decision(r, settled, "summarised").Reason = "prescaled" }},
		{"a saved event gets no summary", Summarised, "should have a summary", func(r *record.Record) {
			decisionWhere(r, func(d record.Decision) bool { return isSaved(d) && hasSummary(d) }).Summaries = nil
		}},
		{"an event is missing from the whole share", WholeShare, "share of turbo: true", func(r *record.Record) {
			d := decisionWhere(r, onlyInShare)
			d.Decision, d.Reason, d.Streams = "rejected", "summarised", nil
		}},
		{"the whole share has an event too many", WholeShare, "share of turbo: false", func(r *record.Record) {
			d := decision(r, settled, "summarised")
			d.Decision, d.Reason, d.Streams = "saved", "selected", []string{beam.TableStream}
		}},
		{"an event of the whole share is not held", Kept, "events at", func(r *record.Record) {
			id, p := decisionWhere(r, onlyInShare).First, poll(r, "events", settled)
			p.Events = slices.DeleteFunc(p.Events, func(e record.Event) bool { return e.ID == id })
		}},
		{"an incomplete event is not quarantined for its summary", Quarantine, "is not kept", func(r *record.Record) {
			decisionWhere(r, func(d record.Decision) bool {
				return slices.Equal(d.SelectedBy, []string{beam.BoardStream}) || slices.Equal(d.SelectedBy, []string{beam.TableStream})
			}).Quarantined = false
		}},
		{"quarantine loses a summary", Kept, "quarantined_summaries at", func(r *record.Record) { dropFirst(&poll(r, "quarantined_summaries", settled).Events) }},
		{"a summary in quarantine has other bytes", Summarised, "what was sent gives", func(r *record.Record) {
			poll(r, "quarantined_summaries", settled).Events[0].SHA256 = "00"
		}},
		{"quarantine has an event whole in place of its summary", Quarantine, "should have only a summary", func(r *record.Record) {
			decisionWhere(r, hasQuarantinedSummary).Summaries = nil
		}},
		{"a block miscounts its summaries", Blocks, "its decisions make it", func(r *record.Record) { fullBlock(r, settled).StreamSummaries[beam.BoardStream]++ }},
		{"a replay passes over summaries in silence", Replays, "have only a summary", func(r *record.Record) { poll(r, "replay", settled).Replays[0].NotReplayable++ }},
	})
}
