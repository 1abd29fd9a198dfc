package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// A release's segments are named by a hash, which can be above or below any serial number.
var codeSegment, modelSegment = segment.ID{Kind: segment.Release, Name: 1, Bytes: 9}, segment.ID{Kind: segment.Release, Name: 1<<63 + 5, Bytes: 9}

func releaseOf(name, digit string, segments ...segment.ID) model.Release {
	return model.Release{Name: name, Hash: strings.Repeat(digit, 64), Manifest: []byte("algorithms"), Segments: segments}
}

func (r *rig) putRelease(release model.Release) userapi.ReleaseReceipt {
	r.Helper()
	receipt, err := r.PutRelease("op", release, r.clock)
	r.must(err)
	r.pass(time.Second)
	return receipt
}

// rigWithRelease has the release "week1", whose two segments are on stores 0 and 1.
func rigWithRelease(t *testing.T) *rig {
	r := newRig(t, 1)
	r.write(codeSegment, nil, 0, 1)
	r.write(modelSegment, nil, 0, 1)
	r.pass(3 * time.Second)
	if receipt := r.putRelease(releaseOf("week1", "a", codeSegment, modelSegment)); receipt.Stored == nil {
		t.Fatalf("the release is not stored: %+v", receipt)
	}
	r.wantOn(codeSegment, 0, 1)
	return r
}

func TestAReleaseIsRecordedOnlyOnceItIsOnTwoRacks(t *testing.T) {
	r := newRig(t, 1)
	release := releaseOf("week1", "a", codeSegment, modelSegment)
	r.write(codeSegment, nil, 0, 3) // both in rack 0
	r.pass(TickPeriod)
	if receipt := r.putRelease(release); receipt.Stored != nil || len(receipt.Missing) != 2 || len(r.Releases()) > 0 {
		t.Fatalf("a release on one rack gives %+v", receipt)
	}
	r.write(modelSegment, nil, 1, 2)
	r.pass(5 * time.Second) // repair moves a copy of the first segment
	if receipt := r.putRelease(release); receipt.Stored == nil {
		t.Fatalf("a release on two racks gives %+v", receipt)
	}
	r.wantTwoRacks(codeSegment)
	r.wantInHistory("release put", "week1 aaaa")
}

func TestAReleaseOutlivesWipedDamagedAndRetiredStores(t *testing.T) {
	r := rigWithRelease(t)
	r.disks[0].wipe()
	r.pass(5 * time.Second)
	r.wantTwoRacks(codeSegment)

	r.disks[1].files[modelSegment].rotten = true
	r.Scrub("op", r.clock)
	r.pass(5 * time.Second)
	r.wantTwoRacks(modelSegment)

	for _, d := range r.disks {
		d.failing = true
	}
	r.must(r.SetStanding("op", userapi.SetStanding{Node: "store-1", Standing: model.Retired}, r.clock))
	r.elect()
	r.pass(20 * time.Second)
	if r.members.ByName["store-1"].Emptied || r.Status(r.clock).Storage.UnderReplicated != 2 {
		t.Fatalf("the retired store still has the only second copies, and yet: %+v", r.Status(r.clock).Storage)
	}
	for _, d := range r.disks {
		d.failing = false
	}
	r.pass(20 * time.Second)
	for _, id := range []segment.ID{codeSegment, modelSegment} {
		if r.wantTwoRacks(id); slices.Contains(r.holders(id), 1) {
			t.Errorf("%v is still on the retired store", id)
		}
	}
}

func TestRecoveryBringsReleasesBack(t *testing.T) {
	r := rigWithRelease(t)
	r.restore(nil)
	r.recover()
	r.pass(10 * time.Second)
	located, err := r.LocateRelease("week1")
	if err != nil || string(located.Manifest) != "algorithms" || len(located.Sources) != 2 || len(located.Sources[1].Stores) != 2 {
		t.Fatalf("after recovery the release is %+v, %v", located, err)
	}
	r.wantOn(codeSegment, 0, 1)
}

func TestALostReleaseIsNamedUntilItIsStoredAgain(t *testing.T) {
	for name, destroy := range map[string]func(*disk){
		"wiped":   (*disk).wipe,
		"damaged": func(d *disk) { d.files[modelSegment].rotten = true },
	} {
		t.Run(name, func(t *testing.T) {
			r := rigWithRelease(t)
			destroy(r.disks[0])
			destroy(r.disks[1])
			r.Scrub("op", r.clock)
			for range 2 { // a new leader knows it too
				r.pass(10 * time.Second)
				if lost := r.Status(r.clock).LostReleases; !slices.Equal(lost, []string{"week1 (aaaaaaaaaaaa)"}) || !r.Releases()[0].Lost {
					t.Fatalf("the lost releases are %v", lost)
				}
				r.elect()
			}
			r.write(codeSegment, nil, 3, 4)
			r.write(modelSegment, nil, 3, 4)
			r.pass(10 * time.Second)
			if r.wantTwoRacks(modelSegment); len(r.Status(r.clock).LostReleases) > 0 {
				t.Error("the release is still lost")
			}
		})
	}
}

