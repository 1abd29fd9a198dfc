package beam

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/recording"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/site/scenario"
)

// The export is the first release's, and has each event twice, as if in two streams.
func TestAnExportIsPlayedInALoopUnderNewIdentities(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.ReadFile("../../../cli/testdata/v1/events.raw")
	check(err)
	folder := t.TempDir()
	check(os.WriteFile(filepath.Join(folder, "a.raw"), file, 0o600))
	check(os.WriteFile(filepath.Join(folder, "b.raw"), file, 0o600))
	in, err := raw.NewReader(bytes.NewReader(file))
	check(err)
	var recorded []event.Event
	check(in.Events(func(stored parcel.Stored) error {
		if e, whole := event.Parse(bytes.Clone(stored.Data), uint32(in.Sheet.Fill), stored.ID, in.Header.Boards); whole {
			recorded = append(recorded, e)
		}
		return nil
	}))
	r, err := recording.Read(folder, 0, 0)
	check(err)
	sc := scenario.Default().Playing(r.Play)
	source, err := NewSource(sc, 2, 3)
	check(err)
	for id := range uint64(3 * len(recorded)) {
		var want []byte
		for board := 2; board < 5; board++ {
			want = event.AppendFragment(want, uint16(board), 9, id, 77, recorded[id%uint64(len(recorded))].Payload(board))
		}
		if !bytes.Equal(source.Append(nil, 9, id, 77), want) {
			t.Fatalf("event %d has the wrong bytes", id)
		}
	}
	sc.Play.Sum += "0"
	if _, err := NewSource(sc, 2, 3); r.Events != len(recorded) || err == nil || !strings.Contains(err.Error(), "no longer") {
		t.Errorf("%d events of %d; with another sum: %v", r.Events, len(recorded), err)
	}
}
