package transfer_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/freeing"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// tables returns a rig for a second destination of the same run, and the Config that writes Parquet tables there.
func (r rig) tables() (rig, transfer.Config) {
	r.to = r.TempDir()
	c := r.config(false)
	c.Tables, c.Maker = true, r.maker("event")
	return r, c
}

func (r rig) maker(columns ...string) *export.Maker {
	maker, err := export.NewMaker(r.Context(), export.Config{Reader: r.Reader, Run: 1, Format: export.Parquet, Dir: r.TempDir(), Columns: columns, Workers: 2})
	r.must(err)
	r.Cleanup(maker.Close)
	return maker
}

func (r rig) run(c transfer.Config) transfer.Result {
	r.Helper()
	result, err := transfer.Run(r.Context(), c)
	r.must(err)
	return result
}

// newFreer makes a Freer as a mover does. Its home is the destination that has Free set.
func (r rig) newFreer(configs []transfer.Config) (*freeing.Freer, error) {
	var control freeing.Control
	var home *verify.Folder
	var others []*verify.Folder
	for _, c := range configs {
		folder, err := verify.Open(r.Context(), c.Config)
		if r.must(err); c.Free {
			control, home = c.Control, folder
		} else {
			others = append(others, folder)
		}
	}
	return freeing.New(r.Context(), control, home, others...)
}

// passOnNotes removes the notes that commands have left, as a mover does before it frees a batch.
func passOnNotes(places ...rig) {
	for _, r := range places {
		r.must(os.RemoveAll(filepath.Join(r.to, ".kestrel")))
	}
}

func TestAFreerFreesNothingUnlessEveryDestinationStillHasIt(t *testing.T) {
	r := newRig(t)
	second, tables := r.tables()
	blocks := []model.Block{r.Block(0), r.Block(1), r.Block(2)}
	free := func() error {
		passOnNotes(r, second)
		freer, err := r.newFreer([]transfer.Config{tables, r.config(true)})
		r.must(err)
		return freer.Free(r.Context(), blocks)
	}
	for _, place := range []rig{r, second} {
		for name, damage := range map[string]func(){
			"a flipped bit":   func() { place.spoil(1) },
			"a lost file":     func() { r.must(os.Remove(place.path(place.manifest().Blocks[1].File))) },
			"a lost manifest": func() { r.must(os.Remove(place.path("manifest.json"))) },
		} {
			r.run(r.config(false))
			r.run(tables)
			damage()
			err := free()
			if loss, ok := errors.AsType[*verify.LossError](err); !ok || loss.To != "file://"+place.to || r.Block(0).Freed != nil || r.Block(1).Freed != nil {
				t.Fatalf("after %s in %s: %v", name, place.to, err)
			}
		}
	}
	r.run(tables)
	if r.must(free()); r.Block(1).Freed == nil || !strings.Contains(r.Block(1).Freed.URL, r.to) {
		t.Errorf("block 1 is freed as %+v", r.Block(1).Freed)
	}
}

func TestATableIsReplacedByALaterRevisionAndNeverByLess(t *testing.T) {
	r := newRig(t)
	revise := r.CloseWithDeadTime(t, 1)
	r, tables := r.tables()
	wantRows := func(copied int, rows uint64) {
		t.Helper()
		result := r.run(tables)
		files, _ := filepath.Glob(r.path("*block000001*"))
		if e := r.manifest().Blocks[1]; result.Copied != copied || *e.Rows != rows || len(files) != 1 {
			t.Fatalf("%+v gives %d rows in %v, want %d copied and %d rows", result, *e.Rows, files, copied, rows)
		}
	}
	part := r.Block(1).Counts.Saved
	wantRows(4, part)
	wantRows(0, part)
	revise()
	whole := r.Block(1).Counts.Saved
	if wantRows(1, whole); whole <= part {
		t.Fatal("the revision adds no event")
	}
	r.WriteOff(t, 1)
	wantRows(0, whole)

	r.wantRefused("cannot hold both archives and tables")
	if _, err := manifest.Open(r.Context(), tables.To, 1); err == nil || !strings.Contains(err.Error(), "holds tables") {
		t.Errorf("reading it as a run gives %v", err)
	}
}

func TestAManifestWithAnUnknownKeyIsNotRewritten(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	_, rest, _ := strings.Cut(string(r.read(r.path("manifest.json"))), ",") // without its checksum
	r.must(os.WriteFile(r.path("manifest.json"), []byte(`{"summaries_of_a_later_version": [],`+rest), 0o600))
	r.wantRefused("later version of Kestrel")
}

func TestAFreerFreesNothingBesideALostOnlyCopy(t *testing.T) {
	r := newRig(t)
	r.run(r.config(false))
	configs := []transfer.Config{r.config(true)}
	freer, err := r.newFreer(configs)
	r.must(err)
	r.must(freer.Free(r.Context(), []model.Block{r.Block(0)}))
	r.must(os.Remove(r.path(r.manifest().Blocks[0].File)))
	freer, err = r.newFreer(configs)
	r.must(err)
	if err := freer.Free(r.Context(), []model.Block{r.Block(1)}); err == nil || r.Block(1).Freed != nil || !strings.Contains(err.Error(), "lost the only copy of blocks 0 of run 1") {
		t.Errorf("got %v", err)
	}
}