func TestANameBelongsToTheReleaseThatWasLastStoredUnderIt(t *testing.T) {
	r := rigWithRelease(t)
	changes := r.HistoryLen()
	if receipt := r.putRelease(releaseOf("week1", "a", codeSegment, modelSegment)); receipt.Replaces != "" || r.HistoryLen() != changes {
		t.Errorf("a repeat gives %+v", receipt)
	}
	if receipt := r.putRelease(releaseOf("week1", "b", modelSegment)); !strings.HasPrefix(receipt.Replaces, "aaaa") {
		t.Errorf("a second release of the name gives %+v", receipt)
	}
	for ref, want := range map[string]string{"week1": "b", "aaaaaaaa": "a", strings.Repeat("b", 64): "b"} {
		if found, err := r.Release(ref); err != nil || !strings.HasPrefix(found.Hash, want) {
			t.Errorf("%s finds %s, %v", ref, found.Hash, err)
		}
	}
	if _, err := r.Release("aaaa"); !errors.Is(err, rpc.ErrNotFound) {
		t.Errorf("four digits of a hash give %v", err)
	}
	r.PutMenu("op", model.Menu{Version: "v2", Releases: []string{strings.Repeat("a", 64)}}, r.clock)
	if list := r.Releases(); len(list) != 2 || !list[0].Superseded || !slices.Equal(list[0].Menus, []string{"v2"}) || list[1].Superseded || len(list[1].Menus) > 0 {
		t.Errorf("the list is %+v", list)
	}
}

// Releases are stored while the stores of rack 0 fail in every way, replies are lost, and control loses its leader or its disks.
func TestEveryConfirmedReleaseOutlivesRandomFaults(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r, random := newRig(t, 1), rand.New(rand.NewPCG(seed, 0))
			var sent, confirmed []model.Release
			for range 300 {
				victim := r.disks[3*random.IntN(2)]
				switch roll := random.IntN(100); {
				case roll < 8:
					id, first := segment.ID{Kind: segment.Release, Name: random.Uint64(), Bytes: 9}, random.IntN(6)
					r.write(id, nil, first, (first+1+random.IntN(2))%6)
					sent = append(sent, model.Release{Name: id.String(), Hash: fmt.Sprintf("%064x", id.Name), Segments: []segment.ID{id}})
				case roll < 24 && len(sent) > 0:
					var receipt userapi.ReleaseReceipt
					given, refusal := r.answer(func() { receipt, _ = r.PutRelease("op", sent[0], r.clock) })
					if given && refusal == nil && receipt.Stored != nil {
						sent, confirmed = sent[1:], append(confirmed, sent[0])
					}
				case roll < 32:
					r.call(r.disks[random.IntN(6)])
				case roll < 34:
					r.elect()
				case roll < 35:
					r.restore(nil)
					r.recover()
				case roll < 38:
					victim.wipe()
				case roll < 40:
					victim.silent = true
					r.pass(time.Duration(random.IntN(7)) * time.Second)
				case roll < 43:
					r.disks[random.IntN(6)].restart()
				case roll < 46 && len(victim.files) > 0:
					victim.files[victim.sorted()[random.IntN(len(victim.files))]].rotten = true
				default:
					r.pass(TickPeriod)
				}
			}
			r.disks[0].silent, r.disks[3].silent = false, false
			r.pass(time.Second)
			r.Scrub("op", r.clock)
			if r.pass(20 * time.Second); len(confirmed) == 0 {
				t.Fatal("no release was confirmed")
			}
			for _, release := range confirmed {
				located, err := r.LocateRelease(release.Name)
				if r.must(err); len(located.Sources[0].Stores) != 2 {
					t.Errorf("the ledger has %+v", located.Sources)
				}
				r.wantTwoRacks(release.Segments[0])
			}
		})
	}
}

func TestAReleaseGetsAsManyCopiesAsAnArchive(t *testing.T) {
	r := rigWithRelease(t)
	r.keepCopies(3)
	later := segment.ID{Kind: segment.Release, Name: 7, Bytes: 9}
	r.pass(5 * time.Second)
	r.write(later, nil, 1, 2)
	r.scrubbed()
	r.wantThreeRacks(modelSegment)
	r.wantThreeRacks(later)
}

func TestARepeatedPutTakesNoNameBackFromALaterRelease(t *testing.T) {
	r := newRig(t, 1)
	put := func(token, digit string) (receipt userapi.ReleaseReceipt) {
		for range 50 {
			receipt, _ = r.PutReleaseOnce(token, "op", releaseOf("week1", digit, codeSegment), r.clock)
			if r.pass(TickPeriod); receipt.Stored != nil {
				break
			}
		}
		return receipt
	}
	if receipt := put("first", "a"); len(receipt.Missing) == 0 {
		t.Fatalf("with nothing on the stores, the receipt is %+v", receipt)
	}
	r.write(codeSegment, nil, 0, 1)
	first, second := put("first", "a"), put("second", "b")
	r.elect()
	repeat := put("first", "a")
	if named, err := r.Release("week1"); err != nil || named.Hash != second.Stored.Hash || repeat.Stored.Hash != first.Stored.Hash {
		t.Errorf("the repeat gives %+v, and the name is that of %+v, %v", repeat.Stored, named, err)
	}
}
