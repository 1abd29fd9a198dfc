package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	metricsPeriod = 500 * time.Millisecond
	// surroundingsEvery is in periods, since that check reads and parses certificates.
	surroundingsEvery = 6
)

// startMetricsFile keeps a recent snapshot on disk, so that what a process
// counted outlives it even when control is down.
func (e Env) startMetricsFile() (stop func() error) {
	quit, done := make(chan struct{}), make(chan error)
	go func() {
		tick := time.NewTicker(metricsPeriod)
		defer tick.Stop()
		for ticks := 0; ; ticks++ {
			select {
			case <-tick.C:
				if ticks%surroundingsEvery == 0 {
					e.checkSurroundings()
				}
				_ = e.writeMetrics() // a full disk keeps the last snapshot, and must not stop the node
			case <-quit:
				done <- e.writeMetrics()
				return
			}
		}
	}()
	return func() error {
		close(quit)
		return <-done
	}
}

func (e Env) writeMetrics() error {
	text, err := json.Marshal(e.Metrics.Snapshot())
	if err != nil {
		return err
	}
	path := filepath.Join(e.Dir, fmt.Sprintf("metrics-%d.json", e.Boot))
	if err := os.WriteFile(path+".new", text, 0o640); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// ReadMetrics merges the last snapshots of every process that has run in a node's
// folder. A killed process loses at most its last half second. The files are not
// synced, so one that a power cut emptied is passed over.
func ReadMetrics(dir string) (telemetry.Snapshot, error) {
	var total telemetry.Snapshot
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return total, err
	}
	for _, entry := range entries {
		if match, _ := filepath.Match("metrics-*.json", entry.Name()); !match {
			continue
		}
		text, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil {
			return total, err
		}
		var one telemetry.Snapshot
		if json.Unmarshal(text, &one) == nil {
			total.Merge(one)
		}
	}
	return total, nil
}

func (e Env) startProfile(dir string) (stop func() error, err error) {
	if dir == "" {
		return func() error { return nil }, nil
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, err
	}
	f, err := os.Create(filepath.Join(dir, fmt.Sprintf("%s-%d.pprof", e.Node.Name(), e.Boot)))
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(f); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return f.Close()
	}, nil
}
