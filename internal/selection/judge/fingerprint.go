package judge

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/singleflight"
	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/program"
)

// Check fails with a [menu.ChangedError] if one of the menu's algorithms gives other
// rows in this program than in the one that stored the menu.
func Check(ctx context.Context, m *menu.Menu) error {
	if len(m.Fingerprints) == 0 || m.FingerprintedBy == program.ID() {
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
		b := Batch{Menu: m, Boards: menu.FixedBoards, IDs: []uint64{uint64(i)}, fingerprints: true, alone: true}
		b.onResult = func(_ int, r *result) {
			switch r.death {
			case alive:
				all[spec.Name] = fmt.Sprintf("%016x", r.fingerprint)
			case crashed, hung:
				all[spec.Name] = menu.FatalFingerprint
			default: // not the algorithm's doing, unless it happens every time
			}
		}
		for try := 0; all[spec.Name] == "" && try < maxBlamelessTries; try++ {
			if _, err := pool.run(ctx, b, make([]parcel.Outcome, 1)); err != nil {
				return nil, err
			}
		}
		if all[spec.Name] == "" {
			all[spec.Name] = menu.FatalFingerprint
		}
	}
	fingerprinted.Add(m.Version, all)
	return all, nil
}
