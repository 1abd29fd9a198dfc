package trial

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

// Every event is in the stream scouting, which saves one in five whole. One in four is hard, and is in physics too.
const twoStreams = `name: two
streams:
  physics: {priority: protected}
  scouting: {priority: protected, keep: {tables: [toy_particles]}, whole_one_in: 5}
lines:
  - {name: hard, stream: physics, stage1: ["any(toy_particles, pt > 20)"]}
  - {name: blind, stream: scouting, sample: 1}
`

// writeStream exports a block of twoStreams. With a start, the folder gets an export's note of that.
func writeStream(t *testing.T, m *menu.Menu, dir, stream string, start time.Time) (path string, held ids.Set) {
	front := raw.Front{Header: raw.Header{Boards: menutest.Boards, Stream: stream}, Menu: m.Text, Sheet: parcel.Sheet{Fill: 1, Setting: parcel.Setting{Menu: m.Version}}}
	front.Header.Run, front.Header.Menu = 1, m.Version
	var events []parcel.Stored
	for id := range uint64(4000) {
		lines, pt := parcel.SetOf(1), 1.0
		if id%4 == 0 {
			lines, pt = parcel.SetOf(0, 1), 30
		}
		o := parcel.Outcome{Reason: parcel.Saved, Passed: lines, Fired: lines}
		if o.Streams, o.Summaries = m.Route(lines, 1, id); o.Streams.Has(m.StreamNumber(stream)) {
			front.Sheet.Add(parcel.Verdict{Range: ids.One(id), Outcome: o, Held: true})
			events = append(events, parcel.Stored{ID: id, Data: menutest.Event{Pt: []float64{pt}}.Bytes(1, id)})
		}
	}
	file, err := os.Create(filepath.Join(dir, stream+".raw"))
	if err != nil {
		t.Fatal(err)
	}
	err = raw.Write(file, front, func(add func(parcel.Stored) error) (err error) {
		for i := 0; i < len(events) && err == nil; i++ {
			err = add(events[i])
		}
		return err
	})
	if err = errors.Join(err, file.Close()); err == nil && !start.IsZero() {
		err = os.WriteFile(filepath.Join(dir, raw.StartNote(1)), []byte(start.String()), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return file.Name(), front.Sheet.Held()
}

func TestAnEventOfSeveralStreamsCountsOnceWithTheWeightOfAll(t *testing.T) {
	m, now, shared := menutest.Parse(t, twoStreams), time.Now(), t.TempDir()
	for name, c := range map[string]struct {
		dirs  [2]string
		start time.Time
	}{
		"one folder": {[2]string{shared, shared}, now}, "two folders": {[2]string{t.TempDir(), t.TempDir()}, now}, "copied files": {dirs: [2]string{t.TempDir(), t.TempDir()}},
	} {
		physics, all := writeStream(t, m, c.dirs[0], "physics", c.start)
		scouting, share := writeStream(t, m, c.dirs[1], "scouting", c.start)
		all.AddSet(share)
		paths := []string{physics, scouting}
		for _, limit := range []int{4000, 4000, 800, 800} {
			slices.Reverse(paths)
			r, err := Files(t.Context(), nil, Menus{Tried: m}, paths, limit)
			if err != nil || r.Events != min(limit, int(all.Len())) || !r.Unbiased || math.Abs(r.Lines[0].Saved-0.25) > 0.02 {
				t.Errorf("%s, up to %d events of %v: one in four is hard, and it gives %v and\n%s", name, limit, paths, err, r)
			}
		}
	}
}

func TestTwoSitesStreamsAreNotJoined(t *testing.T) {
	m := menutest.Parse(t, twoStreams)
	physics, one := writeStream(t, m, t.TempDir(), "physics", time.Unix(1, 0))
	scouting, other := writeStream(t, m, t.TempDir(), "scouting", time.Unix(2, 0))
	if r, err := Files(t.Context(), nil, Menus{Tried: m}, []string{physics, scouting}, 4000); err != nil || r.Events != int(one.Len()+other.Len()) {
		t.Errorf("got %v and\n%s", err, r)
	}
}
