package succession

import (
	"math"
	"time"
)

// A readout is named as slow when its delays, which fade over delayMemory, add up to slowDelay.
const slowDelay, delayMemory = 600 * time.Millisecond, 2 * time.Second

// delay is how long a readout has lately kept the dispatcher waiting. One that limps answers often
// enough never to be stuck, and yet every slice waits for it.
type delay struct {
	sum time.Duration
	at  time.Time
}

func (d *delay) add(now time.Time, waited time.Duration) {
	d.sum, d.at = d.left(now)+min(waited, delayMemory), now
}

func (d *delay) left(now time.Time) time.Duration {
	return time.Duration(float64(d.sum) * math.Exp(-now.Sub(d.at).Seconds()/delayMemory.Seconds()))
}

// endCall counts the wait for a call. Only the part up to the last step counts: since then this process may have stood still itself.
func (l *lead) endCall(now time.Time, p *peer) {
	if waited := l.node.stepped.Sub(p.called); !p.called.IsZero() && waited > l.node.Dispatch.Timing.Patience {
		p.delay.add(now, waited)
	}
	p.called = time.Time{}
}

// slow lists the readouts that keep the dispatcher waiting. If those are most of them, it is its own link that is slow.
func (l *lead) slow(now time.Time) (readouts []int) {
	for i := range l.peers {
		if l.peers[i].delay.left(now) > slowDelay {
			readouts = append(readouts, i)
		}
	}
	if 2*len(readouts) > len(l.peers) {
		return []int{l.node.Self}
	}
	return readouts
}
