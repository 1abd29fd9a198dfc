package main

import (
	"os"
	"syscall"
	"testing"
)

func TestUpKeepsItsOtherNodesWhenOneDoesNotStart(t *testing.T) {
	s := newScratch(t)
	s.write("s.yaml", small)
	up := s.start("up s.yaml --dir data")
	s.await(up, "ready: ")
	s.signal(up, syscall.SIGTERM)
	s.finish(up, 0)

	s.write("data/store-0/ledger-one", "")
	s.write("data/store-0/ledger-two", "")
	up = s.start("up --dir data")
	s.await(up, "the other nodes run on, but store-0 does not start")
	s.run("status --dir data", 0)
	for _, name := range []string{"one", "two"} {
		if err := os.Remove(s.path("data/store-0/ledger-" + name)); err != nil {
			t.Fatal(err)
		}
	}
	s.await(up, "ready: ")
	s.signal(up, syscall.SIGTERM)
	s.finish(up, 0)
}
