// Package histogramfile writes histograms as ROOT files, and as the JSON that Python's hist and boost-histogram read.
package histogramfile

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/google/renameio/v2"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// Write replaces a file, all at once, by one with a run's histograms. The end of its name chooses the format.
func Write(path string, run ids.Run, histograms []model.Histogram) (err error) {
	write := map[string]func(*renameio.PendingFile, ids.Run, []model.Histogram) error{".root": writeROOT, ".json": writeJSON}[filepath.Ext(path)]
	if write == nil {
		return fmt.Errorf("the name %s must end with .root or .json", path)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	if err := write(file, run, histograms); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

func title(run ids.Run, h *model.Histogram) string {
	kind := "an estimate"
	if h.Exact {
		kind = "exact"
	}
	events := fmt.Sprint(h.Events)
	if h.Eligible > h.Events {
		events = fmt.Sprint(h.Events, " of ", h.Eligible)
	}
	return fmt.Sprintf("%s (run %d, %s from %s events)", h.Spec.Title(), run, kind, events)
}
