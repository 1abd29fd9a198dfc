package control

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/monitor/histograms"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/siteversion"
)

// checkOwnWatch is checkWatch for a menu's own text.
func checkOwnWatch(m *menu.Menu) error {
	text, err := m.WatchText()
	return cmp.Or(err, checkWatch(text))
}

// checkWatch refuses histograms whose tables the farm might be unable to compute.
func checkWatch(text []byte) error {
	if len(text) == 0 {
		return nil
	} else if len(text) > menu.MaxTextBytes {
		return fmt.Errorf("the histograms have %d bytes, and may have %d", len(text), menu.MaxTextBytes)
	}
	watch, err := menu.ParseWatch(text)
	if err == nil && watch.Menu.NeedsRelease() {
		return errors.New("a histogram uses an algorithm that is not built in, and the lines use none; store the program with `kestrel release put`, and name it as the menu's `release`")
	}
	return err
}

// histogramsOfFile follows the storing of a file, and returns the histograms for the reply.
//
// From site version 4 on, Kestrel's own commands pass those on to their start, switch or move, so that a refusal changes
// nothing. A script, or a program on a site at version 3, may not know of that. Its file's histograms count at once.
func (l *leader) histogramsOfFile(c caller, given *menu.Menu) (*model.FileHistograms, error) {
	watch, err := given.WatchText()
	file := &model.FileHistograms{Watch: watch}
	switch version := l.siteVersion(); {
	case err != nil || version < siteversion.Third:
		return nil, err
	case version == siteversion.Third:
		return nil, l.declareOutsideLedger(c, given.Version, watch)
	case c.speaksSiteVersion():
		return file, nil
	}
	edit, err := l.prepareEdit(c, given.Version, file)
	if err != nil {
		return nil, err
	}
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (*model.FileHistograms, error) { return file, edit(lg, now) })
}

// declareOutsideLedger gives a stored menu histograms in the form of site version 3.
func (l *leader) declareOutsideLedger(c caller, version string, watch []byte) error {
	stored, err := l.parseStored(version)
	if err != nil {
		return err
	}
	saved, changed, err := l.histograms.DeclareOutsideLedger(stored, watch, time.Now())
	if err != nil || len(saved) == 0 {
		return err
	}
	if changed {
		c.changed.Store(true)
		if _, err := durably(l, c, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
			lg.NoteHistogramEdit(c.who, version, now)
			return rpc.None{}, nil
		}); err != nil {
			return err
		}
	}
	l.commitWanted.Ask()
	return l.awaitHistograms(c, saved)
}

func (l *leader) awaitHistograms(c caller, saved histograms.Saved) error {
	if !saved.Await(c.ctx.Done(), l.ended) {
		return cmp.Or[error](c.ctx.Err(), rpc.ErrNotLeader)
	}
	return nil
}

// prepareEdit checks the histograms that a command brings for a stored menu, if it brings any. The command calls edit once
// nothing can refuse it.
func (l *leader) prepareEdit(c caller, version string, file *model.FileHistograms) (edit func(*ledger.Ledger, time.Time) error, _ error) {
	if file == nil {
		return func(*ledger.Ledger, time.Time) error { return nil }, nil
	} else if version == "" {
		return nil, rpc.ErrInvalid.With(`"histograms" need the version of their menu`)
	} else if err := checkWatch(file.Watch); err != nil {
		return nil, rpc.ErrInvalid.With("%v", err)
	}
	var gated error
	l.apply(func(lg *ledger.Ledger, _ time.Time) {
		gated = lg.Needs(siteversion.Fourth, `a command with "histograms"`)
	})
	stored, err := l.parseNamed(c, version)
	if err = cmp.Or(err, gated); err != nil {
		return nil, err
	} else if err := stored.CheckLinesOf(file.Watch); err != nil {
		return nil, rpc.ErrInvalid.With("%v", err)
	}
	own, err := l.histograms.WatchOutsideLedger(stored)
	change := ledger.HistogramEdit{Version: stored.Version, Family: stored.Family(), Watch: file.Watch, Own: own}
	return func(lg *ledger.Ledger, now time.Time) error {
		l.histograms.ForgetDeclared()
		return lg.EditHistograms(c.who, change, now)
	}, err
}

func (l *leader) familyHistograms(family string) (record model.FamilyHistograms, edited bool) {
	l.apply(func(lg *ledger.Ledger, _ time.Time) { record, edited = lg.FamilyHistograms(family) })
	return record, edited
}

func (l *leader) saveHistograms() {
	if l.histograms.Save(time.Now()) {
		l.commitWanted.Ask()
	}
}

// checkContents holds the histograms that have alarms against their references, in every run whose counts grow.
func (l *leader) checkContents() {
	for growth := range l.histograms.TakeGrowth() {
		l.checkBacklog(growth)
	}
	l.monitor.CheckContents(l.histograms.WithAlarms, time.Now())
}

func (l *leader) checkBacklog(growth []changes.Growth) {
	runs := map[ids.Run]model.RunInfo{}
	for i := range growth {
		g := &growth[i]
		if _, known := runs[g.Run]; !known {
			l.apply(func(lg *ledger.Ledger, _ time.Time) {
				for _, run := range lg.RunsBefore(g.Run+1, []ids.Run{g.Run}) {
					runs[run.Number] = run
				}
			})
		}
		g.Describe(runs[g.Run])
	}
	l.monitor.CheckBacklog(growth, time.Now())
}

func (l *leader) askHistograms(_ caller, question nodeapi.HistogramQuestion) (nodeapi.HistogramAnswer, error) {
	answer := nodeapi.HistogramAnswer{Menus: map[string]model.DeclaredHistograms{}, Runs: map[ids.Fill]model.RunStarts{}, Final: map[ids.Fill]model.FinalRuns{}}
	for version, held := range question.Menus {
		declared, err := l.histograms.Declared(version)
		if err != nil && !errors.Is(err, rpc.ErrNotFound) && !errors.Is(err, rpc.ErrConflict) {
			return answer, err
		} else if err == nil && declared.Edition != held {
			answer.Menus[version] = declared
		}
	}
	var refusal error
	if len(question.Fills) > 0 {
		l.applyInTurn(&l.farmTurn, func(lg *ledger.Ledger, now time.Time) {
			if lg.MayLackRuns(now) { // every program then keeps its counts, and asks again
				refusal = rpc.ErrNotReady.With("control's ledger may lack some runs")
			}
			for _, fill := range question.Fills {
				answer.Runs[fill], answer.Final[fill] = lg.RunStarts(fill)
			}
		})
	}
	return answer, refusal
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
