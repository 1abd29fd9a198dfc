package stagetwo

import (
	"cmp"
	"log/slog"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Stage two judges a parked event from the start, so it runs stage one again. That checks the builder's program, models
// and processor against this node's, on every parked event. If the two answers differ, the event is disputed. Nothing
// says which node is right, so the event is saved to debug.

// crossCheck returns the outcome to record for an event that was parked with the outcome first, and that this node has
// judged as second. suspect says that the event has been set aside since, so that first lacks the lines that failed.
func crossCheck(m *menu.Menu, first, second parcel.Outcome, suspect bool) parcel.Outcome {
	switch {
	case first.Reason != parcel.Parked || first.Passed.Empty(): // no line is on record as having passed it
		return second
	case !second.Reason.Final(), second.TimedOut: // there is no second answer, so keep the first
		second.Passed = second.Passed.Union(first.Passed)
		return second
	case second.Reason == parcel.Debug && second.Failed.Empty(): // a menu with Rules 1 records no lines for a failure
		return second
	}
	disputed := first.Passed.Minus(second.Passed)
	// A line that failed on the builder gave no answer there. If it passes here, it also wakes lines that prescales skipped.
	if first.Failed.Empty() && !suspect {
		disputed = disputed.Union(second.Passed.Minus(first.Passed))
	}
	if disputed.Empty() {
		return second
	}
	out := parcel.Outcome{
		Reason: parcel.Debug, Disputed: true, Passed: first.Passed.Union(second.Passed.Minus(disputed)),
		Fired: second.Fired.Minus(disputed), Failed: second.Failed.Union(disputed), Unexamined: second.Unexamined,
	}
	streams := m.StreamsOf(out.Fired)
	out.Streams, out.Summaries = streams.Minus(second.Summaries.Minus(second.Streams)), streams.Intersect(second.Summaries)
	if second.Reason == parcel.Prescaled { // so no line got its second stage
		out.Failed = out.Failed.Union(out.Passed)
	}
	return out
}

// reportDisputes counts and logs the disputed events of a decided sheet, whose stage one ran on builder.
func reportDisputes(metrics *telemetry.Set, builder string, decided *parcel.Sheet) {
	events := decided.Select(func(v *parcel.Verdict) bool { return v.Disputed })
	if len(events) == 0 {
		return
	}
	builder = cmp.Or(builder, model.UnknownBuilder)
	metrics.Counter(telemetry.Labelled(model.DisputedEvents, builder)).Add(int64(events.Len()))
	metrics.Gauge(telemetry.Labelled(model.LastDispute, builder)).Set(float64(time.Now().Unix()))
	slog.Error("stage one gives another answer here than on the builder, so these events go to debug", "builder", builder,
		"programs", decided.Programs, "menu", decided.Menu, "fill", decided.Fill, "first", events[0].First, "events", events.Len())
}
