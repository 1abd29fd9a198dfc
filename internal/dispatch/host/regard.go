package host

import (
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// hurryAt is the share of spillPressed and memoryPressed at which a readout that holds up the rest is hurried.
const hurryAt = 0.8

// regardPeers has the readouts called at once when one of them is newly hurried.
func (l *lead) regardPeers(now time.Time, t *tracker, spillFill, memoryFill float64) {
	pressing := spillFill >= hurryAt*spillPressed || memoryFill >= hurryAt*memoryPressed
	for i := range l.peers {
		var regard wire.Regard
		if t != nil {
			regard = wire.Regard{Hurried: l.skipped(i) || pressing && (l.stuck(now, t, i) || l.behind(t, i)), Outvoted: t.readouts[i].Outvoted}
			regard.Awaited = t.awaits(&t.readouts[i])
		}
		l.node.out.CallAll = l.node.out.CallAll || regard.Hurried && !l.peers[i].regard.Hurried
		l.peers[i].regard = regard
	}
}
