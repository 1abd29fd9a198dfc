package monitor

import (
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// releaseAlarms tells of releases that the stores have lost, and of farm nodes that have no intact copy of a release.
func releaseAlarms(o *observation) {
	o.raiseIf(len(o.LostReleases) > 0, model.Critical, "release_lost", "The stores have lost part of release "+someOf(o.LostReleases),
		"Farm nodes without a copy cannot run its menus, and its events cannot be replayed. "+
			"Store it again with `kestrel release put`, from its folder or from the tar file of a transfer.")
	nodes, releases := o.releaseFlags(model.ReleaseCopyDamaged)
	o.raiseIf(len(nodes) > 0, model.Warning, "release_copy_damaged", fmt.Sprintf("The copy of release %s on %s was damaged", someOf(releases), someOf(nodes)),
		"The node stops using the copy, and fetches the release again. Check its disk, and that nothing else writes to its folder.", nodeParties(nodes)...)
	nodes, releases = o.releaseFlags(model.ReleaseUnfetched)
	o.raiseIf(len(nodes) > 0, model.Warning, "release_unfetched", fmt.Sprintf("Release %s could not be fetched by %s", someOf(releases), someOf(nodes)),
		"The node gets no work that needs the release, and tries again. Its log says why; look for silent stores, or a full disk on the node.", nodeParties(nodes)...)
}

// releaseFlags lists the live farm nodes that have set a gauge of the given family, and the releases that they name.
func (o *observation) releaseFlags(family string) (nodes, releases []string) {
	for n, p := range o.live(site.Farm) {
		if flagged := p.flags(family); len(flagged) > 0 {
			nodes, releases = append(nodes, n.Name), append(releases, flagged...)
		}
	}
	slices.Sort(releases)
	return nodes, slices.Compact(releases)
}
