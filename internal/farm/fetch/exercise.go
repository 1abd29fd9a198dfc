package fetch

import (
	"context"
	"errors"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// exerciseEvents is about what a slice has.
const exerciseEvents = 256

// exercise has a new link carry padding of a piece's size, within the window. A network's
// first large packets are its slowest, and no event should wait for them.
func (r *receiver) exercise(ctx context.Context) error {
	grant := wire.Grant{MaxBytes: min(int(exerciseEvents*r.source.eventBytes), r.PieceBytes(), wire.MaxExerciseBytes)}
	done, err := r.Admit(ctx, grant.MaxBytes)
	if err != nil {
		return err
	}
	defer done()
	if err := errors.Join(wire.Send(r.socket, grant.Append(nil), stallTimeout), r.socket.SetReadDeadline(time.Now().Add(stallTimeout))); err != nil {
		return err
	}
	if err := r.nextPiece(); err != nil {
		return err
	}
	return errors.Join(r.in.Skip(r.piece.Bytes), r.socket.SetReadDeadline(time.Time{}))
}
