package judge

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/openbug"
)

func TestOpenBugStageOneCountsABlockThatALateRunDividesInOneRun(t *testing.T) {
	r := newWatchedRig(t, allParticles)
	b := r.load(toy{Pt: []float64{1}}, toy{Pt: []float64{1}})
	b.Full = false
	r.judge(t.Context(), b)
	sums, _ := r.histograms.Take().ByRun(func(_ ids.Fill, _, id uint64) (ids.Run, uint64) { return ids.Run(1 + id), 0 })
	if len(sums) == 0 {
		t.Fatal("nothing is counted")
	}
	openbug.Expect(t, len(sums) == 1, "stage one's counts of a block in which a late run begins go to one run")
}
