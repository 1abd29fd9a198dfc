package node

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"valmont.example/kestrel/internal/util/telemetry"
)

// metricsFile has the last snapshot of one process, or the sum of several.
type metricsFile struct {
	telemetry.Snapshot
	// Includes names the other files that it sums. They count for nothing, and are about to be removed.
	Includes []string `json:"includes,omitempty"`
}

// ReadMetrics merges the last snapshots of every process that has run in a node's
// folder. A killed process loses at most its last half second, or 2 s on a large site. The files are not
// synced, so one that a power cut emptied is passed over.
func ReadMetrics(dir string) (telemetry.Snapshot, error) {
	total, _, err := sumMetrics(dir)
	return total, err
}

// sumMetrics also lists the files, in order.
func sumMetrics(dir string) (total telemetry.Snapshot, names []string, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return total, nil, err
	}
	counted := map[string]telemetry.Snapshot{}
	for _, entry := range entries {
		if match, _ := filepath.Match("metrics-*.json", entry.Name()); !match {
			continue
		}
		text, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // a file that has just gone is included in a later one
			return total, nil, err
		}
		var one metricsFile
		if names = append(names, entry.Name()); json.Unmarshal(text, &one) == nil {
			maps.DeleteFunc(counted, func(name string, _ telemetry.Snapshot) bool { return slices.Contains(one.Includes, name) })
			counted[entry.Name()] = one.Snapshot
		}
	}
	for _, one := range counted {
		total.Merge(one)
	}
	return total, names, nil
}

// foldMetrics sums the snapshots of a folder's earlier processes into the last of their files, so that restarts leave no trail.
func foldMetrics(dir string) error {
	total, names, err := sumMetrics(dir)
	if err != nil || len(names) < 2 {
		return err
	}
	last, others := filepath.Join(dir, names[len(names)-1]), names[:len(names)-1]
	text, err := json.Marshal(metricsFile{total, others})
	if err == nil {
		err = swapIn(last, text)
	}
	if err != nil {
		return err
	}
	for _, name := range others {
		_, _ = os.Remove(filepath.Join(dir, name+".new")), os.Remove(filepath.Join(dir, name)) // the next start tries again
	}
	return nil
}
