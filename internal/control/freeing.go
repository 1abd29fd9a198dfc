package control

import (
	"context"
	"errors"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// readBackTime leaves time to answer within the minute that the server gives a call.
const readBackTime = 40 * time.Second

// ReadBack fails unless the copies that a request names are whole, and on storage that lasts.
type ReadBack func(context.Context, userapi.Free) error

func readNothing(context.Context, userapi.Free) error { return errors.New("it reads no destinations") }

// freeProven frees blocks only if their copies have just been read back, with their releases and payloads. A program that
// speaks the site's version does that before it asks. For any other caller, the leader does it.
func (l *leader) freeProven(c caller, request userapi.Free) (int, error) {
	if c.speaksSiteVersion() || len(request.Blocks) == 0 {
		return l.free(c, request)
	}
	run, err := durably(l, c, func(lg *ledger.Ledger, now time.Time) (ids.Run, error) { return lg.CheckFree(request, now) })
	if err != nil {
		return 0, err
	}
	request.Run = run
	ctx, cancel := context.WithTimeout(c.ctx, readBackTime)
	defer cancel()
	switch err := l.readBack(ctx, request); {
	case errors.Is(err, context.DeadlineExceeded):
		return 0, rpc.ErrConflict.With("%s could not read these copies back in %v; name fewer blocks, or use `kestrel transfer --free`", l.name, readBackTime)
	case errors.Is(err, rpc.ErrNotReady):
		return 0, err
	case err != nil:
		return 0, rpc.ErrConflict.With("%s finds no whole and lasting copy, so nothing is freed: %v. "+
			"Use `kestrel transfer --free` of the site's own version, which reads the copies back where it runs", l.name, err)
	}
	return l.free(c, request)
}
