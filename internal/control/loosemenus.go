package control

// Early versions of Kestrel stored menus whose algorithms are a site's own, and belong to no release. Only fingerprints tie
// such a *loose* menu to its code, so a change can go unnoticed. It therefore decides only its backlog, and an upgrade
// can be finished only once that is done.

import (
	"valmont.example/kestrel/internal/proto/rpc"
)

// refuseLoose fails if a stored menu is too loose to be given more events.
func (l *leader) refuseLoose(version string) error {
	if m, _ := l.parseStored(version); m != nil && m.NeedsRelease() { // runnable reports a menu that cannot be parsed
		return rpc.ErrConflict.With("menu %s (%s) has algorithms of your own that are in no release, so it may only decide the runs that it has parked, and an upgrade waits for those to drain. "+
			"Give `kestrel menu switch FILE` with the program that registers them, which then stores itself as a release", m.Version, m.Name)
	}
	return nil
}
