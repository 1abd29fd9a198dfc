package archive_test

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
)

func TestARunWithNoRecordOfItsDetectorIsReadByItsEvents(t *testing.T) {
	for _, today := range []int{12, 48} {
		for _, onlyQuarantine := range []bool{false, true} {
			run := archivetest.Example(t)
			run.Scenario.Detector.Boards = today
			for i := range run.Blocks {
				for _, v := range run.Blocks[i].Sheet.Verdicts {
					if onlyQuarantine && v.Reason.Decision() == parcel.DecisionSaved {
						run.Blocks[i].Replace(parcel.Verdict{Range: v.Range, Outcome: parcel.Outcome{Reason: parcel.Stage2}})
					}
				}
			}
			c := run.Serve(t)
			c.Edit(func(info *model.RunInfo, blocks []model.Block) []model.Block {
				info.Detector = model.Detector{}
				return blocks
			})
			if d, err := c.Reader.Detector(t.Context(), archivetest.Number); err != nil || d.Boards != 24 {
				t.Errorf("with %d boards today, and only quarantine %v: %+v, %v", today, onlyQuarantine, d, err)
			}
		}
	}
}
