package system

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/test/system/rig"
)

// The gain is wrong from the site's first event on, so only the board's likeness to the others can show it.
func TestABoardWithHalfItsGainIsNamedAndNotMasked(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("gain.yaml", rig.Small+`beam: [{for: 30s}]
steps:
  - {do: scale_board, board: 5, factor: 0.5}
  - {at: 3s, do: switch_menu}`)
	fill := s.Start("fill gain.yaml --dir data --report r.json")
	s.Await(fill, "Run 1 starts")
	s.AwaitAlarmOn("board_changed", model.Party{Kind: model.PartyBoard, Name: "5"})
	for _, a := range s.StatusNow().Alarms {
		if a.Name == "board_changed" && len(a.Parties) != 1 {
			t.Errorf("sound boards are named too: %s", a.Message)
		}
	}
	s.Finish(fill, 0)
	if r := s.Report("r.json"); r.Masked != 0 || r.Incomplete != 0 {
		t.Errorf("%d events are masked, and %d incomplete", r.Masked, r.Incomplete)
	}
}
