package judge

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"valmont.example/kestrel-checker/record"
)

// checkRevisions holds the site to docs/late-results.md. A late result may fill a damaged block's dead time, but
// no reader may be able to miss that.
func (j *judge) checkRevisions() {
	j.checkEachRevision()
	for _, r := range j.Runs() {
		for number, b := range j.blocksOf(r.Run) {
			announced := 0
			for _, c := range j.History {
				if c.Action == "block reopened" && strings.HasPrefix(c.Detail, fmt.Sprintf("run %d, block %d:", r.Run, number)) {
					announced++
				}
			}
			if b.Revision > 0 {
				j.Tested["blocks_revised"]++
			}
			if announced != b.Revision {
				j.broke(Revisions, "block %d is at revision %d, and the history has it reopened %d times", b.Block, b.Revision, announced)
			}
		}
	}
	for _, p := range j.polls("lumi_of_old_files") {
		i := slices.IndexFunc(p.Files, j.isOutdated)
		if i < 0 {
			continue
		}
		j.Tested["outdated_exports"]++
		if !p.Failed || !strings.Contains(p.Stderr, "revision") {
			j.broke(Revisions, "%s gives live time for the outdated file of %+v", j.name(p), p.Files[i].Header)
		}
	}
}

// isOutdated reports whether an exported file's block has been revised since.
func (j *judge) isOutdated(f record.File) bool {
	return f.Header.Block >= 0 && f.Header.Block < len(j.blocks) && f.Header.Revision < j.blocks[f.Header.Block].Revision
}

// checkEachRevision compares each line of a block with the line before it. One revision has one closed state,
// revisions only rise, and freeing ends them.
func (j *judge) checkEachRevision() {
	last, freed := map[int]record.Block{}, map[int]bool{}
	for _, p := range j.polls("blocks") {
		for _, b := range p.Blocks {
			was, seen := last[b.Block]
			changed := seen && was.State != "open" && !reflect.DeepEqual(b, was)
			if b.Revision < was.Revision || changed && (freed[b.Block] || !b.Revises(was)) {
				j.broke(Revisions, "%s shows %+v after %+v (freed: %t)", j.name(p), b, was, freed[b.Block])
			}
			last[b.Block], freed[b.Block] = b, slices.Contains(p.Freed, b.Block)
		}
	}
}
