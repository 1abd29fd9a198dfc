package ledger

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/util/sharedtext"
)

// menus is the table of stored menus.
type menus struct {
	*txn
	answers *answers
	history *history

	// list has the menus without their texts. Those are in texts, by version, and share what they have in common.
	list  []model.Menu
	texts map[string]sharedtext.Text
	// inForce is the version and the text of the menu that was last read while it was in force.
	inForce model.Menu

	rules map[string][]conditions.Rule // of each stored menu that has conditions
	sets  map[string]conditions.Set    // by ID (payloadsets.go)
}

func (me *menus) add(menu model.Menu) {
	me.texts[menu.Version], menu.Text = sharedtext.Of(menu.Text), nil
	me.list = append(me.list, menu)
	if len(menu.Conditions) > 0 {
		me.rules[menu.Version] = menu.Conditions
	}
}

// PutMenu stores a menu that the caller has checked. A version that is already stored is left unchanged.
func (me *menus) PutMenu(who string, menu model.Menu, now time.Time) model.Menu {
	me.now = now
	if me.get(menu.Version).Version == "" && me.answers.announce(commitlog.NoRun) == nil {
		menu.Added, menu.AddedBy, menu.InForce, menu.Offered = now.UTC(), who, false, false
		me.dirty[numberedKey(menuPrefix, uint64(len(me.list)))] = menu
		me.add(menu)
		me.history.record(who, "menu put", menu.Name+" "+menu.Version)
	}
	me.answers.awaitAnnouncements(true)
	return me.withText(menu.Version)
}

// CompleteMenu replaces a stored menu's text by one that differs only in having more fingerprints.
func (me *menus) CompleteMenu(who, version string, text []byte, now time.Time) error {
	me.now = now
	at := slices.IndexFunc(me.list, func(m model.Menu) bool { return m.Version == version })
	if at < 0 {
		return rpc.ErrNotFound.With("no menu has the version %s", version)
	} else if slices.Equal(me.storedText(version), text) {
		return nil
	}
	if err := me.answers.beginChange(); err != nil {
		return err
	}
	me.texts[version], me.inForce = sharedtext.Of(text), model.Menu{}
	me.dirty[numberedKey(menuPrefix, uint64(at))] = me.record(at)
	me.history.record(who, "menu fingerprinted", me.list[at].Name+" "+version)
	return nil
}

// record returns a menu of the list as it is stored.
func (me *menus) record(at int) model.Menu {
	menu := me.list[at]
	menu.Text = me.storedText(menu.Version)
	return menu
}

// storedText returns a version's text without the payloads, which textOf adds.
func (me *menus) storedText(version string) []byte {
	base := conditions.Base(version)
	if base != conditions.Base(me.head.Menu) {
		return me.texts[base].Bytes()
	} else if me.inForce.Version != base || me.inForce.Text == nil {
		me.inForce = model.Menu{Version: base, Text: me.texts[base].Bytes()}
	}
	return me.inForce.Text
}

// withText is get with the stored text.
func (me *menus) withText(version string) model.Menu {
	menu := me.get(version)
	menu.Text = me.storedText(version)
	return menu
}

// get returns the menu with exactly this version, or a zero one. It has no text.
func (me *menus) get(version string) model.Menu {
	base := conditions.Base(version)
	for _, menu := range slices.Backward(me.list) {
		if menu.Version == base {
			menu.Version, menu.InForce = version, version == me.head.Menu
			menu.Offered = menu.InForce && me.head.MenuOffered
			return menu
		}
	}
	return model.Menu{}
}

// Menu finds a menu by a prefix of its version, which the IDs of sets of payloads may follow. Empty means the one in force.
func (me *menus) Menu(prefix string) (model.Menu, error) {
	me.answers.awaitAnnouncements(false)
	if prefix == "" && me.head.Menu == "" {
		me.answers.requireCurrent()
		return model.Menu{}, rpc.ErrNotFound.With("no menu is in force yet; name one, or give `kestrel menu switch MENU`")
	}
	if prefix == "" {
		prefix = me.head.Menu
	}
	wanted := conditions.ParseVersion(prefix)
	var found []string
	for _, menu := range me.list {
		if strings.HasPrefix(menu.Version, wanted.Menu) {
			found = append(found, menu.Version)
		}
	}
	switch len(found) {
	case 0:
		me.answers.requireCurrent()
		return model.Menu{}, rpc.ErrNotFound.With("no stored menu has version %q", prefix)
	case 1:
		wanted.Menu = found[0]
		menu := me.get(wanted.String())
		menu.Text = me.textOf(menu.Version)
		_, err := me.PayloadsOf(menu.Version)
		return menu, err
	}
	return model.Menu{}, rpc.ErrInvalid.With("%q could be any of %s", prefix, strings.Join(found, ", "))
}

// Menus lists the stored menus, oldest first, without their text.
func (me *menus) Menus() []model.Menu {
	me.answers.awaitAnnouncements(false)
	list := slices.Clone(me.list)
	for i := range list {
		list[i].InForce = list[i].Version == conditions.Base(me.head.Menu)
		list[i].Offered = list[i].InForce && me.head.MenuOffered
	}
	return list
}

// topLevel is the highest prescale level of the menu in force.
func (me *menus) topLevel() int { return max(me.get(me.head.Menu).Levels-1, 0) }
