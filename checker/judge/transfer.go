package judge

import (
	"cmp"
	"slices"

	"valmont.example/kestrel-checker/record"
)

// checkTransfer wants a transfer to have freed its run's complete blocks, and nothing else to be freed. A freed block stays freed.
func (j *judge) checkTransfer() {
	var transferred []record.Block
	if j.Transfer != nil {
		transferred = j.blocksOf(cmp.Or(j.Transfer.Run.Run, j.Beam.Run))
		j.checkManifest(j.Transfer, transferred)
	}
	if j.Relisted != nil {
		j.checkManifest(j.Relisted, transferred)
	}
	var freed []int
	for _, p := range j.polls("blocks") {
		if p.Failed {
			continue
		}
		if back := without(freed, p.Freed); len(back) > 0 {
			j.broke(Transferred, "%s no longer lists blocks %v as freed", j.name(p), back)
		}
		freed = p.Freed
	}
	if !j.Probed {
		return
	}
	for _, b := range transferred {
		if b.State == "complete" && b.Events > 0 && !slices.Contains(freed, b.Block) {
			j.broke(Transferred, "the transfer succeeded, and block %d is not freed", b.Block)
		}
		freed = without(freed, []int{b.Block})
	}
	if len(freed) > 0 {
		j.broke(Transferred, "blocks %v are freed, and are in no manifest", freed)
	}
}

// checkManifest wants a manifest to list its run's blocks and every file in its folder, with the files' true checksums.
func (j *judge) checkManifest(m *record.Manifest, blocks []record.Block) {
	if !m.Complete || len(m.Blocks) != len(blocks) || len(m.Unlisted) > 0 {
		j.broke(Transferred, "the manifest has %d of %d blocks (complete: %t), and omits the files %v", len(m.Blocks), len(blocks), m.Complete, m.Unlisted)
		return
	}
	for i, got := range m.Blocks {
		j.Tested["blocks_transferred"]++
		b := blocks[i]
		sameBlock := got.Block == i && got.First == b.First && got.End == b.End()
		sameContents := got.Saved == b.Saved && got.Revision == b.Revision && cmp.Or(got.State, b.State) == b.State
		if !sameBlock || !sameContents || got.Found != got.SHA256 || b.Saved+b.Summaries > 0 && got.File == "" {
			j.broke(Transferred, "the manifest has %+v for %+v", got, b)
		}
	}
}
