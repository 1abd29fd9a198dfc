// Package recording reads the raw files that `kestrel export --format raw` writes.
//
// Its main use is to give an algorithm examples of your own detector's events, with which Kestrel checks that every
// node runs the same code and model:
//
//	//go:embed examples/*.raw
//	var examples embed.FS
//
//	trigger.Register(trigger.Spec{Name: "hits", Examples: recording.Examples(examples), …})
package recording

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/export/raw"
)

// Events returns the events of every file in files whose name ends in .raw, in order of path and then of ID. Each event
// is as algorithms saw it, so a board that was masked is absent. Events fails if there are no events.
func Events(files fs.FS) (events []event.Event, err error) {
	err = fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path.Ext(name) != ".raw" {
			return err
		}
		if events, err = appendFile(events, files, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, fmt.Errorf("read a recording: %w", err)
	case len(events) == 0:
		return nil, errors.New("the recording has no .raw file with events; `kestrel export --format raw` writes them")
	}
	return events, nil
}

// Examples returns a function to use as an algorithm's trigger.Spec.Examples. The files are read only when the
// algorithm is checked. The function panics if [Events] fails, and a menu that uses the algorithm is then refused.
func Examples(files fs.FS) func() []event.Event {
	return func() []event.Event {
		events, err := Events(files)
		if err != nil {
			panic(err)
		}
		return events
	}
}

func appendFile(events []event.Event, files fs.FS, name string) (_ []event.Event, err error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	r, err := raw.NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, err
	}
	err = r.Events(func(stored parcel.Stored) error {
		e, _ := event.Parse(bytes.Clone(r.Sheet.AsBuilt(stored).Data), uint32(r.Sheet.Fill), stored.ID, r.Header.Boards)
		r.Sheet.Mask(e.Offsets)
		events = append(events, e)
		return nil
	})
	return events, err
}
