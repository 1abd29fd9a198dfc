package judge

import (
	"context"
	"errors"
	"fmt"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/menu"
	"valmont.example/kestrel/internal/parcel"
)

// A tray is sent off once it has trayEvents events or trayFill bytes.
const (
	trayEvents = 32
	trayFill   = 2 << 20
)

// Case is a stored event to be judged in full.
type Case struct {
	parcel.Stored
	Run   uint32
	Menu  *menu.Menu
	Level int
	// Suspect sends the event straight to a child of its own.
	Suspect bool
}

// Conveyor judges a stream of stored events in bounded memory. It copies each
// into a tray in the arena, and keeps several trays with the pool at once.
// One goroutine may use it at a time.
type Conveyor struct {
	pool  *Pool
	trays []tray // a ring
	next  int
}

// tray is a batch's place in the arena: its table of offsets, then its events.
type tray struct {
	Batch
	dataAt, end int
	out         []parcel.Outcome
	judged      chan error // nil unless the tray is with the pool
}

func trayBytes(boards int) int { return trayEvents*4*boards + trayFill + event.MaxEventBytes }

// ConveyorBytes is the room in an arena that a conveyor needs to keep that many
// workers busy. With events of ordinary size it touches a fifth of it.
func ConveyorBytes(boards, workers int) int { return (min(workers, 16) + 3) * trayBytes(boards) }

// NewConveyor makes a conveyor that owns ConveyorBytes of the pool's arena, from at.
func NewConveyor(p *Pool, at int) *Conveyor {
	boards := p.config.Boards
	c := &Conveyor{pool: p, trays: make([]tray, ConveyorBytes(boards, p.config.Workers)/trayBytes(boards))}
	for i := range c.trays {
		t := &c.trays[i]
		t.OffsetsAt, t.Full = at+i*trayBytes(boards), true
		t.dataAt = t.OffsetsAt + trayEvents*4*boards
		t.empty()
	}
	return c
}

func (t *tray) empty() {
	t.IDs, t.Skip, t.out = t.IDs[:0], t.Skip[:0], t.out[:0]
	t.end, t.judged = t.dataAt, nil
}

// Judge calls produce, which adds events, and gives their outcomes to consume
// in the same order and goroutine. An event's bytes are free when add returns.
//
// An outcome is final, or Suspect for an event that has killed or hung a fresh
// child alone. An event whose bytes are not whole is Incomplete.
func (c *Conveyor) Judge(ctx context.Context, produce func(add func(Case) error) error, consume func(run uint32, id uint64, o parcel.Outcome)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	advance := func() error {
		c.send(ctx, &c.trays[c.next])
		c.next = (c.next + 1) % len(c.trays)
		return c.trays[c.next].unload(consume)
	}
	err := produce(func(next Case) error {
		if len(next.Data) > event.MaxEventBytes {
			return fmt.Errorf("event %d of run %d has %d bytes, more than any event may", next.ID, next.Run, len(next.Data))
		}
		if !c.trays[c.next].takes(&next) {
			if err := advance(); err != nil {
				return err
			}
		}
		c.load(&c.trays[c.next], &next)
		return nil
	})
	for range c.trays {
		if err != nil {
			cancel()
			_ = advance() // only to get the tray back
		} else {
			err = advance()
		}
	}
	return err
}

func (t *tray) takes(next *Case) bool {
	return len(t.IDs) == 0 || len(t.IDs) < trayEvents && t.end-t.dataAt < trayFill &&
		t.Run == next.Run && t.Menu == next.Menu && t.Level == next.Level
}

func (c *Conveyor) load(t *tray, next *Case) {
	arena, boards := c.pool.config.Arena, c.pool.config.Boards
	from := t.end
	to := from + copy(arena.Bytes[from:], next.Data)
	t.end = (to + 7) &^ 7
	whole := event.Index(arena.Bytes, from, to, next.Run, next.ID, 0, arena.Offsets(t.OffsetsAt+4*boards*len(t.IDs), boards))
	t.Run, t.Menu, t.Level = next.Run, next.Menu, next.Level
	t.IDs, t.Skip = append(t.IDs, next.ID), append(t.Skip, !whole || next.Suspect)
	if whole {
		t.out = append(t.out, parcel.Outcome{Reason: parcel.Suspect})
	} else {
		t.out = append(t.out, parcel.Outcome{Reason: parcel.Incomplete})
	}
}

func (c *Conveyor) send(ctx context.Context, t *tray) {
	if len(t.IDs) == 0 {
		return
	}
	t.judged = make(chan error, 1)
	go func() {
		_, err := c.pool.Judge(ctx, t.Batch, t.out)
		err = errors.Join(err, ctx.Err())
		for i := range t.out {
			if err == nil && t.out[i].Reason == parcel.Suspect {
				t.out[i], err = c.pool.judgeAlone(ctx, t.Batch, i)
			}
		}
		t.judged <- err
	}()
}

// unload waits for the tray to come back from the pool, and empties it.
func (t *tray) unload(consume func(run uint32, id uint64, o parcel.Outcome)) error {
	if t.judged == nil {
		return nil
	}
	defer t.empty()
	if err := <-t.judged; err != nil {
		return err
	}
	for i, id := range t.IDs {
		consume(t.Run, id, t.out[i])
	}
	return nil
}
