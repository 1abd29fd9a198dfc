package judge

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"
	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
)

// Check fails with a [menu.ChangedError] if one of the menu's algorithms gives other
// rows here than where the menu was stored. The same executable is no proof, since it may load a model from a file.
func Check(ctx context.Context, m *menu.Menu) error {
	if len(m.Fingerprints) == 0 {
		return nil
	}
	own, err := Fingerprints(ctx, m)
	if err != nil {
		return err
	}
	if changed := m.Changed(own); len(changed) > 0 {
		return changed[0]
	}
	return nil
}

// fingerprintsKept can be generous, since a menu's fingerprints take a few hundred bytes and are slow to make.
const fingerprintsKept = 1024

var (
	fingerprinting singleflight.Group
	fingerprinted  = lru.New(fingerprintsKept) // by menu version
)

// Fingerprints hashes each algorithm's output on fixed events, in a child, once for
// each menu. The caller must not change the map.
func Fingerprints(ctx context.Context, m *menu.Menu) (map[string]string, error) {
	if known, ok := fingerprinted.Get(m.Version); ok {
		return known.(map[string]string), nil
	}
	// The work goes on if the caller gives up, so that the next caller need not start again.
	select {
	case r := <-fingerprinting.DoChan(m.Version, func() (any, error) { return takeFingerprints(context.WithoutCancel(ctx), m) }):
		if r.Err != nil {
			return nil, fmt.Errorf("take the fingerprints of menu %s: %w", m.Version, r.Err)
		}
		return r.Val.(map[string]string), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func takeFingerprints(ctx context.Context, m *menu.Menu) (_ map[string]string, err error) {
	arena, err := NewArena(1) // the child has the events already
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, arena.Close()) }()
	pool, err := newPool(PoolConfig{Arena: arena, Workers: 1, Quiet: true}, 0)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, pool.Close()) }()
	all := map[string]string{}
	for i, spec := range m.Algorithms {
		if all[spec.Name], err = pool.fingerprint(ctx, m, i); err != nil {
			return nil, err
		}
	}
	fingerprinted.Add(m.Version, all)
	return all, nil
}

// A fingerprint's entry has the algorithm in the low half of its ID. The high half is 0 for all the events together,
// or else the place of one of them plus 1.
const placeShift = 32

// mostHangs is after how many hangs the rest of the fixed events, or of the examples, is left out.
const mostHangs = 2

// fingerprint takes one algorithm's. If it ends its process, as it may on the fixed events of a detector that is not
// its own, it is given the events one at a time, so that a death hides only one event's rows.
func (p *Pool) fingerprint(ctx context.Context, m *menu.Menu, algorithm int) (string, error) {
	r, err := p.hash(ctx, m, uint64(algorithm))
	if err != nil || r.death == alive {
		return fmt.Sprintf("%016x", r.fingerprint), err
	}
	var survived []byte
	var fixedHangs, exampleHangs int
	for place := 0; exampleHangs < mostHangs; place++ {
		hangs := &exampleHangs
		if place < menu.FixedEvents {
			if hangs = &fixedHangs; fixedHangs == mostHangs {
				continue
			}
		}
		if r, err = p.hash(ctx, m, uint64(algorithm)|uint64(place+1)<<placeShift); err != nil {
			return "", err
		} else if r.noSuchEvent || r.death != alive && r.culprit == noAlgorithm { // the second is Spec.Examples itself
			break
		}
		switch r.death {
		case alive:
			survived = fmt.Appendf(survived, "%d %x\n", place, r.fingerprint)
		case hung:
			*hangs++
		default:
		}
	}
	if len(survived) == 0 {
		return menu.FatalFingerprint, nil
	}
	return fmt.Sprintf("%016x", xxh3.Hash(survived)), nil
}

// hash has a child do one fingerprint's entry. A death from outside counts only if it happens every time.
func (p *Pool) hash(ctx context.Context, m *menu.Menu, id uint64) (last result, err error) {
	b := Batch{Menu: m, Boards: menu.FixedBoards, IDs: []uint64{id}, fingerprints: true, alone: true, onResult: func(_ int, r *result) { last = *r }}
	for range maxBlamelessTries {
		if _, err = p.run(ctx, b, make([]parcel.Outcome, 1)); err != nil || last.death != killed {
			break
		}
	}
	return last, err
}

// fingerprint is the child's side of hash.
func (c *child) fingerprint(ev *evaluator, e *entry) {
	algorithm, exists := int(uint32(e.id)), true
	if place := int(e.id>>placeShift) - 1; place < 0 {
		e.fingerprint = ev.Fingerprint(algorithm)
	} else {
		e.fingerprint, exists = ev.FingerprintOn(algorithm, place)
	}
	e.noSuchEvent = !exists
	c.Enter(noAlgorithm)
}
