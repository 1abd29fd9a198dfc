package reco

import (
	"bytes"
	"os"

	"valmont.example/kestrel/trigger"
)

// TrapBoard is the board whose payload the trap algorithm looks at.
const TrapBoard = 0

// Endings of TrapBoard's payload that set off the trap algorithm. Read as
// hits they are out of time and come last in phi, so no other algorithm sees them.
const (
	PanicPattern = "P\x00\x08trap\xff" + trapEnd
	ExitPattern  = "X\x00\x08trap\xff" + trapEnd
	HangPattern  = "H\x00\x08trap\xff" + trapEnd
	trapEnd      = "\x00\x00\x08\xff\xff\xff\xff\xff"
)

var trapSpec = trigger.Spec{
	Name: "trap", Version: 1, Stage: 1, Columns: []string{"none"}, New: stateless(springTrap),
	Doc: "For fault drills: finds nothing, but panics, exits or hangs on events that the generator has spoiled.",
}

// springTrap stands in for an algorithm with a bug that certain bytes bring out.
func springTrap(in *trigger.Input, _ *trigger.Table) {
	payload := in.Event.Payload(TrapBoard)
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
