package replay

import (
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// Whether the watchdog ends an algorithm depends on the processor's speed. The lines that needed the algorithm have
// then not judged the event, so there is nothing of theirs to compare. All other lines must still agree.

const timedOutWarning = "some events in debug are not judged by every line, since an algorithm reached the time limit both under beam and here"

// sameVerdict reports whether two verdicts are equal. It ignores TimedOut, which earlier versions of Kestrel did not record.
func sameVerdict(a, b parcel.Verdict) bool {
	a.TimedOut = b.TimedOut
	return a.Outcome == b.Outcome && slices.Equal(a.Boards, b.Boards)
}

// agreeWhereJudged reports whether two verdicts agree on every line that judged the event both times.
func agreeWhereJudged(m *menu.Menu, a, b parcel.Verdict) bool {
	if !slices.Equal(a.Boards, b.Boards) || a.Disputed {
		return false
	} else if m.Rules == 1 { // a failure took the event from every line
		return true
	}
	// A line that passes an event keeps it for the lines whose prescales would drop it. So if such a line did not
	// judge, the prescaled streams may not have either.
	unjudged, unexamined := a.Failed.Union(b.Failed), a.Unexamined.Union(b.Unexamined)
	for line := range differing(a.Passed, b.Passed).Union(differing(a.Fired, b.Fired)).Minus(unjudged).All() {
		if line >= len(m.Lines) || !slices.ContainsFunc(m.Lines[line].Streams, unexamined.Has) {
			return false
		}
	}
	return true
}

func differing(a, b parcel.Set) parcel.Set { return a.Minus(b).Union(b.Minus(a)) }
