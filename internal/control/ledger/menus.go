package ledger

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// menus is the table of stored menus.
type menus struct {
	*txn
	answers *answers
	history *history

	list []model.Menu
}

// PutMenu stores a menu that the caller has checked. A version that is already stored is left unchanged.
func (me *menus) PutMenu(who string, menu model.Menu, now time.Time) model.Menu {
	me.now = now
	if me.get(menu.Version).Version == "" && me.answers.announce(commitlog.NoRun) == nil {
		menu.Added, menu.AddedBy, menu.InForce = now.UTC(), who, false
		me.dirty[numberedKey(menuPrefix, uint64(len(me.list)))] = menu
		me.list = append(me.list, menu)
		me.history.record(who, "menu put", menu.Name+" "+menu.Version)
	}
	me.answers.awaitAnnouncements(true)
	return me.get(menu.Version)
}

// get returns the menu with exactly this version, or a zero one.
func (me *menus) get(version string) model.Menu {
	for _, menu := range slices.Backward(me.list) {
		if menu.Version == version {
			menu.InForce = version == me.head.Menu
			return menu
		}
	}
	return model.Menu{}
}

// Menu finds a menu by a prefix of its version. Empty means the one in force.
func (me *menus) Menu(prefix string) (model.Menu, error) {
	me.answers.awaitAnnouncements(false)
	if prefix == "" && me.head.Menu == "" {
		me.answers.requireCurrent()
		return model.Menu{}, rpc.ErrNotFound.With("no menu is in force yet; name one, or give `kestrel menu switch MENU`")
	}
	if prefix == "" {
		prefix = me.head.Menu
	}
	var found []string
	for _, menu := range me.list {
		if strings.HasPrefix(menu.Version, prefix) {
			found = append(found, menu.Version)
		}
	}
	switch len(found) {
	case 0:
		me.answers.requireCurrent()
		return model.Menu{}, rpc.ErrNotFound.With("no stored menu has version %q", prefix)
	case 1:
		return me.get(found[0]), nil
	}
	return model.Menu{}, rpc.ErrInvalid.With("%q could be any of %s", prefix, strings.Join(found, ", "))
}

// Menus lists the stored menus, oldest first, without their text.
func (me *menus) Menus() []model.Menu {
	me.answers.awaitAnnouncements(false)
	list := slices.Clone(me.list)
	for i := range list {
		list[i].Text, list[i].InForce = nil, list[i].Version == me.head.Menu
	}
	return list
}

// topLevel is the highest prescale level of the menu in force.
func (me *menus) topLevel() int { return max(me.get(me.head.Menu).Levels-1, 0) }
