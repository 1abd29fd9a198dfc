package control

import (
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
)

func (l *leader) free(c caller, request api.Free) (int, error) {
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (int, error) { return lg.Free(c.who, request, now) })
}
