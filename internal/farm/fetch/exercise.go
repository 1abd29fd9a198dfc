package fetch

import (
	"context"
	"errors"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// exerciseEvents is about what a slice has, unless the beam is too thin to gather so many.
const exerciseEvents = 256

// exercise has a new link carry padding of a piece's size, within the window. A network's
// first large packets are its slowest, and no event should wait for them.
func (r *receiver) exercise(ctx context.Context) error {
	gathered := r.env.Site.PeakRate * timing.For(len(r.sources), r.env.Site.ReadoutBuffer).Gather.Seconds()
	bytes := min(int(min(exerciseEvents, max(gathered, 1))*r.source.eventBytes), r.PieceBytes())
	done, err := r.Admit(ctx, min(bytes, wire.MaxExerciseBytes))
	if err != nil {
		return err
	}
	defer done()
	return r.carry(bytes)
}

// retry has a link that has stalled carry a few full packets. They take no room in the window, since they may never
// come, and stage two's reads would wait behind them.
func (r *receiver) retry(segmentBytes int) error {
	return r.carry(leastPackets * max(segmentBytes, ethernetSegment))
}

func (r *receiver) carry(padding int) error {
	grant := wire.Grant{MaxBytes: min(padding, wire.MaxExerciseBytes)}
	if err := errors.Join(wire.Send(r.socket, grant.Append(nil), stallTimeout), r.socket.SetReadDeadline(time.Now().Add(stallTimeout))); err != nil {
		return err
	}
	if err := r.nextPiece(); err != nil {
		return err
	}
	return errors.Join(r.in.Skip(r.piece.Bytes), r.socket.SetReadDeadline(time.Time{}))
}
