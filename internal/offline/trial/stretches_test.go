package trial

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/trigger"
)

func init() {
	trigger.Register(trigger.Spec{
		Name: "scaled", Version: 1, Stage: 2, Columns: []string{"gain", "id"}, Conditions: map[string][]byte{"gain": {1}},
		New: func(setup trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
				out.Add(float64(setup.Payload("gain")[0]), float64(in.Event.ID))
			})
		},
	})
}

func cutting(t *testing.T, cut string) *menu.Menu {
	return menutest.Parse(t, fmt.Sprintf(`{name: m, streams: {s: {priority: protected}}, conditions: {gain: {stage2: wait, fallback_after: 1s, fallback: default}},
  lines: [{name: l, stream: s, stage1: [{algorithm: last_digit}], stage2: ["any(scaled, %s)"]}]}`, cut))
}

// withGains is a ledger that has payloads.
type withGains struct {
	archive.Ledger
	given []model.PayloadRange
}

func (l withGains) PayloadRanges(context.Context, ids.Run) ([]model.PayloadRange, error) {
	return l.given, nil
}

func (withGains) LastPayloads(context.Context, ids.Run) (conditions.Set, error) { return nil, nil }

// calibratedRun has three open blocks of 300 events, of which the last has parked only so many. Each gain is a block's,
// and the last holds from there on. A gain of 0 stands for no payload.
func calibratedRun(t *testing.T, inLast uint64, gains ...byte) *archive.Reader {
	sc, under := archivetest.Scenario(), cutting(t, "gain > 0")
	sc.Bad = scenario.Bad{}
	run, err := archivetest.TakeUnder(sc, []*menu.Menu{keeping(t, 10)}, func(int) int { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	run.Menus = append(run.Menus, under)
	for i := range 3 {
		run.Blocks[i].Cut.Menu, run.Blocks[i].Sheet.Menu = under.Version, under.Version
	}
	c := stillRunning(t, run, under)
	c.Edit(func(info *model.RunInfo, blocks []model.Block) []model.Block {
		info.Start = info.Start.Add(-4 * info.Block)
		return blocks[:3]
	})
	for i, b := range run.Blocks[:3] {
		parked := b.Cut.Range()
		if i == 2 {
			parked.End, b.Events = parked.First+inLast, b.Events[:inLast]
		}
		b.Sheet.Verdicts = []parcel.Verdict{{Range: parked, Held: true, Outcome: parcel.Outcome{Reason: parcel.Parked, Passed: parcel.SetOf(0)}}}
		c.Reopen(i, c.Put(t, segment.Buffer, b.Parcel))
	}
	ledger, files := withGains{Ledger: c.Reader.Ledger}, map[release.Hash]releasestore.Local{}
	for block, gain := range gains {
		path := filepath.Join(t.TempDir(), "gain")
		if err := os.WriteFile(path, []byte{gain}, 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := releasestore.OfPayloadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		given := model.PayloadRange{Name: "gain", Blocks: ids.One(uint64(block)), State: model.Given}
		if given.Hash, _ = file.Hash().Payload(); block == len(gains)-1 {
			given.Blocks.End = math.MaxUint64
		}
		if files[file.Hash()] = file; gain > 0 {
			ledger.given = append(ledger.given, given)
		}
	}
	c.Reader.Ledger = ledger
	c.Reader.Releases.Origin = func(ctx context.Context, hash release.Hash, into *releasestore.Draft) error {
		return files[hash].CopyTo(ctx, into)
	}
	return c.Reader
}

func TestAMoveIsTriedWithEachPayloadOfTheBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		inLast  uint64
		gains   []byte
		cut     string
		ruinous ids.Set
	}{
		"the last block has another":       {300, []byte{8, 8, 2}, "gain > 5", ids.Of(ids.One(2))},
		"a block has none":                 {300, []byte{8, 0, 8}, "gain > 5", ids.Of(ids.One(1))},
		"a block has parked one event yet": {1, []byte{8, 8, 2}, "gain > 5", ids.Of(ids.One(2))},
		"a coming block has another":       {300, []byte{8, 8, 8, 8, 8, 2}, "gain > 5", ids.Of(ids.One(5))},
		"all payloads suit the cut":        {300, []byte{8, 7, 6, 9}, "gain > 5", nil},
		"a block's one event is lost":      {1, []byte{8, 8, 7}, "id < 600", nil},
	} {
		shifts, err := shiftsOf(t, cutting(t, c.cut), calibratedRun(t, c.inLast, c.gains...), archivetest.Number)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for i, s := range shifts {
			if ruinous := c.ruinous != nil && i == len(shifts)-1; s.Discards != ruinous || ruinous && !reflect.DeepEqual(s.Blocks, c.ruinous) || !ruinous && s.Rare() != "" {
				t.Errorf("%s: shift %d of %d is %+v", name, i+1, len(shifts), s)
			}
		}
	}
}

func TestASampleOfParkedEventsComesFromAllOverTheBacklog(t *testing.T) {
	reader := calibratedRun(t, 10)
	for events, least := range map[uint64][3]int{3: {1, 0, 1}, 27: {7, 7, 7}, 500: {167, 167, 10}, 1000: {300, 300, 10}} {
		var mu sync.Mutex
		var in [3]int
		var taken ids.Set
		s := &sample{left: events, take: func(c judge.Case, _ parcel.Verdict, _ string) error {
			mu.Lock()
			defer mu.Unlock()
			in[c.Block]++
			taken.Add(ids.One(c.ID))
			return nil
		}}
		err := s.readParked(t.Context(), reader, archivetest.Number, ids.Of(ids.Range{End: 3}))
		if want := min(events, 610); err != nil || taken.Len() != want || in[0]+in[1]+in[2] != int(want) || in[0] < least[0] || in[1] < least[1] || in[2] < least[2] {
			t.Errorf("a sample of %d takes %v of the blocks, and %d different events: %v", events, in, taken.Len(), err)
		}
	}
}
