package fetch

import "time"

// lossWatch tells, for one connection, which pieces lost a packet. That takes
// both ends. The builder sees a hole, but so it does when packets are reordered.
// The readout sends a packet again, but so it does when an acknowledgement is
// late. Its count comes with its next piece, so each verdict is one piece behind.
type lossWatch struct {
	outOfOrder, lost uint32 // the highest counts so far
	hole             bool   // in the last piece
	granted          time.Duration
}

// fate is whether the piece that was granted at some time lost a packet.
type fate struct {
	granted time.Duration
	lossy   bool
}

// next takes the two ends' counts once a piece is in, and returns the fate of the piece before.
func (l *lossWatch) next(granted time.Duration, outOfOrder, lost uint32) fate {
	before := fate{granted: l.granted, lossy: l.hole && lost > l.lost}
	*l = lossWatch{outOfOrder: outOfOrder, lost: max(lost, l.lost), hole: outOfOrder != l.outOfOrder, granted: granted}
	return before
}
