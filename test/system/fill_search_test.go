package system

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

// The silent board makes 50 events incomplete at the first rate, and 100 at the second, which is too many on any machine.
func TestEveryMachineOfASiteFindsTheSameTopRate(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	net := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	s.Write("site.yaml", strings.ReplaceAll("readout: [N1]\nstore: [N1, N2]\ncontrol: [N2]\nfarm: [N2]\n", "N", net))
	s.Write("s.yaml", strings.Replace(rig.Small, "spill: allowed", "spill: allowed, incomplete: 75", 1)+
		"beam: [{for: 1s}]\nsteps: [{at: 500ms, do: silence_board, board: 3, for: 250ms}]\n")
	s.Run("site init site.yaml", 0)
	on := func(host int) *rig.Program {
		return s.Start(fmt.Sprintf("search s.yaml --repeats 1 --precision 1 --site site.yaml --dir rehearsal --host %s%d", net, host))
	}
	for _, p := range []*rig.Program{on(1), on(2)} {
		if out := s.Finish(p, 0); !strings.Contains(out, "highest rate: 200 events/s passed 1 of 1; 400 failed") {
			t.Error(out)
		}
	}
}

func TestAFillDoesNotPretendToSteerASitesOwnBoards(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("site.yaml", "board_program: none\nreadout: [127.0.0.1]\nstore: [{hosts: 127.0.0.1, nodes: 3}]\ncontrol: [127.0.0.1]\nfarm: [127.0.0.1]\n")
	s.Write("s.yaml", "beam: [{for: 1s}]\n")
	s.Run("site init site.yaml", 0)
	for _, command := range []string{"fill", "search"} {
		if out := s.Run(command+" s.yaml --site site.yaml --host 127.0.0.1", 1); !strings.Contains(out, "rehearse with --play") {
			t.Error(out)
		}
	}
	if out := s.Run("menu try reference", 0); !strings.Contains(out, "the toy detector's generated collisions") {
		t.Error(out)
	}
}
