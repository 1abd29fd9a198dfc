package control

// Early versions of Kestrel stored menus whose algorithms are a site's own, and belong to no release. Only fingerprints tie
// such a *loose* menu to its code, so a change can go unnoticed. It therefore decides only its backlog.

import (
	"valmont.example/kestrel/internal/proto/rpc"
)

// refuseLoose fails if a stored menu is too loose to be in force. An empty version means the menu in force.
func (l *leader) refuseLoose(version string) error {
	if m, _ := l.parseStored(version); m != nil && m.NeedsRelease() { // runnable reports a menu that cannot be parsed
		return rpc.ErrConflict.With("menu %s (%s) has algorithms of your own that are in no release, so it cannot be in force. "+
			"Give `kestrel menu switch FILE` with the program that registers them, which then stores itself as a release", m.Version, m.Name)
	}
	return nil
}
