package release

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"
)

func TestAWatchFindsDamageThatChangesNoTime(t *testing.T) {
	s := seal(t, exampleFolder(t))
	folder := unpack(t, s)
	must(t, os.Remove(folder+"/models/tagger 2.onnx"))
	write(t, folder, "models/tagger 2.onnx", "damaged")
	c, err := NewCopy(folder, s.Contents, &Manifest{})
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.Watch(ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
