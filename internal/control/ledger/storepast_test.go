package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/membership"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

func TestADiskThatDiesInAPowerCutIsWrittenOff(t *testing.T) {
	r := newRig(t, 1)
	r.writeOffAfter(20 * time.Second)
	for _, d := range r.disks {
		d.restart()
	}
	r.disks[0].silent = true
	r.elect()
	r.withFarm(2*time.Minute, 0)
	openbug.Expect(t, r.members.storeAt(0).Standing != model.Absent, "H5: a disk that does not return after a power cut waits for a person")
}

func TestADiskThatIsAddedBeforeARemovedOneIsForgottenJoins(t *testing.T) {
	place := site.Node{Role: site.Store, Index: 5, Host: "a", Port: 7000}
	table := membership.Table{place.Name(): {Node: place, Standing: model.Retired, Disk: "removed"}}
	number := table.NumberOf(membership.Disk{Node: place, ID: "added"}, true)
	openbug.Expect(t, number == place.Index, "H5: a disk that gets a removed disk's port runs as that retired store")
}
