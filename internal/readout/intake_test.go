package readout

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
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
