package judge

import (
	"context"
	"errors"
	"fmt"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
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
	missing     [trayEvents][]uint16
	judged      chan error // nil unless the tray is with the pool
}

// Hall is a pool with an arena of its own, divided among conveyors.
type Hall struct {
	Conveyors []*Conveyor
	pool      *Pool
}

// NewHall makes the arena, and so ignores config's. Each tray reserves about
// 10 MB, of which events of ordinary size touch a fifth.
func NewHall(config PoolConfig, conveyors, traysEach int) (_ *Hall, err error) {
	tableBytes := trayEvents * 4 * config.Boards
	trayBytes := tableBytes + trayFill + event.MaxEventBytes
	if config.Arena, err = NewArena(conveyors * traysEach * trayBytes); err != nil {
		return nil, err
	}
	h := &Hall{}
	if h.pool, err = newPool(config, 0); err != nil {
		return nil, errors.Join(err, config.Arena.Close())
	}
	for i := range conveyors {
		c := &Conveyor{pool: h.pool, trays: make([]tray, traysEach)}
		for j := range c.trays {
			t := &c.trays[j]
			t.OffsetsAt, t.Full = (i*traysEach+j)*trayBytes, true
			t.dataAt = t.OffsetsAt + tableBytes
			t.empty()
		}
		h.Conveyors = append(h.Conveyors, c)
	}
	return h, nil
}

// Close ends the children. No conveyor may be in use.
func (h *Hall) Close() error { return errors.Join(h.pool.Close(), h.pool.config.Arena.Close()) }

func (t *tray) empty() {
	t.IDs, t.Skip, t.out = t.IDs[:0], t.Skip[:0], t.out[:0]
	t.end, t.judged = t.dataAt, nil
}

// Judge calls produce, which adds events, and gives a verdict on each to consume
// in the same order and goroutine. An event's bytes are free when add returns.
//
// An outcome is final, or Suspect for an event that has killed or hung a fresh
// child alone. An event whose bytes are not whole is Incomplete.
func (c *Conveyor) Judge(ctx context.Context, produce func(add func(Case) error) error, consume func(run uint32, v parcel.Verdict)) error {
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
	i := len(t.IDs)
	e := event.Event{Offsets: arena.Offsets(t.OffsetsAt+4*boards*i, boards)}
	whole := event.Index(arena.Bytes, from, to, next.Run, next.ID, 0, e.Offsets)
	t.Run, t.Menu, t.Level = next.Run, next.Menu, next.Level
	t.IDs, t.Skip = append(t.IDs, next.ID), append(t.Skip, !whole || next.Suspect)
	t.out, t.missing[i] = append(t.out, parcel.Outcome{Reason: parcel.Suspect}), nil // stays if skipped
	if !whole {
		t.out[i].Reason, t.missing[i] = parcel.Incomplete, e.Missing()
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
func (t *tray) unload(consume func(run uint32, v parcel.Verdict)) error {
	if t.judged == nil {
		return nil
	}
	defer t.empty()
	if err := <-t.judged; err != nil {
		return err
	}
	for i, id := range t.IDs {
		consume(t.Run, parcel.Verdict{Range: ids.One(id), Outcome: t.out[i], Boards: t.missing[i]})
	}
	return nil
}
