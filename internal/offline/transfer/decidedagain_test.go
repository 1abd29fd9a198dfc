package transfer_test

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// decideAgain gives block 1 a new archive with as many saved events, and with the same decisions or with others.
func (r rig) decideAgain(otherwise bool) {
	b, contents := r.Block(1), archivetest.Example(r.T).Blocks[1]
	if otherwise {
		contents.Replace(parcel.Verdict{Range: r.first(parcel.Incomplete), Outcome: parcel.Outcome{Reason: parcel.Stage2}})
	}
	b.Archive, b.Counts = new(r.Put(r.T, segment.Archive, contents.Parcel)), contents.Sheet.Counts()
	r.Set(b)
}

func TestACompleteArchiveIsNotReplacedByOneOfOtherDecisions(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	before := r.manifest().Blocks[1]
	r.decideAgain(true)
	for range 2 {
		r.wantRefused("has decided block 1 otherwise")
		r.wantOnly(before.File)
	}
	freer, err := r.newFreer([]transfer.Config{r.config(true)})
	r.must(err)
	if err := freer.Free(r.Context(), []model.Block{r.Block(1)}); err == nil || len(verify.Losses(err)) > 0 || r.Block(1).Freed != nil {
		t.Errorf("freeing gives %v", err)
	}
}

// forgetful is a supervisor with no copy on record, as after a recovery.
type forgetful struct{ supervisor }

func (forgetful) OnRecord(uint64) bool { return false }

func TestACompleteTableIsNotReplacedByOneOfOtherDecisions(t *testing.T) {
	r, c := newRig(t).tables()
	run, err := r.Reader.Run(r.Context(), 1)
	r.must(err)
	c.Supervisor = forgetful{supervisor{run: run, confirms: new(1000)}}
	r.run(c)
	if r.decideAgain(false); r.run(c).Copied != 4 {
		t.Error("the tables of the same decisions are not made again")
	}
	before := r.manifest().Blocks[1]
	table := r.read(r.path(before.File))
	r.decideAgain(true)
	for range 2 {
		_, err := transfer.Run(r.Context(), c)
		if err == nil || !strings.Contains(err.Error(), "otherwise") || r.manifest().Blocks[1].SHA256 != before.SHA256 || !bytes.Equal(table, r.read(r.path(before.File))) {
			t.Fatalf("the table is replaced: %v", err)
		}
	}
}

func TestADamagedManifestOfTablesIsNotTakenForOtherDecisions(t *testing.T) {
	const saved = "\"complete\",\n   \"saved\": " // of the first entry, and not of the run
	for _, damage := range [][2]string{{saved, saved + "1"}, {saved, `"complete", "summaries": 9, "saved": `}, {saved, `"complete", "savee": `}, {`"decisions": "`, `"decisions": "0`}} {
		t.Run(damage[1], func(t *testing.T) {
			r, c := newRig(t).tables()
			r.run(c)
			before := r.manifest().Blocks
			r.alter(damage[0], damage[1])
			if _, err := transfer.Run(r.Context(), c); err != nil || !reflect.DeepEqual(r.manifest().Blocks, before) {
				t.Errorf("with %s, the transfer gives %v and lists %+v", damage[1], err, r.manifest().Blocks)
			}
		})
	}
}

func TestADamagedManifestOfTablesStaysIfATableDiffers(t *testing.T) {
	r, c := newRig(t).tables()
	r.run(c)
	path := r.path(r.manifest().Blocks[1].File)
	table := r.read(path)
	defer r.alter(`"saved": `, `"saved": 1`)()
	b, contents := r.Block(1), archivetest.Example(t).Blocks[1]
	contents.Replace(parcel.Verdict{Range: r.first(parcel.Saved), Outcome: parcel.Outcome{Reason: parcel.Stage2}})
	b.Archive, b.Counts = new(r.Put(t, segment.Archive, contents.Parcel)), contents.Sheet.Counts()
	r.Set(b)
	_, err := transfer.Run(r.Context(), c)
	if err == nil || !strings.Contains(err.Error(), "cannot show") || strings.Contains(err.Error(), "otherwise") || !bytes.Equal(table, r.read(path)) {
		t.Errorf("the transfer gives %v", err)
	}
}

func TestNothingIsReplacedOrFreedForABlockThatIsLostInARecovery(t *testing.T) {
	for name, tables := range map[string]bool{"archives": false, "tables": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			c := r.config(false)
			if tables {
				r, c = r.tables()
			}
			r.run(c)
			before := r.manifest().Blocks[1]
			file := r.read(r.path(before.File))
			r.LoseInRecovery(t, 1, "it was freed")
			c.Free = !tables
			result := r.run(c)
			if r.manifest().Blocks[1].SHA256 != before.SHA256 || !bytes.Equal(file, r.read(r.path(before.File))) || r.Block(1).Freed != nil || !result.PartlyDestroyed.Has(1) {
				t.Errorf("the transfer gives %+v, and lists %+v", result, r.manifest().Blocks[1])
			}
		})
	}
}
