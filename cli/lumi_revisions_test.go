package cli

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/proto/model"
)

func TestLiveTimeIsNotGivenForFilesOfAnEarlierRevision(t *testing.T) {
	c, dir := archivetest.Example(t).Serve(t), t.TempDir()
	revise := c.CloseWithDeadTime(t, 1)
	check := func(wantError, wantNotice string) {
		t.Helper()
		runs, _ := c.Runs(t.Context())
		err := sourcesOf(t, c, archive.AllBlocks, nil).checkExported(t.Context(), dir)
		if (err == nil) != (wantError == "") || err != nil && !strings.Contains(err.Error(), wantError) {
			t.Errorf("got the error %v, want %q", err, wantError)
		}
		cmd, _, notices := capturedCommand(t)
		err = warnOfRevisions(cmd, c.Reader, runs, archive.AllBlocks)
		if err != nil || (notices.Len() == 0) != (wantNotice == "") || !strings.Contains(notices.String(), wantNotice) {
			t.Errorf("got the notice %q, want %q (%v)", notices, wantNotice, err)
		}
	}
	check("has no exported file", "")
	config := export.Config{Reader: c.Reader, Blocks: archive.AllBlocks, Format: export.Raw, Dir: dir, Workers: 1, Progress: func(export.File) {}}
	if _, err := export.Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	check("", "")
	revise()
	check("run 1, blocks 1,", "REVISED: blocks 1 of run 1")

	cmd, out, _ := capturedCommand(t)
	if err := listBlocks(cmd, &options{json: true}, c.Reader, wholeRun, model.BoardFlags{}, false); err != nil {
		t.Fatal(err)
	}
	if lines := jsonLines(t, out, "revision"); lines[0]["revision"] != 0.0 || lines[1]["revision"] != 1.0 {
		t.Errorf("the blocks are listed as %v", lines)
	}
}

// An export withdraws the file of a block that is open again, so a folder can lack a block that has since closed.
func TestLiveTimeIsNotGivenForAClosedBlockWithoutAFile(t *testing.T) {
	c, dir := archivetest.Example(t).Serve(t), t.TempDir()
	c.CloseWithDeadTime(t, 1)()
	config := export.Config{Reader: c.Reader, Blocks: ids.One(0), Format: export.Raw, Dir: dir, Workers: 1, Progress: func(export.File) {}}
	if _, err := export.Run(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	if err := sourcesOf(t, c, archive.AllBlocks, nil).checkExported(t.Context(), dir); err == nil || !strings.Contains(err.Error(), "has no exported file of run 1, blocks 1") {
		t.Errorf("got the error %v, want one that names the block without a file", err)
	}
	if err := sourcesOf(t, c, ids.One(0), nil).checkExported(t.Context(), dir); err != nil {
		t.Errorf("the block that was exported is refused: %v", err)
	}
}
