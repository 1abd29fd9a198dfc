package release

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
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

func TestOpenBugDamageToAFileThatIsTooLargeToHoldGoesUnnoticedForAWhile(t *testing.T) {
	openbug.Expect(t, silentlyDamaged(t).StillUntouched() == nil, "W6: such a copy decides until it is next hashed")
}

func TestAWatchFindsDamageThatChangesNoTime(t *testing.T) {
	c := silentlyDamaged(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.Watch(ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
