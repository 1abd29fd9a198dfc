package export

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/api"
)

// claimDir notes in the folder what its files are of, so that an export that resumes cannot take
// for its own those of another cluster, which also numbers its runs from 1, or with other columns.
func (e *exporter) claimDir(run api.Run) error {
	if err := os.MkdirAll(e.Dir, 0o755); err != nil {
		return err
	}
	prefix := fmt.Sprintf(".run%06d", run.Number)
	err := e.claim(prefix+".start", run.Start.UTC().Format(time.RFC3339Nano), "of another cluster")
	if err == nil && e.Format != Raw {
		err = e.claim(prefix+e.suffix()+".columns", strings.Join(e.Columns, ","), "with another choice of columns")
	}
	return err
}

func (e *exporter) claim(name, text, otherwise string) error {
	path := filepath.Join(e.Dir, name)
	noted, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return renameio.WriteFile(path, []byte(text+"\n"), 0o644, renameio.WithTempDir(e.Dir))
	}
	if err == nil && string(noted) != text+"\n" {
		return fmt.Errorf("%s holds run %d %s, according to %s: choose another folder", e.Dir, e.Run, otherwise, path)
	}
	return err
}

// suffix is what follows the blocks' numbers in a file's name.
func (e *exporter) suffix() string {
	if e.Stream == "" {
		return "." + string(e.Format)
	}
	return "-" + e.Stream + "." + string(e.Format)
}

func (e *exporter) path(blocks ids.Range) string {
	name := fmt.Sprintf("block%06d", blocks.First)
	if e.FileBytes > 0 {
		name = fmt.Sprintf("blocks%06d-%06d", blocks.First, blocks.End-1)
	}
	return filepath.Join(e.Dir, fmt.Sprintf("run%06d-%s%s", e.Run, name, e.suffix()))
}

// findFiles notes which file has each block that an earlier export wrote, joined or not.
func (e *exporter) findFiles(blocks uint64) error {
	entries, err := os.ReadDir(e.Dir)
	name := regexp.MustCompile(fmt.Sprintf(`^run%06d-(?:block(\d+)|blocks(\d+)-(\d+))%s$`, e.Run, regexp.QuoteMeta(e.suffix())))
	for _, entry := range entries {
		if parts := name.FindStringSubmatch(entry.Name()); parts != nil {
			first, _ := strconv.ParseUint(parts[1]+parts[2], 10, 63) // one too long for that is of no block
			last, _ := strconv.ParseUint(parts[1]+parts[3], 10, 63)
			for block := first; block <= last && block < blocks; block++ {
				e.found[block] = filepath.Join(e.Dir, entry.Name())
			}
		}
	}
	return err
}
