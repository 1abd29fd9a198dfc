package node

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/pace"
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
// counted outlives it even when control is down. It also keeps the note of the site's version, which the heartbeats must
// not do, because a disk can hang.
func (e Env) startMetricsFile() (stop func() error) {
	running, quit := context.WithCancel(context.Background())
	done := make(chan error)
	go func() {
		_ = foldMetrics(e.Dir) // if that fails, the files stay as they are
		var written []byte
		var noted siteversion.Notice
		for ticks := 0; pace.Unhurried.Wait(running, MetricsPeriod(e.Node.Role, len(e.Site.Nodes)), nil); ticks++ {
			if ticks%surroundingsEvery == 0 {
				e.checkSurroundings()
			}
			e.keepOwnNote(&noted)
			_ = e.writeMetrics(&written) // a full disk keeps the last snapshot, and must not stop the node
		}
		e.keepOwnNote(&noted)
		err := e.writeMetrics(&written)
		if errors.Is(err, fs.ErrNotExist) { // the folder has gone with its disk
			err = nil
		}
		done <- err
	}()
	return func() error {
		quit()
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
	if err := swapIn(path, text); err != nil {
		return err
	}
	*written = text
	return nil
}

// swapIn replaces a file's text in one step. It writes over a second file, and exchanges the two names. Making a new
// file each time costs ext4 far more, when hundreds of nodes share a disk.
func swapIn(path string, text []byte) error {
	spare, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE, 0o640)
	if err != nil {
		return err
	}
	_, err = spare.Write(text)
	if err := errors.Join(err, spare.Truncate(int64(len(text))), spare.Close()); err != nil {
		return err
	}
	if unix.Renameat2(unix.AT_FDCWD, spare.Name(), unix.AT_FDCWD, path, unix.RENAME_EXCHANGE) == nil {
		return nil
	}
	return os.Rename(spare.Name(), path) // there is no first file yet, or the file system cannot exchange
}
