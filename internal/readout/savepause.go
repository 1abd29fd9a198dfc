package readout

import (
	"math/rand/v2"
	"reflect"
	"time"

	"valmont.example/kestrel/internal/readout/follower"
)

// Writes that can wait are spread over saveSpreadEach for each readout beyond savedAtOnce.
const saveSpreadEach, savedAtOnce = 10 * time.Millisecond, 64

// savePause is how long a readout may put off writing its state, unless that changes again. A new leader of control gives
// all readouts the same orders under a new version. Nothing waits for that to be written, and hundreds of writes at once
// would hold up the beam (journal/riding-through-faults.md).
func savePause(saved, state *follower.State, readouts int) time.Duration {
	renumbered := *saved
	if renumbered.Orders.Version = state.Orders.Version; readouts <= savedAtOnce || !reflect.DeepEqual(&renumbered, state) {
		return 0
	}
	return rand.N(time.Duration(readouts-savedAtOnce) * saveSpreadEach)
}
