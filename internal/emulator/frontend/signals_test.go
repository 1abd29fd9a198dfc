package frontend

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
)

func TestBoardsPlayARunsSignalFileOrNothing(t *testing.T) {
	sc := scenario.Default()
	sc.Detector.Boards, sc.Detector.EventBytes, sc.Seed = 48, 12000, sc.Seed+1 // so that every event differs from the first source's
	sc.Signal = []string{filepath.Join(t.TempDir(), "muons.csv")}
	must(t, os.WriteFile(sc.Signal[0], []byte("px1,py1,pz1,Q1\n10,0,0,1\n"), 0o600))
	pinned, err := sc.Pinned()
	must(t, err)
	played, err := beam.NewSource(pinned, 0, 2)
	must(t, err)
	synctest.Test(t, func(t *testing.T) {
		loads := 0
		g := newRigWith(t, 4<<20, func(c *Config) {
			c.Reload = func(sums []string) (*beam.Source, error) {
				loads, sc.SignalSums = loads+1, sums
				return played, sc.CheckSignals()
			}
		})
		g.source = played
		lacking := pinned
		lacking.SignalSums = []string{"of a file that is not here"}
		for i, c := range []struct {
			of     scenario.Scenario
			events uint64
			loads  int
		}{{pinned, 100, 1}, {lacking, 0, 2}, {pinned, 100, 2}} {
			phases := []profile.Phase{{For: time.Second, Rate: 1}}
			r := &welcomed{schedule: beam.NewSchedule(100, phases), Fill: model.Fill{
				Number: ids.Fill(i + 1), Period: model.Period{Start: time.Now(), Block: time.Second, Rate: 100, Beam: phases, Scenario: c.of.Text()},
			}}
			g.Welcome(r.Fill, board.Status{})
			time.Sleep(2 * time.Second)
			if got := g.written(r); got.Len() != c.events || g.mark(r) != time.Second || loads != c.loads {
				t.Errorf("run %d has the events %v and a mark at %v, after %d loads", r.Number, got, g.mark(r), loads)
			}
		}
	})
}
