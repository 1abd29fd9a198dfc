package stagetwo

import (
	"bytes"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
)

func TestARewindEndsOnlyTheCopiesSinceItsMark(t *testing.T) {
	var s scratch
	var kept []parcel.Stored
	event := func(id int) parcel.Stored {
		return parcel.Stored{ID: uint64(id), Data: bytes.Repeat([]byte{byte(id)}, id*7919), Summary: []byte{byte(id)}}
	}
	rewindAll := s.mark()
	for id := range 100 { // from empty to too large for a chunk
		kept = append(kept, s.clone(event(id)))
		chunks, rewind := s.used, s.mark()
		for range 20 {
			s.clone(parcel.Stored{Data: bytes.Repeat([]byte{0xff}, 300_000)})
		}
		if rewind(); s.used != chunks {
			t.Fatalf("a rewind leaves %d chunks, and there were %d", s.used, chunks)
		}
	}
	for id, e := range kept {
		if want := event(id); e.ID != want.ID || !bytes.Equal(e.Data, want.Data) || !bytes.Equal(e.Summary, want.Summary) {
			t.Errorf("the copy of event %d has changed", id)
		}
	}
	if rewindAll(); s.used > 0 || len(s.spare) > 0 {
		t.Error("memory is in use after the last rewind")
	}
}
