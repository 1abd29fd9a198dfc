package system

import (
	"os"
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

func TestAfterAScrubTwoStoresAndControlCanBeWipedTogether(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	s.Write("s.yaml", rig.Small+"beam: [{for: 4s}]\nsteps: [{at: 1s, do: switch_menu}]")
	s.Run("fill s.yaml --dir data", 0)
	var decisions string
	s.WhileUp(func() {
		decisions = s.Run("decisions --run 1 --json --dir data", 0)
		s.Run("scrub --dir data", 0)
	})
	for _, node := range []string{"store-0", "store-2", "control-0"} {
		if err := os.RemoveAll(s.Path("data/" + node)); err != nil {
			t.Fatal(err)
		}
	}
	defer s.Up("up --dir data")()
	s.Run("recover --dir data", 0)
	s.Run("scrub --dir data", 0)
	if after := s.Run("decisions --run 1 --json --dir data", 0); after != decisions {
		t.Errorf("the decisions were\n%s\nand are now\n%s", decisions, after)
	}
	s.Run("audit --dir data", 0)
	s.Run("replay --run 1 --dir data", 0)
}
