package sitefile

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site"
)

func TestPartsStandForBoardsAndSurviveSaving(t *testing.T) {
	s := parse(t, threeStores+`
parts: {ecal: 424-426, calo: [ecal, 440]}
auto_mask: {never: [ecal, muon]}
scenario:
  detector: {parts: {muon: 470-471, ecal: 1}}
  steps:
    - {at: 1s, do: silence_board, board: calo}
    - {at: 2s, do: garble_board, board: 0x7}
`)
	path := filepath.Join(t.TempDir(), site.FileName)
	if err := s.Save(path); err != nil {
		t.Fatal(err)
	}
	again, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, s := range []*File{s, again} {
		var hit []int
		for _, fault := range s.Scenario.BoardFaults() {
			hit = append(hit, fault.Board)
		}
		const want = "map[calo:424-426, 440 ecal:424-426 muon:470-471] [424 425 426 470 471] [424 425 426 440 7]"
		if got := fmt.Sprint(s.Parts, s.AutoMask.Never, hit); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestBadPartsAreRefusedWithTheirLine(t *testing.T) {
	line := strings.Count(threeStores, "\n") + 2
	for keys, want := range map[string]string{
		"parts:\n  ecal: 470-480":                                                   "parts.ecal: there is no board 480",
		"parts:\n  ecal: {first: 1}":                                                "parts.ecal: expected a list",
		"parts: {ecal: 1}\nauto_mask: {never: [hcal]}":                              `auto_mask.never[0]: the detector has no part named "hcal"; it has: ecal`,
		"scenario:\n  steps: [{do: slip_board, board: ecal}]":                       `steps[0].board: the detector has no part named "ecal"; it has: none`,
		"scenario:\n  steps: [{do: slip_board, board: 478-480}]":                    "steps[0].board: 480 is not between 0 and 479",
		"scenario:\n  steps: [{do: slip_board, board: 1-9}, {do: kill, role: far}]": "steps[1].role",
		"scenario:\n  detector: {boards: 480, parts: {a: 480}}":                     "detector.parts.a: there is no board 480",
	} {
		if _, err := Parse("site.yaml", []byte(threeStores+keys)); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("line %d: %s", line, want)) {
			t.Errorf("%q gives %v, want %s on line %d", keys, err, want, line)
		}
	}
}
