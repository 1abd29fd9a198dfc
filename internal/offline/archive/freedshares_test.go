package archive_test

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
)

func TestAFreedBlocksSharesGetTheirIDsFromTheDestination(t *testing.T) {
	run := archivetest.Example(t)
	run.Split()
	c, tape := run.Serve(t), t.TempDir()
	b := c.Block(0)
	before, err := c.Reader.Summary(t.Context(), b, false)
	if err != nil || len(before.Shares) != 2 || len(before.Shares[1].IDs) == 0 {
		t.Fatalf("the summary is %+v, %v", before, err)
	}
	b.Freed, b.Archive = &model.Freed{URL: "file://" + tape, Segment: b.Archive.Segment}, &model.Source{}
	got, err := c.Reader.Summary(t.Context(), b, false)
	if err != nil || got.IDsUnknown == "" || got.Saved != before.Saved || len(got.Shares) != 2 {
		t.Errorf("with no destination, the summary is %+v, %v", got, err)
	}

	data, err := os.ReadFile(c.Path(0, 0))
	if err == nil {
		err = os.WriteFile(filepath.Join(tape, b.Freed.Segment.String()+".seg"), data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	got, err = c.Reader.Summary(t.Context(), b, false)
	if err != nil || got.IDsUnknown != "" || !reflect.DeepEqual(got.Shares, before.Shares) {
		t.Errorf("the summary is %+v, %v, and had the shares %+v", got, err, before.Shares)
	}
}
