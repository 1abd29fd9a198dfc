package host

import (
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// hurryAt is the share of spillPressed and memoryPressed at which a readout that holds up the rest is hurried.
const hurryAt = 0.8

// regardPeers works out what each readout is to be told of its standing. It has all called at once when one is newly hurried.
func (l *lead) regardPeers(now time.Time, t *tracker, spillFill, memoryFill float64) {
	pressing := spillFill >= hurryAt*spillPressed || memoryFill >= hurryAt*memoryPressed
	var first *tracker // the open fill, if there is one
	if len(l.fills) > 0 {
		first = l.fills[0]
		l.noteUnfed(first) // a call that is Informed must reflect every answer so far, and the last count may not
	}
	for i := range l.peers {
		var regard wire.Regard
		if t != nil {
			regard = wire.Regard{Hurried: l.skipped(i) || pressing && (l.stuck(now, t, i) || l.behind(t, i)), Outvoted: t.readouts[i].Outvoted}
		}
		if first != nil {
			regard.Awaited = first.awaits(&first.readouts[i])
		}
		l.node.out.CallAll = l.node.out.CallAll || regard.Hurried && !l.peers[i].regard.Hurried
		l.peers[i].regard = regard
	}
}
