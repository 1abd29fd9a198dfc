package cli

import (
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

func TestReadersOfFlagsSayHowNewACopysFlagsAre(t *testing.T) {
	c, to := archivetest.Example(t).Serve(t), "file://"+t.TempDir()
	copyRun := func() {
		cmd, _, _ := capturedCommand(t)
		if err := runTransfer(cmd, &options{}, transfer.Config{Config: verify.Config{Reader: c.Reader, Run: 1, To: to, Workers: 1}}); err != nil {
			t.Fatal(err)
		}
	}
	want := func(text string) {
		t.Helper()
		for _, reader := range []string{"lumi --good", "lumi", "blocks"} {
			if said, err := execute(t.Context(), reader+" --run 1 --from "+to); err != nil || !strings.Contains(said, text) {
				t.Errorf("%s gives %v, and does not say %q:\n%s", reader, err, text, said)
			}
		}
	}
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		blocks = slices.DeleteFunc(blocks, func(b model.Block) bool { return b.State == model.Open })
		run.Ended, run.Drained, run.Blocks = true, true, uint64(len(blocks))
		return blocks
	})
	copyRun()
	c.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Flags.Amended = time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
		run.Flags.Changes++
		return blocks
	})
	want("has no flag, and cannot tell")
	copyRun()
	want("as of 2030-01-02T03:04:05Z, up to change 1, and cannot tell")
}

func TestTwoEditionsOfTheFlagsNeverReadAlike(t *testing.T) {
	first := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	seen := map[string]bool{}
	for _, flags := range []model.BoardFlags{
		{}, {Checking: true}, {Changes: 1}, {Changes: 1, Amended: first}, {Changes: 2, Amended: first},
		{Changes: 2, Amended: first, Checking: true}, {Changes: 2, Amended: first.Add(time.Millisecond)},
	} {
		if text := flagsEdition(flags); seen[text] {
			t.Errorf("%+v reads as another edition does: %s", flags, text)
		} else {
			seen[text] = true
		}
	}
}
