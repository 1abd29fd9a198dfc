package node

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	leastMetricsPeriod = 500 * time.Millisecond
	// surroundingsEvery is how many periods pass between checks of the surroundings, which read and parse certificates.
	surroundingsEvery = 6
)

// MetricsPeriod is the time between two snapshots that a node writes, on a site with so many nodes.
func MetricsPeriod(role site.Role, nodes int) time.Duration {
	return max(leastMetricsPeriod, HeartbeatPeriod(role, nodes))
}

// startMetricsFile keeps a recent snapshot on disk, so that what a process
// counted outlives it even when control is down.
func (e Env) startMetricsFile() (stop func() error) {
	quit, done := make(chan struct{}), make(chan error)
	go func() {
		tick := time.NewTicker(MetricsPeriod(e.Node.Role, len(e.Site.Nodes)))
		defer tick.Stop()
		var written []byte
		for ticks := 0; ; ticks++ {
			select {
			case <-tick.C:
				if ticks%surroundingsEvery == 0 {
					e.checkSurroundings()
				}
				_ = e.writeMetrics(&written) // a full disk keeps the last snapshot, and must not stop the node
			case <-quit:
				err := e.writeMetrics(&written)
				if errors.Is(err, fs.ErrNotExist) { // the folder has gone with its disk
					err = nil
				}
				done <- err
				return
			}
		}
	}()
	return func() error {
		close(quit)
		return <-done
	}
}

// writeMetrics replaces the snapshot, unless it is the one that was last written.
func (e Env) writeMetrics(written *[]byte) error {
	text, err := json.Marshal(e.Metrics.Snapshot())
	if err != nil || bytes.Equal(text, *written) {
		return err
	}
	path := filepath.Join(e.Dir, fmt.Sprintf("metrics-%d.json", e.Boot))
	if err := os.WriteFile(path+".new", text, 0o640); err != nil {
		return err
	}
	if err := os.Rename(path+".new", path); err != nil {
		return err
	}
	*written = text
	return nil
}

// ReadMetrics merges the last snapshots of every process that has run in a node's
// folder. A killed process loses at most its last half second, or 2 s on a large site. The files are not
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
