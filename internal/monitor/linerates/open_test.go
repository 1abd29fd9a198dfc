package linerates

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestALineThatDiesWhileTheFarmParksUnjudgedIsCalledDead(t *testing.T) {
	f := newFarm()
	f.run(30, ordinary)
	f.early, f.putOff, f.shares[4001] = true, true, 0
	openbug.Expect(t, len(f.run(60, ordinary)) == 0, "a dead line is named only once the farm is whole")
}
