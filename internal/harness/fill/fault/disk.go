package fault

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/site"
)

// How much corrupt_disk damages.
const (
	corruptFiles = 10
	corruptBytes = 3
)

// observed reports whether a file in a node's folder is the fill's record of the
// node, or the file system's own, and none of the node's state. Faults leave such files alone.
func observed(name string) bool {
	return strings.HasSuffix(name, ".log") || strings.HasPrefix(name, "metrics") || name == "lost+found"
}

// wipe empties the disk of a node that is down.
func wipe(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if !observed(entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return err
}

// format gives a store's disk an identity if it has none, as an operator does after replacing it.
func format(dir string) error {
	if _, err := disks.Format(dir); !errors.Is(err, disks.ErrFormatted) {
		return err
	}
	return nil
}

// killDisk destroys a disk under its running store, which may be adding files until it notices.
func killDisk(dir string) (err error) {
	const tries = 20
	for range tries {
		if err = wipe(dir); err == nil {
			break
		}
	}
	return err
}

// replaceDisk puts a new disk in the place of one that was killed, as soon as its store has let go of the old one.
func replaceDisk(dir string) error {
	for giveUp := time.Now().Add(5 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if err := errors.Join(wipe(dir), format(dir)); err == nil || time.Now().After(giveUp) {
			return err
		}
	}
}

// dataSuffixes says which of a role's files hold its data.
var dataSuffixes = map[site.Role][]string{
	site.Store:   {".seg"},
	site.Readout: {".spill"},
	site.Control: {".wal", ".snap", string(filepath.Separator) + "db"},
}

// corrupt flips bytes in some of a running node's data files, taken from its
// folders in turn so that both parked and saved events are hit. It returns the
// number of files.
func corrupt(dir string, role site.Role, random *rand.Rand) (int, error) {
	folders, err := dataFiles(dir, dataSuffixes[role])
	hit := 0
	for turn := 0; hit < corruptFiles && len(folders) > 0 && err == nil; turn++ {
		at := turn % len(folders)
		pick := random.IntN(len(folders[at]))
		if err = flip(folders[at][pick], random); err == nil {
			hit++
		} else if errors.Is(err, fs.ErrNotExist) { // the node has deleted it since
			err = nil
		}
		if folders[at] = slices.Delete(folders[at], pick, pick+1); len(folders[at]) == 0 {
			folders = slices.Delete(folders, at, at+1)
		}
	}
	return hit, err
}

// dataFiles lists the files with one of the suffixes, folder by folder.
func dataFiles(dir string, suffixes []string) (folders [][]string, err error) {
	place := map[string]int{}
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil || entry.IsDir() || !hasSuffix(path, suffixes) {
			return err
		}
		folder := filepath.Dir(path)
		if _, seen := place[folder]; !seen {
			place[folder], folders = len(folders), append(folders, nil)
		}
		folders[place[folder]] = append(folders[place[folder]], path)
		return nil
	})
	return folders, err
}

func hasSuffix(path string, suffixes []string) bool {
	return slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(path, suffix) })
}

// flip inverts one byte in each of a few equal parts of a file. An empty file
// counts as absent.
func flip(path string, random *rand.Rand) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	part := info.Size() / corruptBytes
	if part == 0 {
		return fs.ErrNotExist
	}
	for i := range int64(corruptBytes) {
		at, b := i*part+random.Int64N(part), []byte{0}
		if _, err := file.ReadAt(b, at); err != nil {
			return err
		}
		if _, err := file.WriteAt([]byte{^b[0]}, at); err != nil {
			return err
		}
	}
	return nil
}
