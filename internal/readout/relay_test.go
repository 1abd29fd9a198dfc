package readout

import (
	"bytes"
	"encoding/json"
	"testing"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/follower"
)

func TestARestartedReadoutPassesOnOrdersThatItKnowsOnlyInPart(t *testing.T) {
	orders := []byte(`{"version":7,"protocol":5,"novelty":{"keep":true}}`)
	var state follower.State
	if err := json.Unmarshal(orders, &state.Orders); err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := saveState(dir, state); err != nil {
		t.Fatal(err)
	}
	state, err := LoadState(dir)
	if frame := (&wire.Status{Orders: &state.Orders}).Append(nil); err != nil || !bytes.Contains(frame, orders) {
		t.Errorf("the dispatcher is sent %q, %v", frame, err)
	}
}
