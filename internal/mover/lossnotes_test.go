package mover

import (
	"testing"
	"testing/synctest"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestACommandsNoteStaysUntilControlHasItsLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		work := turnWith(t, nodeapi.MoverOrders{}, t.TempDir())
		url := work.policy.To[0].URL
		work.mover, work.policy.FromRun = &mover{}, 5
		for _, name := range []string{"lost-file-of-run-7-block-3", "lost-only-copy-of-run-4-block-0"} {
			if err := destination.LeaveNote(t.Context(), url, "", name, ""); err != nil {
				t.Fatal(err)
			}
		}
		reviewed := make(chan error, 1)
		go func() { reviewed <- work.reviewAll() }()
		synctest.Wait()
		var report nodeapi.MoverReport
		work.mover.losses.describe(&report)
		if notes, _ := verify.LossNotes(t.Context(), url); len(notes) != 2 || len(report.Lost) != 1 || report.Lost[0].Run != 7 || !report.Lost[0].Blocks.Has(3) {
			t.Fatalf("the notes are %v, and the report is %+v", notes, report)
		}
		work.mover.losses.delivered(report)
		err := <-reviewed
		if notes, _ := verify.LossNotes(t.Context(), url); err != nil || len(notes) > 0 {
			t.Errorf("the notes are %v: %v", notes, err)
		}
	})
}
