package judge

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/openbug"
)

func TestAModelThatIsMappedOnlyDuringALaterSetUpIsNoticed(t *testing.T) {
	if before, _ := bytesRead(); before == 0 {
		t.Skip("this kernel does not count reads, so every set-up is checked")
	}
	write := newModel(t)
	write("a")
	first, next := stored(t, "{algorithm: unmapped, cuts: [x < 98]}"), stored(t, "{algorithm: unmapped, cuts: [x < 99]}")
	for range 5 { // a read by Go's runtime during the set-up has it checked by chance
		write("a")
		forgetFingerprints()
		r := newRig(t, PoolConfig{Workers: 1})
		if got, err := r.stageOneOf(first); got != parcel.Parked || err != nil {
			t.Fatalf("got %v and %v", got, err)
		}
		r.dropInstances()
		write("z")
		if _, err := r.stageOneOf(next); err == nil {
			openbug.Expect(t, true, "the set-up leaves no sign of the file, so the new model judges")
			return
		}
	}
	openbug.Expect(t, false, "the set-up leaves no sign of the file, so the new model judges")
}
