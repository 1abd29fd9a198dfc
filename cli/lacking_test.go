package cli

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/audit"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/offline/replay"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

func TestEveryReaderTellsOfAnOpenBlocksDestroyedResults(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	c.Reopen(2)
	b := c.Block(2)
	b.SourcesDestroyed = true
	c.Set(b)
	ctx, r, o, only := t.Context(), c.Reader, &options{json: true}, ids.Of(ids.One(2))

	cmd, out, _ := capturedCommand(t)
	if err := listEvents(cmd, o, r, wholeRun, ""); !errors.Is(err, archive.ErrDestroyed) || out.Len() == 0 {
		t.Errorf("events lists %d bytes, and ends with %v", out.Len(), err)
	}
	cmd, out, notices := capturedCommand(t)
	if err := listDecisions(cmd, o, r, wholeRun, true); err != nil || !strings.Contains(notices.String(), "LACKING: blocks 2 ") || strings.Contains(out.String(), "in_flight") {
		t.Errorf("decisions says %q, and ends with %v", notices, err)
	}
	if d, err := r.Lookup(ctx, 0, b.First); err != nil || d.Reason != archive.ReasonUnknown || explanation(d) == "" {
		t.Errorf("one of its events is %+v, %v", d, err)
	}
	cmd, out, notices = capturedCommand(t)
	if err := listBlocks(cmd, o, r, archive.Query{Run: b.Run, Blocks: archive.AllBlocks}, model.BoardFlags{}, false); err != nil ||
		!strings.Contains(notices.String(), "LACKING: blocks 2 ") || strings.Count(out.String(), "lacks_results") != 1 {
		t.Errorf("blocks says %q, and ends with %v", notices, err)
	}
	if got, err := lumi.Read(ctx, r, model.RunInfo{}, b, nil); err != nil || !slices.Contains(got.Flaws, lumi.Destroyed) {
		t.Errorf("lumi finds the flaws %v, %v", got.Flaws, err)
	}
	if got, err := replay.Cluster(ctx, r, b.Run, ids.One(b.Block), "", replay.Options{Workers: 1}); err != nil || !slices.Equal(got.Destroyed, only) {
		t.Errorf("replay gives %+v, %v", got, err)
	}
	config := export.Config{Reader: r, Blocks: archive.AllBlocks, Format: export.Raw, Dir: t.TempDir(), Progress: func(export.File) {}}
	if got, err := export.Run(ctx, config); err != nil || !slices.Equal(got.Lacking, only) {
		t.Errorf("export gives %+v, %v", got, err)
	}
	if got, err := audit.Run(ctx, audit.Config{Reader: r, Run: b.Run, Live: true}); err != nil || !strings.Contains(strings.Join(got.Violations, ""), "destroyed") {
		t.Errorf("an audit under beam gives %+v, %v", got, err)
	}
}

func TestAListingOfDecisionsThatLeavesOutResultsFails(t *testing.T) {
	for name, harm := range map[string]func(*model.Block){
		"whole": func(*model.Block) {},
		"destroyed": func(b *model.Block) {
			b.State, b.Gone, b.Archive = model.Damaged, ids.Of(b.Range()), &model.Source{Segment: b.Archive.Segment}
		},
		"held": func(b *model.Block) { b.State, b.Archive, b.HeldByRecovery = model.Open, nil, true },
	} {
		c := archivetest.Example(t).Serve(t)
		b := c.Block(1)
		harm(&b)
		c.Set(b)
		want := archive.ErrDestroyed
		if name == "whole" {
			want = nil
		}
		cmd, out, _ := capturedCommand(t)
		if err := listDecisions(cmd, &options{json: true}, c.Reader, wholeRun, false); !errors.Is(err, want) || !strings.Contains(out.String(), `"block":2`) {
			t.Errorf("with block 1 %s, decisions ends with %v after %d bytes", name, err, out.Len())
		}
	}
}

func TestAnExportThatLeavesOutADestroyedBlockFails(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	b := c.Block(1)
	b.State, b.Gone, b.Archive = model.Damaged, ids.Of(b.Range()), &model.Source{Segment: b.Archive.Segment}
	c.Set(b)
	cmd, _, _ := capturedCommand(t)
	err := runExport(cmd, &options{}, export.Config{Reader: c.Reader, Blocks: archive.AllBlocks, Format: export.Raw, Dir: t.TempDir()})
	if !errors.Is(err, archive.ErrDestroyed) {
		t.Errorf("the export ends with %v", err)
	}
}

func TestATransferThatLeavesOutDestroyedResultsFails(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Drained = true
		return blocks
	})
	copyTo := func(folder string) error {
		cmd, _, _ := capturedCommand(t)
		return runTransfer(cmd, &options{}, transfer.Config{Config: verify.Config{Reader: c.Reader, Run: c.Block(1).Run, To: "file://" + folder, Workers: 1}})
	}
	early := t.TempDir()
	if err := copyTo(early); err != nil {
		t.Fatal(err)
	}
	b := c.Block(1)
	b.State, b.Gone, b.Archive = model.Damaged, ids.Of(b.Range()), &model.Source{Segment: b.Archive.Segment}
	c.Set(b)
	if err := copyTo(t.TempDir()); !errors.Is(err, archive.ErrDestroyed) {
		t.Errorf("a new copy ends with %v", err)
	}
	if err := copyTo(early); err != nil {
		t.Errorf("the copy that has the block ends with %v", err)
	}
}

func TestDestroyedKeptResultsAreNotLeftOutSilently(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	b := c.Block(1)
	b.KeptDestroyed = true
	c.Set(b)
	cmd, _, _ := capturedCommand(t)
	if err := listEvents(cmd, &options{}, c.Reader, wholeRun, archive.KeptEvents); !errors.Is(err, archive.ErrDestroyed) {
		t.Errorf("events --kept ends with %v", err)
	}
	if _, err := export.Kept(t.Context(), export.Config{Reader: c.Reader, Blocks: archive.AllBlocks, Format: export.Raw, Dir: t.TempDir()}); !errors.Is(err, archive.ErrDestroyed) {
		t.Errorf("export --kept ends with %v", err)
	}
	if err := listEvents(cmd, &options{}, c.Reader, wholeRun, ""); err != nil {
		t.Errorf("the block's own events are whole, and events ends with %v", err)
	}
}
