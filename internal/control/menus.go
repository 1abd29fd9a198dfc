package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/program"
)

// CheckForReaders refuses a new menu that the tools which read its events could not show. Those lie above control, so
// the program sets it before it runs a node.
var CheckForReaders = func(*menu.Menu) error { return nil }

func (l *leader) putMenu(c caller, file userapi.MenuFile) (model.Menu, error) {
	var given *menu.Menu
	stored, err := l.storeMenu(c, file, func(m *menu.Menu) error {
		if given = m; m.NeedsRelease() {
			return errNeedsRelease
		}
		return cmp.Or(checkOwnWatch(m), CheckForReaders(m))
	})
	if err != nil {
		return model.Menu{}, err
	}
	stored.Histograms, err = l.histogramsOfFile(c, given)
	return stored, err
}

// storeMenu stores a text under the present rules, if check allows it.
func (l *leader) storeMenu(c caller, file userapi.MenuFile, check func(*menu.Menu) error) (model.Menu, error) {
	if len(file.Text) > menu.MaxTextBytes {
		return model.Menu{}, rpc.ErrInvalid.With("%s has %d bytes, and a menu may have %d", file.Name, len(file.Text), menu.MaxTextBytes)
	}
	parsed, err := l.parseUploaded(c, file)
	if err != nil {
		return model.Menu{}, err
	}
	for _, spec := range parsed.Algorithms {
		if spec.Drill && !l.site.Synthetic() {
			return model.Menu{}, rpc.ErrInvalid.With("algorithm %s fails on purpose, and is only for drills with the synthetic detector", spec.Name)
		}
	}
	if err := cmp.Or(parsed.Fits(l.site.Boards()), check(parsed)); err != nil {
		return model.Menu{}, rpc.ErrInvalid.With("%v", err)
	}
	fingerprints, err := l.admitMenu(c.ctx, parsed)
	if err != nil {
		return model.Menu{}, err
	}
	if parsed, err = l.withFingerprints(c.ctx, parsed, fingerprints); err != nil {
		return model.Menu{}, err
	}
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (model.Menu, error) {
		if version, feature := newestFeature(parsed); feature != "" {
			if err := lg.Needs(version, feature); err != nil {
				return model.Menu{}, err
			}
		}
		return lg.PutMenu(c.who, toStore(parsed), now), nil
	})
}

// newestFeature names the part of a menu that the fewest programs can read, and the site version that brought it.
func newestFeature(m *menu.Menu) (_ siteversion.Version, feature string) {
	switch {
	case m.Respelled != "":
		return siteversion.Third, "the spelling " + m.Respelled + " in a menu"
	case m.KeepsSummaries():
		return siteversion.Third, "a stream with `keep`"
	case m.HasHistograms:
		return siteversion.Third, "a menu with histograms"
	}
	return 0, ""
}

// menuForReader is the stored menu, unless the caller's program is too old for it. That would blame the menu's text.
func (l *leader) menuForReader(c caller, ref userapi.MenuRef) (model.Menu, error) {
	stored, err := l.menu(c, ref)
	if err != nil || !c.speaksSiteVersion() || c.speaks.Newest >= l.siteVersion() {
		return stored, err
	}
	if parsed, _ := l.parseStored(stored.Version); parsed != nil { // one that control cannot parse may still be of use to its reader
		if version, feature := newestFeature(parsed); c.speaks.Newest < version {
			return model.Menu{}, rpc.ErrSiteVersion.With("menu %s: %v, since %s needs site version %d", stored.Version, parcel.ErrNewer, feature, version)
		}
	}
	return stored, nil
}

// admitMenu returns a menu's fingerprints, or refuses a menu whose algorithms cannot be checked.
func (l *leader) admitMenu(ctx context.Context, m *menu.Menu) (map[string]string, error) {
	_, err := judge.Admit(m, !l.site.Synthetic())
	var fingerprints map[string]string
	if err == nil && m.Fingerprints == nil {
		fingerprints, err = judge.Fingerprints(ctx, m)
	}
	if err != nil {
		err = fmt.Errorf("%s refuses menu %s: %w", l.name, m.Name, err)
	}
	return fingerprints, refusal(ctx, err)
}

// readmitMenu holds a stored menu to the same rules. It returns the menu's new text if that lacked some fingerprints.
func (l *leader) readmitMenu(ctx context.Context, m *menu.Menu) (completed []byte, _ error) {
	lacking, err := judge.Readmit(ctx, m, !l.site.Synthetic())
	if err != nil {
		return nil, refusal(ctx, fmt.Errorf("%s cannot run menu %s: %w", l.name, m.Version, err))
	} else if len(lacking) == 0 {
		return nil, nil
	}
	if m, err = m.WithMoreFingerprints(program.ID(), lacking); err != nil {
		return nil, refusal(ctx, err)
	}
	return m.Text, nil
}

