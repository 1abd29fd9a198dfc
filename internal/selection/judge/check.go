package judge

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"
	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/selection/menu"
)

// fingerprintsKept can be generous, since a menu's fingerprints take a few hundred bytes and are slow to make.
const fingerprintsKept = 1024

var (
	fingerprinting singleflight.Group
	byMenu         = lru.New(fingerprintsKept) // of maps like a menu's Fingerprints, by question
	byBasis        = lru.New(fingerprintsKept) // of taken
)

// question asks for all of a menu's fingerprints, or for those that its stored ones are compared with.
type question struct {
	version, storedBy string
	compare           bool
}

func comparing(m *menu.Menu) question { return question{m.Version, m.FingerprintedBy, true} }

// taken is a fingerprint, and its brief hash if it has one.
type taken struct {
	menu.Fingerprint
	brief string
}

func (t taken) addTo(all map[string]string, algorithm string) {
	if t.AddTo(all, algorithm); t.brief != "" {
		all[briefKey(algorithm)] = t.brief
	}
}

// lastOf is an algorithm's latest fingerprint, if any.
func lastOf(basis xxh3.Uint128) taken {
	found, _ := byBasis.Get(basis)
	last, _ := found.(taken)
	return last
}

// forgetFingerprints is called on any sign that a file has changed since they were taken.
func forgetFingerprints() {
	byMenu.Clear()
	byBasis.Clear()
}

// Fingerprints hashes each algorithm's output on fixed events, in a child, once for
// each menu. The caller must not change the map.
func Fingerprints(ctx context.Context, m *menu.Menu) (map[string]string, error) {
	return question{version: m.Version}.await(ctx, m)
}

// Check fails with a [menu.ChangedError] if one of the menu's algorithms gives other rows here than where the menu was
// stored. The same executable is no proof, since it may load a model from a file. Any other error says nothing of the menu.
func Check(ctx context.Context, m *menu.Menu) error {
	if err := firstChange(m, m.Fingerprints); err != nil || len(m.Fingerprints) == 0 { // columns need no child
		return err
	}
	own, err := comparing(m).await(ctx, m)
	if err != nil {
		return err
	}
	return firstChange(m, own)
}

func firstChange(m *menu.Menu, own map[string]string) error {
	if changed := m.Changed(own); len(changed) > 0 {
		return changed[0]
	}
	return nil
}

// foundSoFar is the fingerprints that Check has found, or until then the stored ones.
func foundSoFar(m *menu.Menu) map[string]string {
	if own, ok := byMenu.Get(comparing(m)); ok {
		return own.(map[string]string)
	}
	return m.Fingerprints
}

func (q question) await(ctx context.Context, m *menu.Menu) (map[string]string, error) {
	if known, ok := byMenu.Get(q); ok {
		return known.(map[string]string), nil
	} else if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	// The work goes on if the caller gives up, so that the next caller need not start again.
	select {
	case r := <-fingerprinting.DoChan(fmt.Sprint(q), func() (any, error) { return q.answer(context.WithoutCancel(ctx), m) }):
		if r.Err != nil {
			return nil, fmt.Errorf("take the fingerprints of menu %s: %w", m.Version, r.Err)
		}
		return r.Val.(map[string]string), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// answer takes the fingerprints. For a comparison it runs no algorithm that has given the stored one before, and
// gives none an event that killed or hung it when the menu was stored.
func (q question) answer(ctx context.Context, m *menu.Menu) (_ map[string]string, err error) {
	p, all := printer{menu: m}, map[string]string{}
	defer func() { err = errors.Join(err, p.close()) }()
	for i, spec := range m.Algorithms {
		basis, stored := m.Basis(i), menu.FingerprintIn(m.Fingerprints, spec.Name)
		own := lastOf(basis)
		switch {
		case q.compare && !stored.Binding():
			stored.AddTo(all, spec.Name)
			continue
		case q.compare && stored == own.Fingerprint:
			own.addTo(all, spec.Name)
			continue
		case q.compare && stored.Events != "":
			own.Fingerprint, err = p.over(ctx, i, stored.Events)
		default:
			own.Fingerprint, err = p.fingerprint(ctx, i)
		}
		if own.brief = ""; err == nil && q.compare && own.Fingerprint == stored {
			own.brief, err = p.brief(ctx, i, stored)
		}
		if err != nil {
			return nil, err
		}
		if last := lastOf(basis); last.Hash != "" && last.Events == own.Events && last.Hash != own.Hash {
			forgetFingerprints()
		}
		if q.compare && own.Hash != stored.Hash {
			stateful.Delete(spec.Name)
		}
		byBasis.Add(basis, own)
		own.addTo(all, spec.Name)
	}
	byMenu.Add(q, all)
	return all, nil
}
