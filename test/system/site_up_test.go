package system

import (
	"os"
	"syscall"
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

func TestUpKeepsItsOtherNodesWhenOneDoesNotStart(t *testing.T) {
	s := rig.New(t)
	s.Write("s.yaml", rig.Small)
	up := s.Start("up s.yaml --dir data")
	s.Await(up, "ready: ")
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)

	s.Write("data/store-0/ledger-one", "")
	s.Write("data/store-0/ledger-two", "")
	up = s.Start("up --dir data")
	s.Await(up, "the other nodes run on, but store-0 does not start")
	s.Run("status --dir data", 0)
	for _, name := range []string{"one", "two"} {
		if err := os.Remove(s.Path("data/store-0/ledger-" + name)); err != nil {
			t.Fatal(err)
		}
	}
	s.Await(up, "ready: ")
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)
}
