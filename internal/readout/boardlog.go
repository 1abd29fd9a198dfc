package readout

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	// boardLogName is the file in a readout's folder that holds its board program's output.
	boardLogName = "boards.log"
	// The log is emptied once it has more than boardLogBytes. Its size is checked every boardLogCheck.
	boardLogBytes = 16 << 20
	boardLogCheck = time.Second
)

// boundLog keeps the board program's log from filling the disk, until ctx ends.
func (p *boardProgram) boundLog(ctx context.Context) {
	for failing := false; pace.Unhurried.Wait(ctx, boardLogCheck, nil); {
		err := trimLog(filepath.Join(p.Dir, boardLogName), boardLogBytes)
		if err != nil && !failing {
			p.Log.Warn("cannot shorten the board program's log", "error", err)
		}
		failing = err != nil
	}
}

// trimLog empties a log that has more than limit bytes, after copying that many from its end to a file with the suffix ".1".
//
// The board program outlives the readout's process, so it cannot write through a pipe, and renaming the file would not
// stop it from writing there. It appends, and so goes on at the start of the emptied file. Lines that it writes during
// the copy are lost.
func trimLog(path string, limit int64) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || info.Size() <= limit {
		return err
	}
	// The log is emptied even if the copy fails, since the disk may be full.
	return errors.Join(copyPart(path, path+".1", info.Size()-limit, limit), os.Truncate(path, 0))
}

func copyPart(from, to string, offset, bytes int64) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }() // only read
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o640)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, io.NewSectionReader(in, offset, bytes))
	return errors.Join(err, out.Close())
}
