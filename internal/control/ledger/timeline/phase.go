package timeline

// Phase is how far a fill has got towards its end.
//
// Invariant: no clock ends a fill. A standstill only lets run control go on, and the fill's last events stay open until the
// readouts report its end. They do so once every feeder that is needed has reached the stop, or in GivingUp without them.
type Phase uint8

// The phases. A fill never returns to an earlier one.
const (
	// Taking means that no stop has been given.
	Taking Phase = iota
	// Stopping means that the readouts are to end the fill once their feeders have reached the stop.
	Stopping
	// AwaitingFeeders is Stopping after a standstill. `run stop` has returned, and the next fill may be asked for.
	// StopRecord.AwaitRoom leads here too.
	AwaitingFeeders
	// GivingUp means that the readouts are to end the fill at their last marks, if their feeders go no further.
	GivingUp
	// Over means that the readouts have ended the fill. Its events are built, or a start has left them in the spills for later.
	Over
)

// Trigger is something that can move a fill to another Phase.
type Trigger uint8

// The triggers.
const (
	// StopGiven is `run stop`.
	StopGiven Trigger = iota
	// Standstill means that the feeders which have yet to reach the stop have long sent nothing.
	Standstill
	// NextStart is `run start`, once the feeders that have returned have had their chance.
	NextStart
	// ForceGiven is `run stop --force`.
	ForceGiven
	// ReadoutsEnded is the dispatcher's report of the end. It leaves out the readouts that are masked or absent.
	ReadoutsEnded
)

// transitions has every change of phase. A trigger that is not listed changes nothing.
var transitions = map[Phase]map[Trigger]Phase{
	Taking:          {StopGiven: Stopping, ReadoutsEnded: Over},
	Stopping:        {Standstill: AwaitingFeeders, ForceGiven: GivingUp, ReadoutsEnded: Over},
	AwaitingFeeders: {NextStart: GivingUp, ForceGiven: GivingUp, ReadoutsEnded: Over},
	GivingUp:        {ReadoutsEnded: Over},
}

// Phase reads the fill's phase from its record.
func (f *Fill) Phase() Phase {
	switch {
	case f.Ended:
		return Over
	case f.Forced:
		return GivingUp
	case f.HasStoodStill():
		return AwaitingFeeders
	case f.Stop:
		return Stopping
	}
	return Taking
}

// Advance applies a trigger, and reports whether the phase has changed. If so, the caller must save the fill.
func (f *Fill) Advance(by Trigger) bool {
	next, changes := transitions[f.Phase()][by]
	switch next {
	case Taking:
	case Stopping:
		f.Stop = true
	case AwaitingFeeders:
		f.sawStandstill = true
	case GivingUp:
		f.Forced = true
	case Over:
		f.Ended = true
	}
	return changes
}
