package parcel

import "fmt"

// Reason says why an event has the decision it has. The numbers are stored on
// disk. Zero is Unjudged, so an Outcome that nobody filled in decides nothing.
type Reason uint8

// The reasons. Decision tells which decision each one means.
const (
	Unjudged   Reason = iota // parked before stage one had finished
	Parked                   // waiting for stage two
	Suspect                  // killed or hung its process, or made an algorithm panic, but not yet on two nodes
	Stage1                   // no line passed stage one
	Stage2                   // no line that passed stage one passed stage two
	Prescaled                // every stream that selected it dropped it by a declared prescale
	Incomplete               // a fragment was missing or damaged
	NoMenu                   // the menu has no lines
	Saved                    // at least one line fired
	Debug                    // some line could not judge it, and it is saved for that
	DeadTime                 // nothing of it survives
	Summarised               // only streams that keep summaries selected it, and it is in none of their whole shares
	reasons
)

// Decision is what became of an event.
type Decision string

// The decisions. Only the first two are final decisions on an event.
const (
	DecisionRejected  Decision = "rejected"
	DecisionSaved     Decision = "saved"
	DecisionDeadTime  Decision = "dead_time"
	DecisionUndecided Decision = "undecided"
)

var reasonTable = [reasons]struct {
	name     string
	decision Decision
}{
	Unjudged:   {"unjudged", DecisionUndecided},
	Parked:     {"parked", DecisionUndecided},
	Suspect:    {"suspect", DecisionUndecided},
	Stage1:     {"stage1", DecisionRejected},
	Stage2:     {"stage2", DecisionRejected},
	Prescaled:  {"prescaled", DecisionRejected},
	Incomplete: {"incomplete", DecisionRejected},
	NoMenu:     {"no_menu", DecisionRejected},
	Saved:      {"selected", DecisionSaved},
	Debug:      {"debug", DecisionSaved},
	DeadTime:   {"dead_time", DecisionDeadTime},
	Summarised: {"summarised", DecisionRejected},
}

func (r Reason) String() string {
	if r >= reasons {
		return fmt.Sprintf("reason(%d)", uint8(r))
	}
	return reasonTable[r].name
}

// Decision is the decision that r stands for.
func (r Reason) Decision() Decision {
	if r >= reasons {
		return DecisionUndecided
	}
	return reasonTable[r].decision
}

// Final reports whether nothing more will happen to the event: it is rejected,
// saved or dead time.
func (r Reason) Final() bool { return r.Decision() != DecisionUndecided }

// Outcome is the result of judging one event. Lines and streams are numbered
// by their order in the menu that judged it.
type Outcome struct {
	Reason Reason
	// Partly means that the event was rejected without being built whole.
	Partly bool
	// Disputed means that stage one gave two answers: one on the builder, and another when stage two ran it again.
	// Passed then has the builder's answer, and Failed includes the lines on which the two differ.
	Disputed bool
	// TimedOut means that the watchdog ended an algorithm, so the lines that needed it are in Failed. That depends on
	// the processor's speed. It is also set for a failure that a short buffer left no time to repeat in a fresh worker.
	// Either way it says nothing of what those lines would have decided.
	TimedOut bool
	Passed   Set // lines that passed stage one
	Fired    Set // lines that passed both stages
	// Failed holds the lines that could not judge it, since an algorithm of theirs failed. It also holds the lines that
	// fired, and one of whose streams could not get a table for its summary.
	Failed Set
	// Streams holds the streams to which the event is saved. For a Prescaled event it holds the streams that dropped
	// it, and for an Incomplete event the streams that selected it.
	Streams Set
	// Unexamined holds the streams that have a line which was not allowed to see the event.
	Unexamined Set
	// Summaries holds the streams that keep a summary of the event. The event has a summary unless this is empty, and
	// is then Summarised, Saved or Debug. Such a stream is in Streams too if the event is in its whole share. The event
	// may also be Incomplete. Its summary is then in quarantine, and is not counted or read as one of those streams'.
	Summaries Set
}
