package ledger

import (
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// HearKeptTime takes a node's word on the beam time. Heard calls it.
func (l *Ledger) HearKeptTime(node string, said model.KeptTime, now time.Time) {
	if said.StartNs == 0 || l.fills.NewestNumber() == 0 {
		return
	}
	if f := l.fills.Newest(); !f.Ended && !f.Evidence.DatedHere && f.Start.UnixNano() == said.StartNs {
		f.Evidence.HearKeeper(node, now.Add(-said.Beam))
	}
}
