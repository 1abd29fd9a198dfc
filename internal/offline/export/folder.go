package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/proto/model"
)

// asideSuffix is added to the name of an outdated file, so that no pattern such as *.root finds it. If that name is
// taken, a number comes before it.
const asideSuffix = ".outdated"

// claim is a hidden file that says where a folder's files come from. It stops a resumed export from adopting files with
// other columns, or the files of another cluster, which also numbers its runs from 1.
type claim struct{ name, text, otherwise string }

func (e *exporter) claims(run model.Run) []claim {
	prefix := fmt.Sprintf(".run%06d", run.Number)
	claims := []claim{{raw.StartNote(run.Number), run.Start.UTC().Format(time.RFC3339Nano) + "\n", "of another cluster"}}
	if e.Format == Raw {
		return claims
	}
	columns := strings.Join(e.Columns, ",")
	if len(e.Payloads) > 0 {
		columns += fmt.Sprint(" and the payloads of ", e.Payloads)
	}
	return append(claims, claim{prefix + e.suffix() + ".columns", columns + "\n", "with another choice of columns"})
}

// checkClaims returns the claims that the folder lacks, and fails if the folder has a different one.
func (e *exporter) checkClaims(claims []claim) (lacking []claim, _ error) {
	for _, c := range claims {
		path := filepath.Join(e.Dir, c.name)
		switch noted, err := os.ReadFile(path); {
		case errors.Is(err, fs.ErrNotExist):
			lacking = append(lacking, c)
		case err != nil:
			return nil, err
		case string(noted) != c.text:
			return nil, fmt.Errorf("%s holds run %d %s, according to %s: choose another folder", e.Dir, e.Run, c.otherwise, path)
		}
	}
	return lacking, nil
}

func (e *exporter) writeClaims(ctx context.Context, claims []claim) (err error) {
	for _, c := range claims {
		err = errors.Join(err, e.writer.Put(ctx, c.name, destination.Bytes([]byte(c.text))))
	}
	return err
}

// suffix is what follows the blocks' numbers in a file's name.
func (e *exporter) suffix() string { return e.streamSuffix() + "." + string(e.Format) }

func (e *exporter) streamSuffix() string {
	if e.Stream == "" {
		return ""
	}
	return "-" + e.Stream
}

func (e *exporter) path(blocks ids.Range) string {
	name := fmt.Sprintf("block%06d", blocks.First)
	if e.FileBytes > 0 {
		name = fmt.Sprintf("blocks%06d-%06d", blocks.First, blocks.End-1)
	}
	return filepath.Join(e.Dir, fmt.Sprintf("run%06d-%s%s", e.Run, name, e.suffix()))
}

// exported is the file of some consecutive blocks.
type exported struct {
	blocks ids.Range
	paths  []string // after the first come those of a block's other settings
	joined bool
	narrow bool // it lacked columns when it was found
	aside  bool // it was found outdated, and its paths end in asideSuffix
	// had is the revisions of an outdated file's blocks, unless it is damaged.
	had []revision
}

// freeSuffix returns an ending with which none of the paths is taken.
func freeSuffix(paths []string) string {
	suffix := asideSuffix
	for n := 2; slices.ContainsFunc(paths, func(path string) bool { return exists(path + suffix) }); n++ {
		suffix = fmt.Sprint(".", n, asideSuffix)
	}
	return suffix
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// findFiles lists what earlier exports wrote of the run, in this stream and format.
func (e *exporter) findFiles(ctx context.Context, run model.RunInfo) (files []*exported, _ error) {
	entries, err := os.ReadDir(e.Dir)
	name := regexp.MustCompile(fmt.Sprintf(`^run%06d-(?:block(\d+)|blocks(\d+)-(\d+))%s([.+]\d+)?\.%s((?:\.\d+)?%s)?$`,
		e.Run, regexp.QuoteMeta(e.streamSuffix()), e.Format, regexp.QuoteMeta(asideSuffix)))
	byName := map[[3]string]*exported{}
	for _, entry := range entries {
		parts := name.FindStringSubmatch(entry.Name())
		// The third release ended a second setting's name in "-muons.1", which may also be that of a stream "muons.1".
		if parts == nil || strings.HasPrefix(parts[4], ".") && e.Stream != "" && e.Reader.CheckStream(ctx, run, e.Stream+parts[4]) == nil {
			continue
		}
		key := [3]string{parts[1], parts[2] + "-" + parts[3], parts[5]}
		if byName[key] == nil {
			first, _ := strconv.ParseUint(parts[1]+parts[2], 10, 63) // A number too long to parse matches no block.
			last, _ := strconv.ParseUint(parts[1]+parts[3], 10, 63)
			byName[key] = &exported{blocks: ids.Range{First: first, End: max(first, last+1)}, joined: parts[1] == "", aside: parts[5] != ""}
			files = append(files, byName[key])
		}
		if f, path := byName[key], filepath.Join(e.Dir, entry.Name()); parts[4] == "" {
			f.paths = append([]string{path}, f.paths...)
		} else {
			f.paths = append(f.paths, path)
		}
	}
	return files, err
}
