package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

// largeMenu returns 1,000 lines with thresholds that follow from the seed, after a field whose length varies with the number.
func largeMenu(seed uint64, number int) model.Menu {
	random := rand.New(rand.NewPCG(seed, 0))
	text := fmt.Appendf(nil, "name: large\ncalibration: {field_tesla: %v}\nlines:\n", 2+1/float64(1+number))
	for line := range 1000 {
		text = fmt.Appendf(text, "  - {name: l%d, stream: muons, stage1: [\"any(muons, pt > %v)\"], stage2: [\"any(pairs(muons, muons), mass > %v)\"]}\n", line, random.Float64(), random.Float64())
	}
	return model.Menu{Version: fmt.Sprintf("large-%d-%03d", seed, number), Text: text}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first leaves what pools hold
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// bytesForEach returns how much more memory a new leader holds for each of some menus that are stored and out of use.
func bytesForEach(t *testing.T, menu func(number int) model.Menu) int {
	const menus = 40
	r := newRig(t, 2)
	held := func(first int) int {
		for number := first; number < first+menus; number++ {
			r.PutMenu("op", menu(number), r.clock)
			r.pass(time.Second)
		}
		r.elect()
		r.pass(time.Second)
		stored := map[string][]byte{}
		for key, value := range r.stored { // as a leader gets them, from a database that is not on the heap
			stored[key] = slices.Clone(value)
		}
		r.Ledger = nil
		opened, err := Open(r.config, stored, r.clock)
		r.must(err)
		with := liveHeap()
		runtime.KeepAlive(opened)
		without := liveHeap()
		r.elect()
		return with - without
	}
	few := held(0)
	return (held(menus) - few) / menus
}

func TestAMenuTakesMemoryOnlyForWhatIsNewInIt(t *testing.T) {
	length := len(largeMenu(1, 0).Text)
	each := bytesForEach(t, func(number int) model.Menu { return largeMenu(1, number) })
	if t.Logf("each menu of %d bytes takes %d", length, each); each > length/10 {
		t.Fail()
	}
}

func TestOpenBugMenusThatAreOutOfUseStayInMemory(t *testing.T) {
	each := bytesForEach(t, func(number int) model.Menu { return largeMenu(uint64(number), 0) })
	openbug.Expect(t, each >= len(largeMenu(0, 0).Text), "H8: control keeps in memory what is new in each stored menu")
}

func TestMenusThatShareTheirLinesSurviveARecovery(t *testing.T) {
	r := newRig(t, 2)
	menus := []model.Menu{largeMenu(1, 0), largeMenu(1, 1), largeMenu(1, 2)}
	check := func(when string) {
		for _, want := range menus {
			if got, err := r.Menu(want.Version); err != nil || !bytes.Equal(got.Text, want.Text) {
				t.Errorf("%s, menu %s has another text, or %v", when, want.Version, err)
			}
		}
	}
	for _, menu := range menus {
		r.PutMenu("op", menu, r.clock)
		r.pass(time.Second)
	}
	_, err := r.SwitchMenu("op", menus[1].Version, r.clock)
	r.must(err)
	r.pass(time.Second)
	check("at first")
	menus[1].Text = slices.Concat(menus[1].Text, []byte("fingerprints: {}\n"))
	r.must(r.CompleteMenu("op", menus[1].Version, menus[1].Text, r.clock))
	r.pass(time.Second)
	check("with more fingerprints")
	for _, d := range r.disks { // so that each mirror comes from a snapshot
		d.wipe()
		r.pass(5 * time.Second)
	}
	r.restore(nil)
	r.recover()
	check("after a recovery")
}

func TestOpenBugPayloadsThatAreOutOfUseStayInMemory(t *testing.T) {
	r, letters := newGateRig(t, waitForever), []string{"a", "b", "c", "d"}
	for _, letter := range letters {
		r.store(letter, 0, 1)
	}
	r.pass(time.Minute)
	r.elect()
	openbug.Expect(t, len(r.releases.Payloads) == len(letters), "H8: control keeps the records of every stored payload in memory")
}
