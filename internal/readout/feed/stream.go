package feed

import (
	"errors"
	"io"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ring"
	"valmont.example/kestrel/internal/proto/board"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/util/pace"
)

// doubtPeriod is how long a mark beyond the events sent waits for another to confirm it.
const doubtPeriod = 250 * time.Millisecond

// stream is one connection's part in one run.
type stream struct {
	run     *run
	lane    *lane
	checker checker
	sorter  sorter // for version 1
	told    board.Status
}

func (f *session) newStream(r *run) *stream {
	st := &stream{run: r}
	st.lane, st.checker.marks, st.sorter.gap = r.join(f)
	st.told, st.checker.resumed, st.checker.trusting = r.status(), st.checker.marks.Head, f.hello.Lanes > 1
	// The welcome must say where the checker starts, whatever other feeders have done since.
	if head := st.checker.resumed; st.told.Ended == 0 {
		st.told.TakenNs, st.told.TakenID, st.told.NextBlock = head.BeamNs, head.NextID, uint64(len(st.checker.marks.Boundaries))
	}
	st.checker.onWrongMark = func() { f.Metrics.Counter("wrong_marks").Add(1) }
	st.checker.accept = func(from eventindex.Head, m mark) error {
		if f.in.version == 1 && from.Started {
			if err := st.sorter.cover(from, m, f.packer(st)); err != nil {
				return err
			}
		}
		r.mark(st.lane, f, m)
		return nil
	}
	return st
}

// streamOf is nil for a run that takes no more. The feeder will read of that in a status.
func (f *session) streamOf(run uint64) *stream {
	for _, st := range f.streams {
		if (f.in.version == 1 || uint64(st.run.Number) == run) && !st.run.isClosed() {
			return st
		}
	}
	return nil
}

func (f *session) streamOfPacket(h *board.PacketHead) *stream {
	if st := f.streamOf(uint64(h.Run)); st != nil && st.run.Start.UnixNano() == h.StartUnixNs {
		return st
	}
	return nil
}

func (f *session) take(m message) error {
	if m.kind == board.KindPacket {
		return f.readPacket(m)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	st := f.streamOf(m.run)
	if st == nil {
		return nil
	}
	if m.kind == board.KindFragment {
		fresh, err := st.checker.events(m.id, m.id+1)
		if !fresh {
			return err
		}
		return st.sorter.fragment(m.id, m.data)
	}
	if err := errors.Join(f.readRing(st, m.beamNs, m.id), f.ctx.Err()); err != nil {
		return err
	}
	err := st.checker.mark(mark{beamNs: m.beamNs, id: m.id, end: m.kind == board.KindEnd})
	if doubted := st.checker.doubted; doubted != nil {
		f.clock.after(doubtPeriod, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			if st.checker.doubted != doubted {
				return
			}
			if err := st.checker.settle(board.MaxID); err != nil {
				f.cancel(err)
			}
		})
	}
	return err
}

// readRing takes the ring's packets that a mark covers, and on the way those of earlier runs. The packets
// of one that is still open wait for its own marks, unless the feeder has gone past the start of this run.
func (f *session) readRing(st *stream, beamNs int64, below uint64) error {
	for start := st.run.Start.UnixNano(); f.ring != nil && f.ctx.Err() == nil; {
		var earlier bool
		message, lease, err := f.ring.Next(func(message []byte) bool {
			h, err := board.ParsePacketHead(message)
			earlier = err == nil && h.StartUnixNs < start && (beamNs > 0 || f.streamOfPacket(&h) == nil)
			return err != nil || earlier || h.StartUnixNs == start && h.First < below
		})
		if message == nil {
			return err
		}
		// What is wrong with a run that the feeder has left must not keep it from this one.
		if err := f.addPacket(message, lease); err != nil && !earlier {
			return err
		}
	}
	return nil
}

// check checks a packet's place in its run, and reports whether it has anything new.
func (f *session) check(h *board.PacketHead) (st *stream, fresh bool, err error) {
	if st = f.streamOfPacket(h); st != nil {
		fresh, err = st.checker.events(h.First, h.End)
	}
	return st, fresh, err
}

// addPacket takes over the lease.
func (f *session) addPacket(message []byte, lease *ring.Lease) error {
	p, err := board.ParsePacket(message)
	if err != nil {
		lease.Unpin()
		return err
	}
	st, fresh, err := f.check(&p.PacketHead)
	if fresh {
		st.run.add(st.lane, f, batchOf(p, lease))
	} else {
		lease.Unpin()
	}
	return err
}

func batchOf(p board.Packet, lease *ring.Lease) *eventindex.Batch {
	return &eventindex.Batch{Range: p.Range, FirstNs: p.FirstNs, LastNs: p.LastNs, Parts: []eventindex.Part{{Offsets: p.Offsets, Data: p.Data, Lease: lease}}}
}

// readPacket reads the rest of a packet from the connection, straight to its place.
func (f *session) readPacket(m message) error {
	head, err := board.ParsePacketHead(m.data)
	if err != nil {
		return err
	}
	if f.ring != nil {
		return board.Refuse(board.CodeMalformed, "a feeder with a ring must put its packets there")
	}
	// The head settles a mark in doubt, however long the rest must wait for room.
	f.mu.Lock()
	st, fresh, err := f.check(&head)
	f.mu.Unlock()
	if err != nil {
		return err
	}
	var room []byte
	var lease *ring.Lease
	if fresh {
		// A lane that catches up faster than the others must leave them room to.
		for f.ahead() && pace.Sleep(f.ctx, time.Millisecond) {
		}
		if room, lease, err = f.reserve(f.ctx, m.bytes); err != nil {
			return err
		} else if room == nil {
			st.run.drop(st.lane, f, head.Range)
		}
	}
	if room == nil {
		_, err := f.in.in.Discard(m.bytes - len(m.data))
		return err
	}
	// Half a packet holds up the whole inbox.
	arrived := f.clock.after(st.run.buffer.Depth()/2, func() {
		f.cancel(board.Refuse(board.CodeLimit, "a packet took more than %v to arrive", st.run.buffer.Depth()/2))
	})
	_, err = io.ReadFull(f.in.in, room[copy(room, m.data):])
	if arrived(); err != nil {
		lease.Unpin()
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.addPacket(room, lease)
}

// ahead reports whether the feeder is to wait for other lanes, in any run.
func (f *session) ahead() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.streams, func(st *stream) bool { return st.run.ahead(st.lane) })
}

// packer puts the sorter's packets into the inbox.
func (f *session) packer(st *stream) packer {
	return func(head board.PacketHead, ends []uint32, write func([]byte)) error {
		room, lease, err := f.reserve(f.ctx, board.PacketBytes(len(ends), int(ends[len(ends)-1])))
		if room != nil {
			data := head.Lay(room, ends)
			write(data)
			st.run.add(st.lane, f, batchOf(board.Packet{PacketHead: head, Offsets: append([]uint32{0}, ends...), Data: data}, lease))
		} else if err == nil {
			st.run.drop(st.lane, f, head.Range)
		}
		return err
	}
}
