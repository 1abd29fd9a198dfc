package cli

import (
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/proto/model"
)

func TestEveryReaderSaysThatAnOutcomeIsLostInARecovery(t *testing.T) {
	const known = "it was freed to file:///tape"
	c := archivetest.Example(t).Serve(t)
	lost := c.LoseInRecovery(t, 1, known)

	cmd, out, notices := capturedCommand(t)
	if err := explainDecision(cmd, &options{}, c.Reader, 1, lost[0].First, false); err == nil || !strings.Contains(err.Error(), "is not known here: "+known) {
		t.Errorf("one decision gives %v", err)
	}
	if err := listDecisions(cmd, &options{}, c.Reader, wholeRun, false); err == nil || strings.Contains(notices.String(), "DEAD TIME") {
		t.Errorf("the listing gives %v, and says %q", err, notices)
	}
	if err := listDecisions(cmd, &options{json: true}, c.Reader, wholeRun, true); err != nil || !strings.Contains(out.String(), archive.ReasonLostInRecovery) {
		t.Errorf("the whole listing gives %v", err)
	}

	s, err := c.Reader.Summary(t.Context(), c.Block(1), false)
	if err != nil || s.LostInRecovery != lost.Len() || s.Destroyed != 0 || s.Known != known || !strings.Contains(blockDetail(s), "NOT KNOWN") {
		t.Errorf("the block is %+v, %v", s, err)
	}
	flaws := lumi.Of(s).Flaws
	if _, err := lumi.ParseFlaws([]string{string(lumi.LostInRecovery)}); err == nil || !slices.Contains(flaws, lumi.LostInRecovery) || slices.Contains(flaws, lumi.DeadTime) {
		t.Errorf("its flaws are %v, and allowing that gives %v", flaws, err)
	}
	if listing, err := c.Reader.Events(t.Context(), c.Block(1), ""); err != nil || !listing.Destroyed.Has(1) {
		t.Errorf("its events lack nothing: %v", err)
	}
	config := export.Config{Reader: c.Reader, Blocks: archive.AllBlocks, Format: export.Raw, Dir: t.TempDir(), Workers: 1, Progress: func(export.File) {}}
	if result, err := export.Run(t.Context(), config); err != nil || !result.Lacking.Has(1) {
		t.Errorf("the export gives %+v, %v", result, err)
	}

	run, err := c.Reader.Run(t.Context(), 1)
	run.Drained = true
	if noticeLostInRecovery(cmd, run, archive.AllBlocks); err != nil || !strings.Contains(notices.String(), known) || runState(run) != "partly lost" {
		t.Errorf("the run is %s, and its readers are told %q (%v)", runState(run), notices, err)
	}
}

func TestARunWhoseEndIsLostIsNotShownAsDone(t *testing.T) {
	if state := runState(model.RunInfo{Drained: true, LostInRecovery: model.LostOutcomes{EndUnknown: true}}); state != "end unknown" {
		t.Errorf("it is shown as %q", state)
	}
}
