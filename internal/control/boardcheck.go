package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
)

// boardCheckPeriod is how often the leader reads the farm's samples. Readers of a run that has just ended wait for that.
const boardCheckPeriod = 250 * time.Millisecond

// checkBoards flags the blocks in which boards were stuck, as far as their samples have arrived.
func (l *leader) checkBoards() {
	var fills []model.FillToCheck
	l.apply(func(lg *ledger.Ledger, _ time.Time) { fills = lg.FillsToCheck() })
	for _, found := range l.monitor.CheckBoards(fills, l.snapshot, time.Now()) {
		l.apply(func(lg *ledger.Ledger, now time.Time) { lg.NoteBoards(found, now) })
	}
}
