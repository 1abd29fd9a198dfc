package control

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/monitor"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

func (l *leader) status(c caller, _ rpc.None) (model.Status, error) {
	return tell(l, c, l.look())
}

func (l *leader) past(c caller, query userapi.PastQuery) (model.Past, error) {
	span := cmp.Or(query.Span, model.MaxPast)
	if span < 0 || span > model.MaxPast {
		return model.Past{}, rpc.ErrInvalid.With("trends go back %v, and %v was asked for", model.MaxPast, span)
	}
	past := l.monitor.Past(span, time.Now())
	return onceCommitted(l, c, func(lg *ledger.Ledger, _ time.Time) (model.Past, error) {
		from := past.Time.Add(-span)
		past.Runs = slices.DeleteFunc(lg.Runs(), func(r model.RunInfo) bool {
			return r.Ended && r.Start.Add(time.Duration(r.Blocks)*r.Block).Before(from)
		})
		for i := range past.Runs { // trends need neither, and they are long
			past.Runs[i].Detector.Parts, past.Runs[i].Scenario = nil, ""
		}
		if !l.commandsWait(lg) { // or the caller may be revoked
			past.Changes = changesSince(lg, from)
		}
		return past, nil
	})
}

// changesSince returns the newest history entries from a time on, without the ledger's routine deletions.
func changesSince(lg *ledger.Ledger, from time.Time) (changes []model.Change) {
	const most = 1000
	for left := lg.HistoryLen(); left > 0 && len(changes) < most; left-- {
		change := lg.History(left - 1)[0]
		if change.Time.Before(from) {
			break
		}
		if change.Action != "segments deleted" {
			changes = append(changes, change)
		}
	}
	slices.Reverse(changes)
	return changes
}

func (l *leader) pastAlarms(c caller, _ rpc.None) ([]model.AlarmRecord, error) {
	return tell(l, c, l.monitor.Alarms())
}

func (l *leader) lineRates(c caller, _ rpc.None) ([]model.LineRate, error) {
	return tell(l, c, l.monitor.Lines())
}

func (l *leader) acknowledge(c caller, alarm userapi.AlarmRef) (rpc.None, error) {
	if alarm.Usual && !monitor.CanBecomeUsual(alarm.Name) {
		return rpc.None{}, rpc.ErrInvalid.With("only the changes of board_changed and histogram_changed can be called usual")
	}
	repeated := func(a model.Alarm) bool { return a.Name == alarm.Name && a.AcknowledgedBy == c.who }
	held := slices.ContainsFunc(l.look().Alarms, repeated)
	done, repeat, idle := l.monitor.Acknowledge(c.token, alarm.Name, c.who, alarm.Usual, held, time.Now())
	defer c.idle.Store(idle) // the ledger does not know this command
	if c.changed.Store(done && !idle && !repeat); !done {
		return rpc.None{}, rpc.ErrNotFound.With("no alarm named %q is raised", alarm.Name)
	}
	return tell(l, c, rpc.None{})
}
