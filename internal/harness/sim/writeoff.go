package sim

import (
	"errors"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// orderWriteOff has the operator write off a destroyed store. A new leader refuses that in its first seconds, since it
// counts every store as live. The operator then gives the command again, as a person would.
func (m *machine) orderWriteOff() {
	if !m.destroyed {
		return
	}
	repeated := false
	m.operator.command(m.node.Name()+": "+string(model.Absent), func(l *ledger.Ledger, now time.Time) error {
		err := l.SetStanding("sim", userapi.SetStanding{Node: m.node.Name(), Standing: model.Absent}, now)
		if errors.Is(err, rpc.ErrConflict) && !repeated {
			repeated = true
			m.after(time.Second, m.orderWriteOff)
		}
		return nil
	})
}
