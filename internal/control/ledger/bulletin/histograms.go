package bulletin

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// HistogramsPrefix begins the key of the histograms of a family of menus, which are a menu and its versions with lines off.
const HistogramsPrefix = "histograms/"

// HistogramEdit gives a stored menu's family the histograms of a file.
type HistogramEdit struct {
	Version, Family string
	// Watch is the file's histograms, and Own those that the version has until the ledger's first edit.
	Watch, Own []byte
}

func (me *Menus) LoadHistograms(key string, record *model.FamilyHistograms) error {
	me.Histograms[strings.TrimPrefix(key, HistogramsPrefix)] = *record
	return nil
}

// EditHistograms follows a command that has put a file's menu to use, in the same commit. If that command has changed
// anything, it cannot fail.
func (me *Menus) EditHistograms(who string, edit HistogramEdit, now time.Time) error {
	me.Now = now
	before, edited := me.Histograms[edit.Family]
	if !edited {
		before.Watch = edit.Own
	}
	if !edited && len(edit.Own)+len(edit.Watch) == 0 {
		return nil
	} else if err := me.answers.RefuseUnsafeChange(); err != nil {
		return err
	}
	me.answers.Confirm()
	record := before.Edited(edit.Watch, now)
	me.Histograms[edit.Family], me.Dirty[HistogramsPrefix+edit.Family] = record, record
	if !slices.Equal(before.Watch, edit.Watch) {
		me.NoteHistogramEdit(who, edit.Version, now)
	}
	return nil
}

// NoteHistogramEdit enters a change of a stored menu's histograms in the history.
func (me *Menus) NoteHistogramEdit(who, version string, now time.Time) {
	me.Now = now
	me.history.Record(who, "histograms edit", me.Get(version).Name+" "+version)
}
