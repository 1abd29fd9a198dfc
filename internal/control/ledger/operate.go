package ledger

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// PutMenu stores a menu that the caller has checked. One already stored is kept
// as it is.
func (l *Ledger) PutMenu(who string, menu api.Menu, now time.Time) api.Menu {
	l.now = now
	if l.menu(menu.Version).Version == "" {
		menu.Added, menu.AddedBy, menu.InForce = now.UTC(), who, false
		l.dirty[numberedKey(menuPrefix, uint64(len(l.menus)))] = menu
		l.menus = append(l.menus, menu)
		l.announce(noRun)
		l.record(who, "menu put", menu.Name+" "+menu.Version)
	}
	l.restOnAnnouncements(true)
	return l.menu(menu.Version)
}

// menu returns the menu with exactly this version, or a zero one.
func (l *Ledger) menu(version string) api.Menu {
	for _, menu := range slices.Backward(l.menus) {
		if menu.Version == version {
			menu.InForce = version == l.head.Menu
			return menu
		}
	}
	return api.Menu{}
}

// Menu finds a menu by a prefix of its version. Empty means the one in force.
func (l *Ledger) Menu(prefix string) (api.Menu, error) {
	l.restOnAnnouncements(false)
	if prefix == "" && l.head.Menu == "" {
		l.restOnCheck()
		return api.Menu{}, api.ErrNotFound.With("no menu is in force yet")
	}
	if prefix == "" {
		prefix = l.head.Menu
	}
	var found []string
	for _, menu := range l.menus {
		if strings.HasPrefix(menu.Version, prefix) {
			found = append(found, menu.Version)
		}
	}
	switch len(found) {
	case 0:
		l.restOnCheck()
		return api.Menu{}, api.ErrNotFound.With("no stored menu has version %q", prefix)
	case 1:
		return l.menu(found[0]), nil
	}
	return api.Menu{}, api.ErrInvalid.With("%q could be any of %s", prefix, strings.Join(found, ", "))
}

// Menus lists the stored menus, oldest first, without their text.
func (l *Ledger) Menus() []api.Menu {
	l.restOnAnnouncements(false)
	list := slices.Clone(l.menus)
	for i := range list {
		list[i].Text, list[i].InForce = nil, list[i].Version == l.head.Menu
	}
	return list
}

// SwitchMenu puts a stored menu in force.
func (l *Ledger) SwitchMenu(who, version string, now time.Time) (api.Menu, error) {
	l.now = now
	menu, err := l.Menu(version)
	if err != nil || menu.InForce {
		return menu, err
	}
	l.head.Menu = menu.Version
	l.saveHead()
	l.scheduleMenu()
	l.record(who, "menu switch", menu.Name+" "+menu.Version)
	l.reviseOrders()
	return l.menu(menu.Version), nil
}

// topLevel is the highest prescale level of the menu in force.
func (l *Ledger) topLevel() int { return max(l.menu(l.head.Menu).Levels-1, 0) }

// HoldStageTwo stops or resumes the leasing of judge tasks.
func (l *Ledger) HoldStageTwo(who string, held bool, now time.Time) {
	l.now = now
	if held == l.head.Held {
		return
	}
	l.head.Held = held
	l.saveHead()
	if held {
		l.record(who, "stage2 hold", "")
	} else {
		l.record(who, "stage2 resume", "")
	}
}

// Scrub asks every store to verify all that it holds, and returns the number of
// this scrub.
func (l *Ledger) Scrub(who string, now time.Time) uint64 {
	l.now = now
	l.head.Scrub++
	if l.beginSweep(); l.mirror.current() {
		l.mirror.sender.Renew()
	}
	l.saveHead()
	l.record(who, "scrub", fmt.Sprintf("number %d", l.head.Scrub))
	return l.head.Scrub
}

func (l *Ledger) record(who, action, detail string) {
	l.append(api.Change{Who: who, Action: action, Detail: detail})
}

func (l *Ledger) append(change api.Change) {
	change.Seq, change.Time, change.Run = uint64(len(l.history))+1, l.now.UTC(), uint32(len(l.runs))
	l.history = append(l.history, change)
	l.dirty[numberedKey(changePrefix, change.Seq)] = change
	l.restOnAll()
}

// History returns a page of the changes whose Seq is above after.
func (l *Ledger) History(after uint64) []api.Change {
	rest := l.history[min(after, uint64(len(l.history))):]
	return slices.Clip(rest[:min(len(rest), api.MaxHistoryPage)])
}

// HistoryLen is the Seq of the last change.
func (l *Ledger) HistoryLen() uint64 { return uint64(len(l.history)) }
