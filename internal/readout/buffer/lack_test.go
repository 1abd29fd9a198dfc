package buffer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/ids"
)

func TestAReadTellsOfTheEventsThatItLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lacked ids.Set
		r := newRig(t, 1<<20, func(c *Config) { c.OnLack = func(r ids.Range) { lacked.Add(r) } })
		r.beam(100 * time.Millisecond)
		r.End()
		r.read(0, 50)
		if r.read(90, 110); !slices.Equal(lacked, set(100, 110)) {
			t.Errorf("it told of %v", lacked)
		}
	})
}
