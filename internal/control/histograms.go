package control

import (
	"cmp"
	"errors"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/histograms"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/siteversion"
)

// checkWatch refuses histograms whose tables the farm might be unable to compute.
func checkWatch(m *menu.Menu) error {
	text, err := m.WatchText()
	if text == nil {
		return err
	}
	watch, err := menu.ParseWatch(text)
	if err == nil && watch.Menu.NeedsRelease() {
		return errors.New("a histogram uses an algorithm that is not built in, and the lines use none; store the program with `kestrel release put`, and name it as the menu's `release`")
	}
	return err
}

// declareHistograms follows the storing of a menu. The ledger keeps the first text of each version, and its histograms may be others.
func (l *leader) declareHistograms(c caller, given *menu.Menu) error {
	var gated error
	if l.apply(func(lg *ledger.Ledger, _ time.Time) { gated = lg.Needs(siteversion.Third, "a histogram") }); gated != nil {
		return nil // no menu has any yet
	}
	saved, changed, err := l.histograms.Declare(given, time.Now())
	if err != nil || len(saved) == 0 {
		return err
	}
	if changed {
		c.changed.Store(true)
		if _, err := durably(l, c, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
			lg.NoteHistogramEdit(c.who, given.Version, now)
			return rpc.None{}, nil
		}); err != nil {
			return err
		}
	}
	l.commitWanted.Ask()
	return l.awaitHistograms(c, saved)
}

func (l *leader) saveHistograms() {
	if l.histograms.Save(time.Now()) {
		l.commitWanted.Ask()
	}
}

func (l *leader) awaitHistograms(c caller, saved histograms.Saved) error {
	if !saved.Await(c.ctx.Done(), l.ended) {
		return cmp.Or[error](c.ctx.Err(), rpc.ErrNotLeader)
	}
	return nil
}

func (l *leader) askHistograms(_ caller, question nodeapi.HistogramQuestion) (nodeapi.HistogramAnswer, error) {
	answer := nodeapi.HistogramAnswer{Menus: map[string]model.DeclaredHistograms{}, Runs: map[ids.Fill]model.RunStarts{}}
	for version, held := range question.Menus {
		declared, err := l.histograms.Declared(version)
		if err != nil && !errors.Is(err, rpc.ErrNotFound) && !errors.Is(err, rpc.ErrConflict) {
			return answer, err
		} else if err == nil && declared.Edition != held {
			answer.Menus[version] = declared
		}
	}
	if len(question.Fills) > 0 {
		l.applyInTurn(&l.farmTurn, func(lg *ledger.Ledger, _ time.Time) {
			for _, fill := range question.Fills {
				answer.Runs[fill] = lg.RunStarts(fill)
			}
		})
	}
	return answer, nil
}

func (l *leader) reportHistograms(c caller, report nodeapi.HistogramReport) (rpc.None, error) {
	saved, err := l.histograms.Add(report, time.Now())
	if err != nil {
		return rpc.None{}, err
	}
	return rpc.None{}, l.awaitHistograms(c, saved)
}

func (l *leader) runHistograms(c caller, query userapi.HistogramQuery) (model.RunHistograms, error) {
	found, err := l.histograms.Find(query, time.Now())
	if err != nil {
		return found, err
	}
	return tell(l, c, found)
}

func (l *leader) menuHistograms(c caller, ref userapi.MenuRef) (model.DeclaredHistograms, error) {
	stored, err := l.menu(c, ref)
	if err != nil {
		return model.DeclaredHistograms{}, err
	}
	return l.histograms.Declared(conditions.Base(stored.Version))
}
