package rpc

import "testing"

func TestABatchIsBoundedInCallsAndInBytes(t *testing.T) {
	b := NewBatcher[None, None](t.Context(), 3)
	for i, call := range []struct{ bytes, place int }{{1, 0}, {1, 1}, {1, 2}, {1, 0}, {batchBytes, 0}, {2 * batchBytes, 0}, {1, 0}, {1, 1}} {
		if _, at := b.join(make([]byte, call.bytes)); at != call.place {
			t.Errorf("call %d has place %d in its batch", i, at)
		}
	}
}
