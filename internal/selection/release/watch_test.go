package release

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"
)

// silentlyDamaged returns a copy as a faulty disk would leave it.
func silentlyDamaged(t *testing.T) *Copy {
	s := seal(t, exampleFolder(t))
	folder := unpack(t, s)
	must(t, os.Remove(folder+"/models/tagger 2.onnx"))
	write(t, folder, "models/tagger 2.onnx", "damaged")
	c, err := NewCopy(folder, s.Contents, &Manifest{})
	must(t, err)
	return c
}

func TestACopyThatWasDamagedSinceItWasFetchedIsNotHeld(t *testing.T) {
	if _, err := silentlyDamaged(t).Hold(t.Context()); !errors.Is(err, ErrChanged) {
		t.Errorf("got %v", err)
	}
}

func TestAWatchFindsDamageThatChangesNoTime(t *testing.T) {
	c := silentlyDamaged(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.Watch(ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
