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
	// Watch is the file's histograms, and Own those of the version's stored text, which count until the first edit.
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
	record := model.FamilyHistograms{Watch: edit.Watch, Given: now.UTC()}
	me.Histograms[edit.Family], me.Dirty[HistogramsPrefix+edit.Family] = record, record
	if !slices.Equal(before.Watch, edit.Watch) {
		me.history.Record(who, "histograms edit", me.Get(edit.Version).Name+" "+edit.Version)
	}
	return nil
}
