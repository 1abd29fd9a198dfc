package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
)

// fallbackShownFor is how long the alarm lasts after the last block has fallen back.
const fallbackShownFor = 10 * time.Minute

// conditionsAlarms tells of payloads that are late, that stage two has gone without, or that cannot be used.
func conditionsAlarms(o *observation) {
	latePayloadAlarm(o)
	if last := o.Conditions.LastFallback; last.Name != "" && o.Time.Sub(last.Added) < fallbackShownFor {
		o.raise(model.Alarm{
			Name: "payload_fallback", Severity: model.Critical, Parties: calibrationJob(last.Name),
			Message: fmt.Sprintf("Stage two has judged %s with a stale %s (%s), because %s", last.Place(), last.Name, cmp.Or(model.ShortHash(last.Hash), conditions.Default), last.Cause),
			Action: fmt.Sprintf("Restart the calibration job. A payload still counts for the blocks that stage two has not reached. "+
				"Tell the physicists which blocks `kestrel conditions list --run %d` shows as fallback.", last.Run),
		})
	}
	o.raiseIf(o.Conditions.NotTaken != "", model.Warning, "payload_not_taken", "Stage one goes on without its newest payloads, since "+o.Conditions.NotTaken,
		"Give a payload that the algorithms accept with `kestrel conditions put`, or mend those nodes.")
	o.raiseIf(len(o.Conditions.Lost) > 0, model.Critical, "payload_lost", "The stores have lost part of payload "+someOf(o.Conditions.Lost),
		"Its blocks cannot be judged or replayed. Repeat its `kestrel conditions put`, with the same file or the one in a transfer.")
}

// latePayloadAlarm names the oldest wait that has used half of its time, or that goes on while prescales are near.
func latePayloadAlarm(o *observation) {
	for _, waiting := range o.Conditions.Awaited {
		waited, left := o.Time.Sub(waiting.Since), waiting.FallbackAt.Sub(o.Time)
		refused := slices.Contains(o.Backlog.HeldByRecovery, waiting.Run) // the job is not at fault then
		if refused || !o.waitFillsBuffer() && (waiting.FallbackAt.IsZero() || waited < left) {
			continue
		}
		message := fmt.Sprintf("Stage two has waited %s for the %s of %s", view.Span(waited.Seconds()), waiting.Name, waiting.Place())
		if o.waitFillsBuffer() {
			message += ", and the buffer is filling"
		} else if left > 0 {
			message += ", and falls back in " + view.Span(left.Seconds())
		}
		o.raise(model.Alarm{Name: "payload_late", Severity: model.Warning, Parties: calibrationJob(waiting.Name), Message: message, Action: checkTheJob})
		return
	}
}

const checkTheJob = "Check that the calibration job is running. `kestrel conditions list` shows which blocks wait for it."

// waitFillsBuffer reports whether the buffer is high, and mostly with events that wait for a payload.
func (o *observation) waitFillsBuffer() bool {
	return o.awaitedJob() != nil && o.Buffer.Fill > o.bufferMark(bufferHigh)
}

// awaitedJob returns the calibration job for which most of the backlog waits, if there is one.
func (o *observation) awaitedJob() []model.Party {
	if len(o.Conditions.Awaited) == 0 || 2*o.Backlog.Waiting <= o.Backlog.Segments {
		return nil
	}
	return calibrationJob(o.Conditions.Awaited[0].Name)
}

func calibrationJob(condition string) []model.Party {
	return model.Parties(model.PartyOperator, "the calibration job for "+condition)
}

// holdAlarm tells of a hold on all of stage two, or on single runs.
func holdAlarm(o *observation) {
	switch b := o.Backlog; {
	case b.Held && len(b.ResumedRuns) > 0:
		o.raiseIf(true, model.Warning, "stage2_held", "The hold on stage two keeps all in the buffer but "+runsText(b.ResumedRuns), o.howToResume(), theHold)
	case b.Held:
		o.raiseIf(true, model.Warning, "stage2_held", "Nothing leaves the buffer during the hold on stage two", "Resume it with `kestrel stage2 resume`.", theHold)
	case len(b.HeldRuns) > 0:
		o.raiseIf(true, model.Warning, "stage2_held", "The hold on stage two keeps "+runsText(b.HeldRuns)+" in the buffer", o.howToResume(), theHold)
	}
}

// howToResume is empty if nothing is on hold.
func (o *observation) howToResume() string {
	if o.Backlog.Held {
		return "Resume stage two with `kestrel stage2 resume`."
	} else if len(o.Backlog.HeldRuns) > 0 {
		return fmt.Sprintf("Resume stage two with `kestrel stage2 resume --run %d`.", o.Backlog.HeldRuns[0])
	} else if len(o.Backlog.HeldByRecovery) > 0 {
		return endRecoveryHold
	}
	return ""
}

func runsText(runs []ids.Run) string {
	var names []string
	for _, run := range runs {
		names = append(names, fmt.Sprint("run ", run))
	}
	return someOf(names)
}
