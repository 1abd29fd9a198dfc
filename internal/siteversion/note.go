package siteversion

// A node notes the site's version in its folder before it writes anything in that version's formats. An older program
// finds the note when it starts, even while control is down, and so never takes a newer file for a damaged one.
//
// The note is the name of an empty file, which cannot be half written and needs no room on a full disk:
//
//	site-version-2-of-LEDGER

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"valmont.example/kestrel/internal/util/durable"
)

const noteFormat = "site-version-%d-of-%s"

// FileName is the name of the file that notes this notice.
func (n Notice) FileName() string {
	return fmt.Sprintf(noteFormat, n.Version, url.PathEscape(n.Ledger))
}

// ReadNote returns the highest version that is noted in a folder, or the zero Notice if there is none.
func ReadNote(folder string) (found Notice, _ error) {
	entries, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return found, err
	}
	for _, entry := range entries {
		var n Notice
		if _, err := fmt.Sscanf(entry.Name(), noteFormat, &n.Version, &n.Ledger); err != nil {
			continue
		}
		if n.Ledger, err = url.PathUnescape(n.Ledger); err == nil && n.Version > found.Version {
			found = n
		}
	}
	return found, nil
}

// WriteNote durably notes a version in a folder. It leaves the note of a higher version alone, since the folder may
// still have files of that version.
func WriteNote(folder string, n Notice) error {
	was, err := ReadNote(folder)
	path := filepath.Join(folder, n.FileName())
	switch {
	case err != nil || was.Version > n.Version:
		return err
	case was.Version == 0:
		err = os.WriteFile(path, nil, 0o640)
	default:
		err = os.Rename(filepath.Join(folder, was.FileName()), path)
	}
	if err != nil {
		return err
	}
	return durable.SyncDir(folder)
}
