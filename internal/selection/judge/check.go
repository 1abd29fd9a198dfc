package judge

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/selection/menu"
)

// fingerprintsKept can be generous, since a menu's fingerprints take a few hundred bytes and are slow to make.
const fingerprintsKept = 1024

var (
	fingerprinting singleflight.Group
	byMenu         = lru.New(fingerprintsKept) // of *findings, by question
	byBasis        = lru.New(fingerprintsKept) // of taken
)

// question asks for all of a menu's fingerprints, or for those that its stored ones are compared with.
type question struct {
	version, storedBy string
	compare           bool
	boards            int // unless 0, the detector for which each instance's set-up is tried too
}

// findings is the answer to a question.
type findings struct {
	fingerprints map[string]string     // like a menu's
	evidence     map[int]menu.Evidence // by instance
	cannotStart  error
}

// errUnfinished ends a comparison that a hang has spoiled. It is not remembered, so the next Check tries again.
var errUnfinished = errors.New("an algorithm hung, or was killed, while it was being checked")

func comparing(m *menu.Menu) question {
	return question{version: m.Version, storedBy: m.FingerprintedBy, compare: true}
}

// taken is a fingerprint, and its brief hash if it has one.
type taken struct {
	menu.Fingerprint
	brief    string
	evidence menu.Evidence
}

func (t taken) addTo(all map[string]string, name string) {
	if t.AddTo(all, name); t.brief != "" {
		all[briefKey(name)] = t.brief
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

// Fingerprints hashes each instance's output on its sample, in a child, once for
// each menu. The caller must not change the map.
func Fingerprints(ctx context.Context, m *menu.Menu) (map[string]string, error) {
	found, err := question{version: m.Version}.await(ctx, m)
	if err != nil {
		return nil, err
	}
	return found.fingerprints, nil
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
	return firstChange(m, own.fingerprints)
}

// Changes is like Check, but lists all the algorithms that have changed.
func Changes(ctx context.Context, m *menu.Menu) ([]menu.ChangedError, error) {
	own, err := comparing(m).await(ctx, m)
	if err != nil {
		return nil, err
	}
	return m.Changed(own.fingerprints), nil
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
		return own.(*findings).fingerprints
	}
	return m.Fingerprints
}

func (q question) await(ctx context.Context, m *menu.Menu) (*findings, error) {
	if known, ok := byMenu.Get(q); ok {
		return known.(*findings), nil
	} else if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	// The work goes on if the caller gives up, so that the next caller need not start again.
	select {
	case r := <-fingerprinting.DoChan(fmt.Sprint(q), func() (any, error) { return q.answer(context.WithoutCancel(ctx), m) }):
		if r.Err != nil {
			return nil, fmt.Errorf("take the fingerprints of menu %s: %w", m.Version, r.Err)
		}
		return r.Val.(*findings), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// answer takes the fingerprints and tries the set-ups. Each of the two has a child of its own, because an algorithm
// may keep something of its first set-up for the life of the process.
func (q question) answer(ctx context.Context, m *menu.Menu) (*findings, error) {
	found := &findings{fingerprints: map[string]string{}, evidence: map[int]menu.Evidence{}}
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return q.takeFingerprints(ctx, m, found) })
	if q.boards > 0 {
		both.Go(func() (err error) {
			found.cannotStart, err = trySetUps(ctx, m, q.boards)
			return errors.Join(found.cannotStart, err)
		})
	}
	if err := both.Wait(); err != nil && found.cannotStart == nil {
		return nil, err
	}
	byMenu.Add(q, found)
	return found, nil
}

// takeFingerprints adds each instance's to found. For a comparison it runs no instance that has given the stored
// fingerprint before, and gives none an event that killed or hung it when the menu was stored.
func (q question) takeFingerprints(ctx context.Context, m *menu.Menu, found *findings) (err error) {
	p := printer{menu: m}
	defer func() { err = errors.Join(err, p.close()) }()
	for _, i := range m.AllInstances() {
		name, basis, stored := m.FingerprintName(i), m.Basis(i), m.StoredFingerprint(i)
		own := lastOf(basis)
		switch p.interrupted = false; {
		case !q.compare:
			own, err = p.fingerprint(ctx, i, m.WholeSample(i))
		case stored.Hash == "":
			continue
		case !stored.Binding():
			stored.AddTo(found.fingerprints, name)
			continue
		case stored == own.Fingerprint:
			own.addTo(found.fingerprints, name)
			continue
		case stored.Events != "":
			own, err = p.over(ctx, i, stored.Events)
		default:
			own, err = p.fingerprint(ctx, i, "")
		}
		if err == nil && q.compare && own.Fingerprint == stored {
			own.brief, err = p.brief(ctx, i, stored)
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		if q.compare && own.Hash != stored.Hash {
			if p.interrupted {
				return fmt.Errorf("%w: %s", errUnfinished, m.DescribeInstance(i))
			}
			stateful.Delete(m.Algorithms[m.AlgorithmOf(i)].Name)
		}
		if last := lastOf(basis); last.Hash != "" && last.Events == own.Events && last.Hash != own.Hash {
			forgetFingerprints()
		}
		byBasis.Add(basis, own)
		own.addTo(found.fingerprints, name)
		found.evidence[i] = own.evidence
	}
	return nil
}