func (l *leader) withFingerprints(ctx context.Context, m *menu.Menu, fingerprints map[string]string) (*menu.Menu, error) {
	if len(fingerprints) == 0 {
		return m, nil
	}
	marked, err := l.algorithms.fingerprinted.of(fmt.Sprint(m.Version, fingerprints), m.Text, func() (*menu.Menu, error) { return m.WithFingerprints(program.ID(), fingerprints) })
	return marked, refusal(ctx, err)
}

// refusal turns err into a conflict, which the caller does not retry. The end of ctx is passed on as it is.
func refusal(ctx context.Context, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	}
	return rpc.ErrConflict.With("%v", err)
}

func toStore(m *menu.Menu) model.Menu {
	stored := model.Menu{Version: m.Version, Name: m.Name, Text: m.Text, Levels: m.Levels(), Algorithms: versionsOf(m), Conditions: m.Conditions}
	for _, hash := range m.Releases() {
		stored.Releases = append(stored.Releases, string(hash))
	}
	if len(m.Streams) > 0 {
		stored.Streams = m.StreamNames(m.AllStreams())
	}
	if off := m.OffLines(); !off.Empty() {
		stored.Off, stored.OffStreams = m.LineNames(off), m.StreamNames(m.OffStreams())
	}
	return stored
}

// versionsOf gives the version of each of a menu's algorithms, by name.
func versionsOf(m *menu.Menu) map[string]int {
	versions := map[string]int{}
	for _, spec := range m.Algorithms {
		versions[spec.Name] = spec.Version
	}
	return versions
}

// parseStored finds a menu as userapi.MenuRef says, and parses it. The result has no payloads.
func (l *leader) parseStored(version string) (*menu.Menu, error) {
	var stored model.Menu
	var err error
	if l.apply(func(lg *ledger.Ledger, _ time.Time) { stored, err = lg.Menu(version) }); err != nil {
		return nil, err
	}
	m, err := l.algorithms.parsed.ParseStored(stored.Version, stored.Text)
	if err != nil {
		return nil, rpc.ErrConflict.With("%s cannot run %v", l.name, err)
	}
	return m.WithPayloads(conditions.Sets{}), nil
}

// parseNamed is parseStored for a menu that a user has named. Only a ledger that is current may say that there is none.
func (l *leader) parseNamed(c caller, version string) (*menu.Menu, error) {
	m, err := l.parseStored(version)
	if errors.Is(err, rpc.ErrNotFound) {
		if _, refusal := durably(l, c, func(lg *ledger.Ledger, _ time.Time) (model.Menu, error) { return lg.Menu(version) }); refusal != nil {
			return nil, refusal
		}
	}
	return m, err
}

func (l *leader) switchMenu(c caller, ref userapi.SwitchMenu) (model.Menu, error) {
	if ref.Version == "" { // that would mean the menu in force, and end a move
		return model.Menu{}, rpc.ErrInvalid.With(`a switch needs a "version"`)
	}
	if ref.Default && !l.site.HasDefaultMenu() { // the caller's copy of the site file is outdated
		return model.Menu{}, nil
	}
	l.apply(func(lg *ledger.Ledger, _ time.Time) { // switches can follow each other faster than watchAlgorithms looks
		if inForce, err := lg.Menu(""); err == nil {
			l.algorithms.farm.askInForce(inForce.Version)
		}
	})
	version, err := l.runnable(c, ref.Version, inForce(0))
	if err != nil {
		return model.Menu{}, err
	}
	edit, err := l.prepareEdit(c, ref.Version, ref.Histograms)
	if err != nil {
		return model.Menu{}, err
	}
	return obeyMenu(l, c, func(lg *ledger.Ledger, now time.Time) (model.Menu, error) {
		if ref.Default {
			return lg.OfferMenu(c.who, version, now)
		}
		if err := lg.AwaitClock(now); err != nil {
			return model.Menu{}, err
		}
		switched, err := lg.SwitchMenu(c.who, version, now)
		if err != nil {
			return switched, err
		}
		return switched, edit(lg, now)
	})
}

// lastMenu caches the menu that was last built from a text. Building a large menu can take longer than a caller waits,
// and the caller's retry must not start the work again.
type lastMenu struct {
	mu         sync.Mutex
	name, text string
	result     func() (*menu.Menu, error)
}

// of returns the result of build, which must depend only on name and text.
func (l *lastMenu) of(name string, text []byte, build func() (*menu.Menu, error)) (*menu.Menu, error) {
	l.mu.Lock()
	if l.result == nil || l.name != name || l.text != string(text) {
		l.name, l.text, l.result = name, string(text), sync.OnceValues(build)
	}
	result := l.result
	l.mu.Unlock()
	return result()
}
