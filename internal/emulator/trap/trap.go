// Package trap is an algorithm for fault drills, which stands in for one with a bug
// that certain bytes bring out. Importing the package registers it.
package trap

import (
	"bytes"
	"os"

	"valmont.example/kestrel/internal/selection/builtin"
	"valmont.example/kestrel/trigger"
)

// Board is the board whose payload the algorithm looks at.
const Board = 0

// Endings of Board's payload that set off the algorithm. Read as hits they are out
// of time and come last in phi, so no other algorithm sees them.
const (
	PanicPattern = "P\x00\x08trap\xff" + end
	ExitPattern  = "X\x00\x08trap\xff" + end
	HangPattern  = "H\x00\x08trap\xff" + end
	end          = "\x00\x00\x08\xff\xff\xff\xff\xff"
)

func init() {
	builtin.Register(trigger.Spec{
		Name: "trap", Version: 1, Stage: 1, Columns: []string{"none"}, Drill: true,
		StartBoards: func(int) []int { return []int{Board} },
		New:         func(trigger.Setup) trigger.Algorithm { return trigger.Func(spring) },
		Doc:         "For fault drills: finds nothing, but panics, exits or hangs on events that the generator has spoiled.",
	})
}

func spring(in *trigger.Input, _ *trigger.Table) {
	payload := in.Event.Payload(Board)
	switch {
	case bytes.HasSuffix(payload, []byte(PanicPattern)):
		panic("the trap algorithm met a poisoned event")
	case bytes.HasSuffix(payload, []byte(ExitPattern)):
		os.Exit(70)
	case bytes.HasSuffix(payload, []byte(HangPattern)):
		for {
			in.Work++ // burns CPU time, by which a hang is recognised
		}
	}
}
