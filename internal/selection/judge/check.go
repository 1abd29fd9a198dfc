package judge

import (
	"context"
	"fmt"

	"golang.org/x/sync/singleflight"
	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/selection/menu"
)

var (
	checking singleflight.Group
	// confirmed has the keys of the checks that this process has passed.
	confirmed = lru.New(1024)
)

// Check fails with a [menu.ChangedError] if one of the menu's algorithms gives other rows here than where the menu was
// stored. Any other error says nothing of the menu. Check covers only the algorithms that belong to no release.
func Check(ctx context.Context, m *menu.Menu) error {
	if _, known := confirmed.Get(checkKey(m)); known {
		return nil
	}
	return checkAfresh(ctx, m)
}

// checkKey covers all that a check depends on, so a change of cuts needs no new check.
func checkKey(m *menu.Menu) string {
	key, described := fmt.Append(nil, m.Fingerprints), m.DescribeInstances()
	for _, number := range m.AllInstances() {
		key = fmt.Append(key, m.ReleaseOf(number), described[number].Key())
	}
	return string(key)
}

// checkAfresh is Check for a caller that suspects that a model file has changed. The work goes on if the caller gives up,
// so that the next caller need not start again.
func checkAfresh(ctx context.Context, m *menu.Menu) error {
	if len(m.Fingerprints) == 0 {
		return nil
	}
	key := checkKey(m)
	select {
	case r := <-checking.DoChan(key, func() (any, error) { return nil, compare(context.WithoutCancel(ctx), m, key) }):
		return r.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func compare(ctx context.Context, m *menu.Menu, key string) error {
	own, interrupted, err := takeFingerprints(ctx, m)
	if err != nil {
		return fmt.Errorf("take the fingerprints of menu %s: %w", m.Version, err)
	}
	changed := m.Changed(own)
	if len(changed) == 0 {
		confirmed.Add(key, true)
		return nil
	}
	if confirmed.Remove(key); interrupted {
		return fmt.Errorf("%w: %s", errUnfinished, changed[0].Algorithm)
	}
	return changed[0]
}

// Fingerprints returns the fingerprints to store with a menu that has none.
func Fingerprints(ctx context.Context, m *menu.Menu) (map[string]string, error) {
	found, _, err := takeFingerprints(ctx, m)
	return found, err
}
