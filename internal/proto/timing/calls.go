package timing

import "time"

// Watchers is how many nodes at the front of the order of succession watch all the readouts. Each of the rest watches only
// its own. Only watchers take over from a dispatcher that lacks builders, since the whole farm may be down.
const Watchers = 3

// The first readouts in the order of succession are the sentinels. The dispatcher and the hosts that watch it call them
// at least each SentinelEvery, so a host can replace a dispatcher that has called none for SentinelSilence.
const (
	Sentinels                      = 2
	SentinelEvery, SentinelSilence = 20 * time.Millisecond, 150 * time.Millisecond
)

// Calls is the timing of the dispatcher's calls to the readouts. Takeovers depend on it.
type Calls struct {
	// Every is the time between two calls to a readout. Each answer brings the readout's load.
	Every time.Duration
	// FullEvery is the time between the calls that also carry all that is released, in both directions.
	FullEvery time.Duration
	// Silence is how long a dispatcher may leave the readouts uncalled before it is replaced.
	Silence time.Duration
	// Stagger is how much longer each further node in the order of succession waits, so that one takes over and the
	// rest hear of it in time.
	Stagger time.Duration
	// Headstart is how much longer still a node waits if it watches only its own readout. On a large site calls are rare, so
	// that readout's silence may have begun well before the dispatcher's.
	Headstart time.Duration
}

// CallsFor gives the timing for a number of readouts whose memory lasts for buffer. Each of the first eight nodes in
// the order of succession takes over within half of that time, provided that buffer is a second or more.
func CallsFor(readouts int, buffer time.Duration) Calls {
	n := time.Duration(readouts)
	const usualEvery = 100 * time.Millisecond
	every := min(max(usualEvery, n*time.Second/2400), 200*time.Millisecond, buffer/10)
	return Calls{
		Every: every, FullEvery: max(every, n*time.Millisecond),
		Silence: max(min(250*time.Millisecond, buffer/4), every*3/2), Stagger: min(60*time.Millisecond, buffer/32),
		Headstart: 2 * max(every-usualEvery, 0),
	}
}
