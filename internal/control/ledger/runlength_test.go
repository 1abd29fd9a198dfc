package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site/profile"
)

func TestARunOfOutsideFeedersTakesNothingThatSteersTheGenerator(t *testing.T) {
	r := newRig(t, 2)
	r.end(0)
	for _, request := range []api.StartRun{{Beam: []profile.Phase{{For: time.Second, Rate: 1}}}, {Faults: []profile.BoardFault{{}}}} {
		request.External, request.Block = true, time.Second
		if _, err := r.StartRun("op", request, nil, r.clock); !errors.Is(err, api.ErrInvalid) {
			t.Errorf("%+v gave %v", request, err)
		}
	}
}
