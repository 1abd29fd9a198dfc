package stuck_test

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestABlockIsCheckedThoughTheFarmAndTheLeaderDieBeforeItIsRead(t *testing.T) {
	r := newRig(t, 20*second, 1, 1, 1, 1)
	r.until(35 * second)
	r.restartFarm()
	r.elect()
	if r.ends(60 * second); len(r.flags.Bad) > 0 || !r.everGood.Has(0) || !r.everGood.Has(2) {
		t.Fatalf("the flags are %+v, and the good blocks %v", r.flags, r.everGood)
	}
	openbug.Expect(t, !r.everGood.Has(1), "a block stays unchecked if the whole farm and control's leader die before its samples are read")
}
