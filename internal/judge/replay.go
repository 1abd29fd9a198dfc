package judge

import (
	"context"
	"errors"
	"sync"

	"valmont.example/kestrel/internal/menu"
	"valmont.example/kestrel/internal/parcel"
)

// Replayer judges stored events again, isolated as they are in the farm.
// It is safe for concurrent use, though calls take turns.
type Replayer struct {
	mu       sync.Mutex
	conveyor *Conveyor
}

// NewReplayer starts that many children, for a detector with that many boards.
func NewReplayer(boards, workers int) (*Replayer, error) {
	arena, err := NewArena(ConveyorBytes(boards, workers))
	if err != nil {
		return nil, err
	}
	pool, err := newPool(PoolConfig{Arena: arena, Workers: workers, Boards: boards}, 0)
	if err != nil {
		return nil, errors.Join(err, arena.Close())
	}
	return &Replayer{conveyor: NewConveyor(pool, 0)}, nil
}

// Replay returns a final outcome for each event. One that kills or hangs a
// fresh child alone is Debug, and one whose bytes are not whole is Incomplete.
func (r *Replayer) Replay(ctx context.Context, m *menu.Menu, level int, run uint32, events []parcel.Stored) ([]parcel.Outcome, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	out := make([]parcel.Outcome, 0, len(events))
	err := r.conveyor.Judge(ctx, func(add func(Case) error) error {
		for _, e := range events {
			if err := add(Case{Stored: e, Run: run, Menu: m, Level: level}); err != nil {
				return err
			}
		}
		return nil
	}, func(_ uint32, _ uint64, o parcel.Outcome) {
		if o.Reason == parcel.Suspect {
			o = parcel.Outcome{Reason: parcel.Debug}
		}
		out = append(out, o)
	})
	if err != nil {
		return nil, err
	}
	return out, nil
}

// Close ends the children, once no call of Replay is left.
func (r *Replayer) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	pool := r.conveyor.pool
	return errors.Join(pool.Close(), pool.config.Arena.Close())
}
