package ledger

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/proto/model"
)

// upgradeFrom begins a term from the stored records as an earlier format version had them, less one that has vanished.
func (r *rig) upgradeFrom(version byte, vanished string) {
	r.flush()
	delete(r.stored, vanished)
	for key, value := range r.stored {
		value = slices.Clone(value[:len(value)-crc32.Size])
		value[len(persist.Magic)] = version
		r.stored[key] = binary.LittleEndian.AppendUint32(value, persist.Checksum(key, value))
	}
	r.elect()
}

// Control's database has a sum that shows a missing record, but that of an earlier release has none.
func TestAParcelWhoseRecordHasVanishedIsNotDeleted(t *testing.T) {
	for name, end := range map[string]uint64{"alone in its block": 100, "beside another": 50} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.cut(1, true)
			parked := r.park(span(0, end), 0, 1)
			if end < 100 {
				r.park(span(end, 100), 1, 2)
			}
			r.pass(time.Second)
			r.upgradeFrom(3, persist.SegmentKey(parked))
			r.pass(2 * custody.ReviewKeptEvery)
			r.wantOn(parked, 0, 1)
			for range 4 {
				r.drain(1, 3)
			}
			r.wantStates(model.Complete)
			if counts := r.blocks(1)[0].Counts; counts.Rejected != 100 {
				t.Errorf("the block has %+v", counts)
			}
			r.wantOnlyArchives()
		})
	}
}

func TestALoserToAnInheritedClaimIsDeletedOnceTheWinnerIsJudged(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	winner := r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	r.upgradeFrom(3, "")
	r.park(span(0, 100), 1, 2)
	r.pass(time.Second)
	if judged := r.judgedFrom(); len(judged) != 1 || judged[winner] != 100 {
		t.Errorf("stage two judges %v", judged)
	}
	r.pass(custody.ReviewKeptEvery)
	r.wantOnlyArchives()
}
