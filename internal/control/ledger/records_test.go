package ledger

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

var update = flag.Bool("update", false, "write the golden file of the current format version")

func goldenFile(version int) string { return fmt.Sprintf("testdata/ledger-v%d.json", version) }

// everyKindOfRecord has a complete block that is filed, and an open one with a result and a
// buffer segment that has lost IDs and a crash.
func everyKindOfRecord(t testing.TB) *rig {
	r := newRig(t, 2)
	r.must(r.Join(site.Node{Role: site.Farm, Index: 7, Host: "late"}, r.clock))
	r.cut(2, true)
	r.park(span(0, 150), 0, 1)
	r.drain(1, 2)
	r.park(span(140, 200), 3, 4)
	r.pass(time.Second)
	r.Ledger.Fail(nodeapi.Failure{Lease: r.Lease("farm-0", r.clock).Lease, Crashes: []nodeapi.EventRef{{Fill: 1, ID: 160}}}, r.clock)
	r.flush()
	return r
}

func TestEveryVersionStillOpens(t *testing.T) {
	if *update {
		r := everyKindOfRecord(t)
		text, err := json.MarshalIndent(r.stored, "", "\t")
		r.must(err)
		r.must(os.WriteFile(goldenFile(persist.FormatVersion), append(text, '\n'), 0o644))
	}
	for version := 1; version <= persist.FormatVersion; version++ {
		t.Run(goldenFile(version), func(t *testing.T) { checkSample(t, withSample(t, version)) })
	}
}

// withSample is everyKindOfRecord with the records that some version stored for it.
func withSample(t *testing.T, version int) *rig {
	r := everyKindOfRecord(t)
	text, err := os.ReadFile(goldenFile(version))
	r.must(err)
	r.Ledger, r.stored = nil, nil
	r.must(json.Unmarshal(text, &r.stored))
	r.elect()
	r.matchDisks()
	r.pass(time.Second)
	return r
}

// matchDisks gives the stores the files of a ledger that was stored earlier, and nothing of its mirror.
func (r *rig) matchDisks() {
	byKind := map[segment.Kind]*file{}
	for _, d := range r.disks {
		for id, f := range d.files {
			byKind[id.Kind] = f
		}
		d.wipe()
		d.next.Ledger = r.txn.Head.ID
	}
	for v := range r.fills.Volumes() {
		for index := range v.Holdings {
			m, err := timeline.DecodeManifest(byKind[segment.Manifest].text)
			r.must(err)
			m.Blocks[0].Archive.Name = v.Names.First
			byKind[segment.Manifest].text = m.Encode()
			r.disks[index].files[*m.Blocks[0].Archive] = byKind[segment.Archive]
		}
	}
	for _, s := range r.segments.ByID {
		for _, c := range s.Copies {
			r.disks[c.Store.Node.Index].files[s.ID] = &file{parts: byKind[s.ID.Kind].parts, text: byKind[s.ID.Kind].text}
		}
	}
}

func TestEveryVersionIsFiledAndRecovered(t *testing.T) {
	for version := 1; version <= persist.FormatVersion; version++ {
		t.Run(goldenFile(version), func(t *testing.T) { fileAndRecover(t, withSample(t, version)) })
	}
}

func fileAndRecover(t *testing.T, r *rig) {
	first := r.blocks(1)[0]
	commit, _ := r.perform(r.Lease("farm-7", r.clock), 0, 1)
	r.must(r.Commit(commit, r.clock))
	r.drain(0, 1)
	blocks, runs := r.blocks(1), r.Runs()
	r.restore(nil)
	r.recover()
	r.wantAllFiled()
	if !reflect.DeepEqual(blocks[0], first) || !reflect.DeepEqual(r.blocks(1), blocks) || !reflect.DeepEqual(r.Runs(), runs) {
		t.Errorf("block 0 was %+v, and the blocks are %+v", first, r.blocks(1))
	}
	r.pass(time.Second)
	r.wantOnlyArchives()
}

func checkSample(t *testing.T, r *rig) {
	r.wantStates(model.Complete, model.Open)
	stored := slices.DeleteFunc(slices.Clone(r.History(0)), func(c model.Change) bool { return c.Action == bulletin.SkipAction }) // the stores have no mirror
	if run := r.Runs()[0]; !run.Ended || run.Totals.Rejected != 100 || run.StartedBy != "op" || len(stored) != 4 {
		t.Errorf("the run is %+v, with history %+v", run, r.History(0))
	}
	if got := string(r.Orders().Menus[r.Orders().Menu].Text); got != "name: first" {
		t.Errorf("the menu is %q", got)
	}
	task := r.Lease("farm-7", r.clock)
	if in := task.Inputs[0]; in.Lost[1].Len() != 10 || !slices.Equal(in.Stores, []string{"store-3", "store-4"}) || len(task.Crashes) != 1 {
		t.Fatalf("the task is %+v", task)
	}
	commit, _ := r.perform(task, 0, 1)
	r.must(r.Commit(commit, r.clock))
	if task = r.Lease("farm-7", r.clock); task.Kind != nodeapi.Archive || len(task.Inputs) != 2 {
		t.Errorf("the next task is %+v", task)
	}
}

func TestANewLeaderSeesWhatTheOldOneDid(t *testing.T) {
	r := everyKindOfRecord(t)
	view := func() []any {
		orders := *r.Orders() // before it is current, and gives them a new version
		return []any{r.Runs(), r.blocks(1), r.Menus(), r.History(0), orders, r.Members()}
	}
	before := view()
	r.elect()
	if after := view(); !reflect.DeepEqual(before, after) {
		t.Fatalf("before: %+v\nafter:  %+v", before, after)
	}
}

func TestABadRecordIsRefusedByName(t *testing.T) {
	r := everyKindOfRecord(t)
	for key := range r.stored {
		for at, cause := range map[int]string{0: "not a ledger record", 2: "format version", 4: "checksum"} {
			stored := maps.Clone(r.stored)
			stored[key] = slices.Clone(stored[key])
			stored[key][at]++
			if _, err := Open(r.config, stored, r.clock); err == nil || !strings.Contains(err.Error(), key) || !strings.Contains(err.Error(), cause) {
				t.Errorf("byte %d of %s gave %v, want %q", at, key, err, cause)
			}
		}
	}
}

// FuzzOpen replaces one record, with a valid checksum so that its content is read.
func FuzzOpen(f *testing.F) {
	r := everyKindOfRecord(f)
	for key, value := range r.stored {
		f.Add(key, value[len(persist.Magic)+1:len(value)-4])
	}
	f.Fuzz(func(t *testing.T, key string, record []byte) {
		stored := maps.Clone(r.stored)
		stored[key] = persist.Seal(key, record)
		if l, _ := Open(r.config, stored, r.clock); l != nil {
			l.Tick(r.clock)
			l.Status(r.clock)
			l.Lease(nodeapi.LeaseRequest{Node: "farm-1"}, r.clock)
		}
	})
}
