package export

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// checksumsName is a hidden file with one line for each table that was written to the folder, which gives its checksum
// and its name. It is needed because a ROOT file has no checksum of its own. Lines are only appended, and before the
// table gets its name, so at worst a crash causes a good table to be written again. The tables of earlier releases have
// no line.
const checksumsName = ".checksums"

func checksum(file *os.File) (string, error) {
	hash := xxh3.New()
	_, err := io.CopyBuffer(hash, io.NewSectionReader(file, 0, math.MaxInt64), make([]byte, 1<<20))
	return fmt.Sprintf("%016x", hash.Sum64()), err
}

// noteChecksum records the checksum of a table that is about to get the given path.
func noteChecksum(table *os.File, path string) error {
	sum, err := checksum(table)
	if err != nil {
		return err
	}
	list, err := os.OpenFile(filepath.Join(filepath.Dir(path), checksumsName), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o666)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(list, sum, filepath.Base(path))
	return errors.Join(err, list.Close())
}

// checksums holds the recorded checksums, by file name.
type checksums map[string][]string

func readChecksums(dir string) (checksums, error) {
	text, err := os.ReadFile(filepath.Join(dir, checksumsName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	all := checksums{}
	for line := range strings.Lines(string(text)) {
		sum, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		all[name] = append(all[name], sum)
	}
	return all, nil
}

// admit reports whether a file matches a checksum that was recorded for it. A file with no recorded checksum is
// admitted.
func (all checksums) admit(file *os.File) bool {
	recorded := all[filepath.Base(file.Name())]
	if len(recorded) == 0 {
		return true
	}
	sum, err := checksum(file)
	return err == nil && slices.Contains(recorded, sum)
}
