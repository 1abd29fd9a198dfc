package readout

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestANewFillIsTakenWithoutReadingTheDisk(t *testing.T) {
	s := new(site.Site)
	s.ReadoutBuffer = time.Second
	in := newIntake(node.Env{Dir: t.TempDir(), Site: s, Log: slog.Default(), Metrics: telemetry.NewSet()})
	fill := model.Fill{Number: 1, Period: model.Period{Start: time.Now(), Block: time.Second}}
	folder := filepath.Join(in.fillDir(1), fmt.Sprintf("run-1-%d", fill.Start.UnixMilli()))
	if err := os.MkdirAll(folder, 0o700); err != nil {
		t.Fatal(err)
	} else if err := syscall.Mkfifo(filepath.Join(folder, "journal"), 0o600); err != nil { // opening it hangs, as on a hung disk
		t.Fatal(err)
	}
	taken := make(chan error, 1)
	go func() { taken <- in.take([]model.Fill{fill}, nil) }()
	select {
	case err := <-taken:
		if in.close(); err != nil {
			t.Error(err)
		}
	case <-time.After(30 * time.Second):
		t.Error("the fill waits for the disk")
	}
}

// The state file is written only once the test lets it, as if that write were slower than the journal's.
func TestTheJournalDoesNotPassAnOutageWhoseNoteIsNotOnDisk(t *testing.T) {
	for _, saved := range []bool{false, true} {
		env := node.Env{Dir: t.TempDir(), Site: new(site.Site), Log: slog.Default(), Metrics: telemetry.NewSet()}
		env.Site.ReadoutBuffer = time.Second
		fill := model.Fill{Number: 1, Period: model.Period{Start: time.Now(), Block: time.Hour}}
		in := newIntake(env)
		d := newDuty(env, in.bufferOf)
		in.mayJournal = d.outagesSaved
		d.obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
		if err := in.take([]model.Fill{fill}, nil); err != nil {
			t.Fatal(err)
		}
		d.noteOutage(1, 0, false)
		if err := errors.Join(in.bufferOf(1).Mark(0, 0, nil, nil), in.bufferOf(1).Mark(int64(time.Second), 0, nil, nil)); err != nil {
			t.Fatal(err)
		}
		if saved {
			d.act(func(f *follower.Follower, now time.Time) { f.Saved(f.Saving(now), nil) })
		}
		in.close()
		in = newIntake(env)
		if err := in.take([]model.Fill{fill}, nil); err != nil {
			t.Fatal(err)
		}
		if recalled := in.bufferOf(1).RecalledNs(); recalled > 0 != saved {
			t.Errorf("with the note saved (%v), the journal goes up to %d ns", saved, recalled)
		}
		in.close()
	}
}
