package control

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
)

func (s *server) routeRoom(mux *http.ServeMux) {
	route(mux, s, api.CallStatus, (*leader).status)
	route(mux, s, api.CallPast, (*leader).past)
	route(mux, s, api.CallAlarms, (*leader).pastAlarms)
	route(mux, s, api.CallLines, (*leader).lineRates)
	route(mux, s, api.CallAcknowledge, (*leader).acknowledge)
}

func (l *leader) status(c caller, _ api.None) (api.Status, error) {
	return tell(l, c, l.look())
}

// watching is onceCommitted for a function that also needs the watch.
func watching[Reply any](l *leader, c caller, fn func(*ledger.Ledger, *watch, time.Time) (Reply, error)) (Reply, error) {
	return onceCommitted(l, c, func(lg *ledger.Ledger, now time.Time) (Reply, error) {
		l.watch.mu.Lock()
		defer l.watch.mu.Unlock()
		return fn(lg, &l.watch, now)
	})
}

func (l *leader) past(c caller, query api.PastQuery) (api.Past, error) {
	span := cmp.Or(query.Span, api.MaxPast)
	if span < 0 || span > api.MaxPast {
		return api.Past{}, api.ErrInvalid.With("trends go back %v, and %v was asked for", api.MaxPast, span)
	}
	return watching(l, c, func(lg *ledger.Ledger, w *watch, now time.Time) (api.Past, error) {
		from := now.Add(-span)
		past := api.Past{Time: now, Span: span, Alarms: w.logbook.AlarmsSince(from)}
		past.Points, past.Step = w.logbook.Trends(span, now)
		past.Runs = slices.DeleteFunc(lg.Runs(), func(r api.RunInfo) bool {
			return r.Ended && r.Start.Add(time.Duration(r.Blocks)*r.Block).Before(from)
		})
		past.Changes = changesSince(lg, from)
		return past, nil
	})
}

// changesSince is the newest of them, less the ledger's own housekeeping.
func changesSince(lg *ledger.Ledger, from time.Time) (changes []api.Change) {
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

func (l *leader) pastAlarms(c caller, _ api.None) ([]api.AlarmRecord, error) {
	return watching(l, c, func(_ *ledger.Ledger, w *watch, _ time.Time) ([]api.AlarmRecord, error) {
		return w.logbook.AlarmsSince(time.Time{}), nil
	})
}

func (l *leader) lineRates(c caller, _ api.None) ([]api.LineRate, error) {
	return watching(l, c, func(_ *ledger.Ledger, w *watch, _ time.Time) ([]api.LineRate, error) {
		return w.lines.Rates(w.rates.Built, w.rates.Saved, len(w.rates.Unexamined) == 0), nil
	})
}

func (l *leader) acknowledge(c caller, alarm api.AlarmRef) (api.None, error) {
	l.look()
	return watching(l, c, func(_ *ledger.Ledger, w *watch, _ time.Time) (api.None, error) {
		if !w.logbook.Acknowledge(alarm.Name, c.who) {
			return api.None{}, api.ErrNotFound.With("no alarm named %q is raised", alarm.Name)
		}
		return api.None{}, nil
	})
}
