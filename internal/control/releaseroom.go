package control

// A farm node guards a release against a faulty disk by holding it in memory, and all its releases share that room. A node
// cannot refuse the one that does not fit, since that may be the beam's. So control refuses to bring a further release into use.
// It never refuses one that is in use already, and so a fill can always start with the menu in force.

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
)

// checkRoom fails if a stored menu brings a new release, and too few working farm nodes can hold the menu's releases beside
// those of the menus that others lists.
func (l *leader) checkRoom(version string, others func(*ledger.Ledger) []string) error {
	var isNew bool
	var need releaseBytes
	l.apply(func(lg *ledger.Ledger, _ time.Time) {
		wanted, inUse, beside := releasesOf(lg, version), releasesOf(lg, append(menusAtWork(lg), versionInForce(lg))...), releasesOf(lg, others(lg)...)
		isNew = slices.ContainsFunc(wanted, func(hash string) bool { return !slices.Contains(inUse, hash) })
		need = releaseBytes{own: bytesOf(lg, wanted), rest: bytesOf(lg, beside), all: bytesOf(lg, slices.Concat(wanted, beside))}
	})
	if !isNew {
		return nil
	}
	farm, _ := l.farmInUse()
	return need.checkFarm(version, farm)
}

// releaseBytes is the size of a menu's releases, of those beside which it would run, and of both together.
type releaseBytes struct{ own, rest, all int64 }

func (need releaseBytes) checkFarm(version string, farm []*nodeapi.Heartbeat) error {
	var tooSmall, tooFull []string
	for _, beat := range farm {
		switch room := beat.ReleaseRoom; {
		case room == 0: // its program does not say
		case need.own > room:
			tooSmall = append(tooSmall, beat.Node.Name())
		case need.all > room && need.rest <= room: // a node that is overfull already needs a smaller release to replace the others
			tooFull = append(tooFull, beat.Node.Name())
		}
	}
	if workersOf(farm, slices.Concat(tooSmall, tooFull)...) >= workersNeeded(farm) { // as for any other fault of a few nodes
		return nil
	}
	const danger = "which is over half of the memory of %s, so a faulty disk could change them unnoticed. "
	if len(tooSmall) > 0 {
		return rpc.ErrConflict.With("the releases of menu %s have %d MiB, "+danger+"Make them smaller, restart those nodes with more memory, or retire them",
			conditions.Base(version), need.own>>20, view.SomeOf(tooSmall))
	} else if len(tooFull) > 0 {
		return rpc.ErrConflict.With("the releases of menu %s have %d MiB together with those in use, "+danger+
			"Go on with the menu in force, and switch between fills, once the runs have drained; or restart those nodes with more memory",
			conditions.Base(version), need.all>>20, view.SomeOf(tooFull))
	}
	return nil
}

// sharesMemoryWith lists the menus that the farm would have to run beside the one of this use. A move leaves the menu in force,
// and the next fill may start with that.
func (u use) sharesMemoryWith(lg *ledger.Ledger) []string {
	if u.backlog {
		return append(menusAtWork(lg), versionInForce(lg))
	}
	return menusAtWork(lg)
}

// menusAtWork lists the menus of the blocks that are open or still to come, and those to which their runs are moved.
func menusAtWork(lg *ledger.Ledger) (versions []string) {
	for _, run := range lg.Runs() {
		if !run.Drained {
			parked := lg.MenusToTry(run.Number)
			versions = append(versions, parked...)
			for _, move := range run.Moves {
				if slices.Contains(parked, move.From) {
					versions = append(versions, move.To)
				}
			}
		}
	}
	return versions
}

func versionInForce(lg *ledger.Ledger) string {
	m, _ := lg.Menu("") // zero if there is none
	return m.Version
}

// releasesOf lists the hashes of some stored menus' releases.
func releasesOf(lg *ledger.Ledger, versions ...string) (hashes []string) {
	wanted := map[string]bool{}
	for _, version := range versions {
		wanted[conditions.Base(version)] = true
	}
	for _, m := range lg.Menus() {
		if wanted[m.Version] {
			hashes = append(hashes, m.Releases...)
		}
	}
	return hashes
}

// bytesOf counts each release once.
func bytesOf(lg *ledger.Ledger, hashes []string) (bytes int64) {
	for _, hash := range slices.Compact(slices.Sorted(slices.Values(hashes))) {
		stored, _ := lg.Release(hash) // the farm refuses a release that is not stored
		bytes += stored.Bytes
	}
	return bytes
}
