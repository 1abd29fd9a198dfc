package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site/profile"
)

func TestARunOfOutsideFeedersTakesNothingThatSteersTheGenerator(t *testing.T) {
	r := newRig(t, 2)
	r.end(0)
	for _, request := range []userapi.StartRun{{Beam: []profile.Phase{{For: time.Second, Rate: 1}}}, {Faults: []profile.BoardFault{{}}}} {
		request.External, request.Block = true, time.Second
		if _, err := r.StartRun("op", request, nil, r.clock); !errors.Is(err, rpc.ErrInvalid) {
			t.Errorf("%+v gave %v", request, err)
		}
	}
}
