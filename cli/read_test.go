package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/replay"
	"valmont.example/kestrel/internal/proto/model"
)

func capturedCommand(t *testing.T) (cmd *cobra.Command, out, notices *bytes.Buffer) {
	cmd, out, notices = &cobra.Command{}, &bytes.Buffer{}, &bytes.Buffer{}
	cmd.SetContext(t.Context())
	cmd.SetOut(out)
	cmd.SetErr(notices)
	return cmd, out, notices
}

// jsonLines decodes a command's output, and demands the keys on every line.
func jsonLines(t *testing.T, out *bytes.Buffer, keys ...string) (lines []map[string]any) {
	t.Helper()
	for text := range strings.Lines(out.String()) {
		var line map[string]any
		if err := json.Unmarshal([]byte(text), &line); err != nil {
			t.Fatal(err)
		}
		for _, key := range keys {
			if line[key] == nil {
				t.Fatalf("no %s in %s", key, text)
			}
		}
		lines = append(lines, line)
	}
	return lines
}

var wholeRun = archive.Query{Run: archivetest.Number, Blocks: archive.AllBlocks, Sources: true}

func TestDecisionsKeepDeadTimeAndUndecidedApart(t *testing.T) {
	run := archivetest.Example(t)
	run.Blocks[0].Replace(parcel.Verdict{Range: ids.Range{First: 10, End: 20}, Outcome: parcel.Outcome{Reason: parcel.DeadTime}})
	c := run.Serve(t)
	c.Reopen(2)
	for all, want := range map[bool]string{false: "map[final:590]", true: "map[dead_time:10 final:590 undecided:300]"} {
		cmd, out, notices := capturedCommand(t)
		if err := listDecisions(cmd, &options{json: true}, c.Reader, wholeRun, all); err != nil {
			t.Fatal(err)
		}
		counts := map[string]float64{}
		for _, line := range jsonLines(t, out, "first", "last", "decision", "reason", "menu") {
			kind := strings.NewReplacer("rejected", "final", "saved", "final").Replace(line["decision"].(string))
			counts[kind] += line["last"].(float64) - line["first"].(float64) + 1
		}
		told := strings.Contains(notices.String(), "IDs 10-19") && strings.Contains(notices.String(), "300 events")
		if fmt.Sprint(counts) != want || told == all {
			t.Errorf("with all=%v: listed %v and said %q", all, counts, notices)
		}
	}
	for id, want := range map[uint64]string{15: "is dead time", 700: "is undecided"} {
		cmd, out, _ := capturedCommand(t)
		if err := explainDecision(cmd, &options{json: true}, c.Reader, 0, id, false); err == nil || !strings.Contains(err.Error(), want) || out.Len() > 0 {
			t.Errorf("event %d gave %q and %v", id, out, err)
		}
	}
}

func TestOneDecisionIsExplained(t *testing.T) {
	run := archivetest.Example(t)
	r, b := run.Serve(t).Reader, &run.Blocks[1]
	for reason, want := range map[parcel.Reason]string{
		parcel.Stage1:     "decided in stage 1",
		parcel.Stage2:     "decided in stage 2 passed stage one",
		parcel.Saved:      "lines fired",
		parcel.Prescaled:  "dropped from charm",
		parcel.Debug:      "streams debug",
		parcel.Incomplete: fmt.Sprint("missing boards ", b.First(t, parcel.Incomplete).Boards[0]),
	} {
		cmd, out, _ := capturedCommand(t)
		err := explainDecision(cmd, &options{}, r, 0, b.First(t, reason).First, false)
		if text := strings.Join(strings.Fields(out.String()), " "); err != nil || !strings.Contains(text, want) || !strings.Contains(text, b.Cut.Menu) {
			t.Errorf("%v gave %q and %v", reason, text, err)
		}
	}
}

func TestEventsAndBlocksHaveTheDocumentedKeys(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	cmd, out, _ := capturedCommand(t)
	if err := listEvents(cmd, &options{json: true}, c.Reader, wholeRun, ""); err != nil {
		t.Fatal(err)
	}
	events := jsonLines(t, out, "id", "streams", "menu", "fragments", "sha256", "stores")
	out.Reset()
	if err := listBlocks(cmd, &options{json: true}, c.Reader, wholeRun, model.BoardFlags{}, false); err != nil {
		t.Fatal(err)
	}
	var saved float64
	for _, line := range jsonLines(t, out, "block", "first", "last", "state", "menu", "prescale_level", "prescaled", "prescales") {
		saved += line["saved"].(float64)
	}
	if saved == 0 || int(saved) != len(events) {
		t.Errorf("the blocks count %v saved events, and %d are listed", saved, len(events))
	}
}

func TestEventsAndReplayFailAfterABlockThatWasDestroyed(t *testing.T) {
	c := archivetest.Example(t).Serve(t)
	gone := c.Block(1)
	gone.State, gone.Gone, gone.Archive = model.Damaged, ids.Of(gone.Range()), &model.Source{Segment: gone.Archive.Segment}
	c.Set(gone)
	cmd, out, _ := capturedCommand(t)
	err := listEvents(cmd, &options{json: true}, c.Reader, wholeRun, "")
	if events := jsonLines(t, out, "block"); !errors.Is(err, archive.ErrDestroyed) || events[len(events)-1]["block"] != 2.0 {
		t.Errorf("events lists up to %v, and ends with %v", events[len(events)-1], err)
	}
	tally, err := replay.Cluster(t.Context(), c.Reader, wholeRun.Run, wholeRun.Blocks, "", replay.Options{Workers: 1})
	if err != nil || tally.Events == 0 {
		t.Fatal(tally, err)
	}
	if err := printReplay(cmd, &options{}, tally); !errors.Is(err, archive.ErrDestroyed) || !strings.Contains(err.Error(), "blocks 1 ") {
		t.Errorf("replay ends with %v", err)
	}
}
