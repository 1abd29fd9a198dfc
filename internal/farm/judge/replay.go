package judge

import (
	"context"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// Replayer judges stored events again, isolated as they are in the farm.
// Calls may be concurrent, and share the workers.
type Replayer struct {
	hall *Hall
	idle chan *Conveyor
}

// NewReplayer starts that many children, for a detector with that many boards.
func NewReplayer(boards, workers int) (*Replayer, error) {
	hall, err := NewHall(PoolConfig{Workers: workers, Boards: boards, Quiet: true}, min(2*max(workers, 1), 96), 2)
	if err != nil {
		return nil, err
	}
	r := &Replayer{hall, make(chan *Conveyor, len(hall.Conveyors))}
	for _, c := range hall.Conveyors {
		r.idle <- c
	}
	return r, nil
}

// Replay returns a final outcome for each event. One that kills or hangs a
// fresh child alone is Debug, and one whose bytes are not whole is Incomplete.
func (r *Replayer) Replay(ctx context.Context, m *menu.Menu, level int, run uint32, events []parcel.Stored) ([]parcel.Outcome, error) {
	var conveyor *Conveyor
	select {
	case conveyor = <-r.idle:
		defer func() { r.idle <- conveyor }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	out := make([]parcel.Outcome, 0, len(events))
	err := conveyor.Judge(ctx, func(add func(Case) error) error {
		for _, e := range events {
			if err := add(Case{Stored: e, Run: run, Menu: m, Level: level}); err != nil {
				return err
			}
		}
		return nil
	}, func(_ uint32, v parcel.Verdict) {
		if v.Reason == parcel.Suspect {
			v.Reason = parcel.Debug
		}
		out = append(out, v.Outcome)
	})
	if err != nil {
		return nil, err
	}
	return out, nil
}

// Close ends the children. No call of Replay may be under way.
func (r *Replayer) Close() error { return r.hall.Close() }
