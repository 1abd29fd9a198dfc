package custody

import (
	"testing"
	"time"
)

func TestAFaultThatHitsAllNodesMakesNoWitnessUseless(t *testing.T) {
	var w witnesses
	now := time.Now()
	for range 60 {
		now = now.Add(time.Second)
		w.noteTask("farm-0", true, now)
		w.noteTask("farm-1", true, now)
	}
	if w.noteTask("farm-0", false, now); w.useless("farm-1", now) {
		t.Error("the node that was first to work again is the only witness")
	}
}
