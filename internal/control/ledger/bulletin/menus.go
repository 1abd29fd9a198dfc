package bulletin

import (
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/util/sharedtext"
)

// Menus is the table of stored menus.
type Menus struct {
	*persist.Txn
	answers *Answers
	history *History

	// List has the menus without their texts. Those are in texts, by version, and share what they have in common.
	List  []model.Menu
	texts map[string]sharedtext.Text
	// inForce is the version and the text of the menu that was last read while it was in force.
	inForce model.Menu

	Rules map[string][]conditions.Rule // of each stored menu that has conditions
	Sets  map[string]conditions.Set    // by ID (payloadsets.go)

	Histograms map[string]model.FamilyHistograms // by family (histograms.go)
}

func NewMenus(tx *persist.Txn, answers *Answers, history *History) *Menus {
	return &Menus{
		Txn: tx, answers: answers, history: history,
		texts: map[string]sharedtext.Text{}, Rules: map[string][]conditions.Rule{}, Sets: map[string]conditions.Set{},
		Histograms: map[string]model.FamilyHistograms{},
	}
}

func (me *Menus) Add(menu model.Menu) {
	me.texts[menu.Version], menu.Text = sharedtext.Of(menu.Text), nil
	me.List = append(me.List, menu)
	if len(menu.Conditions) > 0 {
		me.Rules[menu.Version] = menu.Conditions
	}
}

// PutMenu stores a menu that the caller has checked. A version that is already stored is left unchanged.
func (me *Menus) PutMenu(who string, menu model.Menu, now time.Time) model.Menu {
	me.Now = now
	if me.Get(menu.Version).Version == "" && me.answers.Announce(commitlog.NoRun) == nil {
		menu.Added, menu.AddedBy, menu.InForce, menu.Offered = now.UTC(), who, false, false
		me.Dirty[persist.NumberedKey(persist.MenuPrefix, uint64(len(me.List)))] = menu
		me.Add(menu)
		me.history.Record(who, "menu put", menu.Name+" "+menu.Version)
	}
	me.answers.AwaitAnnouncements(true)
	return me.WithText(menu.Version)
}

// CompleteMenu replaces a stored menu's text by one that differs only in having more fingerprints.
func (me *Menus) CompleteMenu(who, version string, text []byte, now time.Time) error {
	me.Now = now
	at := slices.IndexFunc(me.List, func(m model.Menu) bool { return m.Version == version })
	if at < 0 {
		return rpc.ErrNotFound.With("no menu has the version %s", version)
	} else if slices.Equal(me.storedText(version), text) {
		return nil
	}
	if err := me.answers.BeginChange(); err != nil {
		return err
	}
	me.texts[version], me.inForce = sharedtext.Of(text), model.Menu{}
	me.Dirty[persist.NumberedKey(persist.MenuPrefix, uint64(at))] = me.Record(at)
	me.history.Record(who, "menu fingerprinted", me.List[at].Name+" "+version)
	return nil
}

// Record returns a menu of the list as it is stored.
func (me *Menus) Record(at int) model.Menu {
	menu := me.List[at]
	menu.Text = me.storedText(menu.Version)
	return menu
}

// storedText returns a version's text without the payloads, which textOf adds.
func (me *Menus) storedText(version string) []byte {
	base := conditions.Base(version)
	if base != conditions.Base(me.Head.Menu) {
		return me.texts[base].Bytes()
	} else if me.inForce.Version != base || me.inForce.Text == nil {
		me.inForce = model.Menu{Version: base, Text: me.texts[base].Bytes()}
	}
	return me.inForce.Text
}

// WithText is get with the stored text.
func (me *Menus) WithText(version string) model.Menu {
	menu := me.Get(version)
	menu.Text = me.storedText(version)
	return menu
}

// Get returns the menu with exactly this version, or a zero one. It has no text.
func (me *Menus) Get(version string) model.Menu {
	base := conditions.Base(version)
	for _, menu := range slices.Backward(me.List) {
		if menu.Version == base {
			menu.Version, menu.InForce = version, version == me.Head.Menu
			menu.Offered = menu.InForce && me.Head.MenuOffered
			return menu
		}
	}
	return model.Menu{}
}

// Menu finds a menu by a prefix of its version, which the IDs of sets of payloads may follow. Empty means the one in force.
func (me *Menus) Menu(prefix string) (model.Menu, error) {
	me.answers.AwaitAnnouncements(false)
	if prefix == "" && me.Head.Menu == "" {
		me.answers.RequireCurrent()
		return model.Menu{}, rpc.ErrNotFound.With("no menu is in force yet; name one, or give `kestrel menu switch MENU`")
	}
	if prefix == "" {
		prefix = me.Head.Menu
	}
	wanted := conditions.ParseVersion(prefix)
	var found []string
	for _, menu := range me.List {
		if strings.HasPrefix(menu.Version, wanted.Menu) {
			found = append(found, menu.Version)
		}
	}
	switch len(found) {
	case 0:
		me.answers.RequireCurrent()
		return model.Menu{}, rpc.ErrNotFound.With("no stored menu has version %q", prefix)
	case 1:
		wanted.Menu = found[0]
		menu := me.Get(wanted.String())
		menu.Text = me.textOf(menu.Version)
		_, err := me.PayloadsOf(menu.Version)
		return menu, err
	}
	return model.Menu{}, rpc.ErrInvalid.With("%q could be any of %s", prefix, strings.Join(found, ", "))
}

// Menus lists the stored menus, oldest first, without their text.
func (me *Menus) Menus() []model.Menu {
	me.answers.AwaitAnnouncements(false)
	list := slices.Clone(me.List)
	for i := range list {
		list[i].InForce = list[i].Version == conditions.Base(me.Head.Menu)
		list[i].Offered = list[i].InForce && me.Head.MenuOffered
	}
	return list
}

// TopLevel is the highest prescale level of the menu in force.
func (me *Menus) TopLevel() int { return max(me.Get(me.Head.Menu).Levels-1, 0) }

// WasTakenBack reports whether a fill was lost, and has returned.
func (hi *History) WasTakenBack(number ids.Fill) bool {
	return slices.ContainsFunc(hi.Facts, func(f timeline.Fact) bool { return f.Action == RunFoundAction && f.Run == number.FirstRun() })
}

// RecordsFor returns the records that would add those menus of another ledger which are not stored.
func (me *Menus) RecordsFor(other *Menus) map[string][]byte {
	records := map[string][]byte{}
	for at, menu := range other.List {
		if key := persist.NumberedKey(persist.MenuPrefix, uint64(len(me.List)+len(records))); me.Get(menu.Version).Version == "" {
			records[key] = persist.Seal(key, persist.MustJSON(other.Record(at)))
		}
	}
	return records
}
