package judge

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/engine"
)

// attend counts a worker's troubles for the alarms, until the worker has ended. It ends the worker when life ends.
func (p *Pool) attend(life context.Context, w *engine.Worker) {
	looks := time.NewTicker(time.Second)
	defer looks.Stop()
	for w.Death() == engine.Alive {
		select {
		case <-w.Exited():
		case <-life.Done():
			w.Dismiss()
		case <-looks.C:
			if w.Spins(life) {
				p.measures.Counter(model.SpinningChildren).Add(1)
			}
		}
	}
	if w.IsCopy() { // its death says nothing of the node or the algorithm
		return
	}
	switch w.Death() {
	case engine.Frozen:
		p.measures.Counter(model.FrozenChildren).Add(1)
	case engine.Crashed, engine.Killed:
		p.measures.Counter(model.CrashedChildren).Add(1)
	default:
	}
}
