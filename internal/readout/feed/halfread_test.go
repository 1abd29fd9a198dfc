package feed

import (
	"testing"
	"time"
)

func TestAPacketThatIsSlowToArriveCostsNoOtherLanesPackets(t *testing.T) {
	const events, bytes = 2 * perBlock, 64 << 10
	withMemory(t, 3<<20, func(p *piped) {
		time.Sleep(3 * p.fill.Block)
		start, boundary, end := mark2(3, 0, 0), mark2(3, nsOf(perBlock), perBlock), mark2(3, nsOf(events), events)
		slow, quick := p.connect(hello2(0, 0, 0, 2), start), p.connect(hello2(0, 0, 1, 2), start)
		last := p.heavy(events-1, events, 4, bytes)
		slow.sendAll(boundary, mark2(3, nsOf(events-2), events-2), last[:len(last)/2])
		messages := [][]byte{}
		for id := uint64(0); id < events-1; id++ {
			if messages = append(messages, p.heavy(id, id+1, 4, bytes)); id%4 == 3 {
				messages = append(messages, mark2(3, nsOf(id+1), id+1))
			}
		}
		quick.sendAll(append(messages, end)...)
		p.runFor(4 * tickPeriod)
		slow.sendAll(last[len(last)/2:], end)
		p.wantRecords(events, bytes, 4)
	})
}
