// Package disks gives each store's disk an identity, and tells a place whose disk is missing from a new place.
//
// A *place* is the folder in which a store keeps its data, usually the mount point of a disk. Formatting it writes a
// *label*, which has a random ID. A store writes nothing to a place that has no label. So an unmounted disk never passes
// for an empty one. docs/formats/disk-label.md describes the files.
package disks

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/util/durable"
)

// A label is the name of an empty file, which cannot be half written and needs no room on a full disk.
const (
	anyLabelPrefix = "disk-v"
	labelPrefix    = anyLabelPrefix + "1-"
)

var labelName = regexp.MustCompile(`^` + labelPrefix + `([0-9a-f]{16})(?:-store-([0-9]{1,9}))?$`)

// Unnumbered is the Store of a disk that no process has served yet.
const Unnumbered = -1

// Label is a disk's identity.
type Label struct {
	ID string
	// Store is the number under which the disk last ran. Control may correct it.
	Store int
}

func (l Label) path(place string) string {
	name := labelPrefix + l.ID
	if l.Store != Unnumbered {
		name += "-store-" + strconv.Itoa(l.Store)
	}
	return filepath.Join(place, name)
}

// These errors say why a place has no label.
var (
	ErrBlank = errors.New("it has no formatted disk")
	// ErrUnlabelled means that a version of Kestrel from before labels has kept a store there.
	ErrUnlabelled = errors.New("it has a store's data, but no label")
)

// ErrFormatted refuses to format a disk again.
var ErrFormatted = errors.New("it is formatted already")

// Read returns the label of the disk at a place.
func Read(place string) (label Label, _ error) {
	entries, err := os.ReadDir(place)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return label, err
	}
	for _, e := range entries {
		parts := labelName.FindStringSubmatch(e.Name())
		switch {
		case !strings.HasPrefix(e.Name(), anyLabelPrefix):
		case parts == nil:
			return Label{}, fmt.Errorf("%s has the label %s, which this version of Kestrel cannot read", place, e.Name())
		case label.ID != "":
			return Label{}, fmt.Errorf("%s has the labels of two disks, %s and %s, so one disk's files were copied over another's. Remove the label of the disk that was overwritten",
				place, filepath.Base(label.path(place)), e.Name())
		default:
			label = Label{ID: parts[1], Store: Unnumbered}
			if number, err := strconv.Atoi(parts[2]); err == nil {
				label.Store = number
			}
		}
	}
	switch {
	case label.ID != "":
		return label, nil
	case HasData(place):
		return label, fmt.Errorf("%s: %w", place, ErrUnlabelled)
	}
	return label, fmt.Errorf("%s: %w", place, ErrBlank)
}

func matches(place, pattern string) bool {
	found, _ := fs.Glob(os.DirFS(place), pattern) // the patterns are well formed
	return len(found) > 0
}

// HasData reports whether the store at a place belongs to a ledger, or has segments.
func HasData(place string) bool { return matches(place, "ledger-*") || HasSegments(place) }

// HasSegments reports whether the store at a place has any sealed segment.
func HasSegments(place string) bool { return matches(place, "*/*.seg") }

// Format gives a blank place a new identity. It deletes nothing, and refuses a place that has a label or a store's data.
func Format(place string) (Label, error) {
	if label, err := Read(place); err == nil {
		return label, fmt.Errorf("%s: %w", place, ErrFormatted)
	} else if !errors.Is(err, ErrBlank) {
		return label, err
	}
	if err := checkMounted(place); err != nil {
		return Label{}, err
	}
	if err := durable.MakeDir(place, 0o750); err != nil {
		return Label{}, err
	}
	lock, err := Lock(place) // an operator and the store may format at the same moment
	if err != nil {
		return Label{}, err
	}
	defer func() { _ = lock.Close() }() // only locked
	if label, err := Read(place); err == nil {
		return label, fmt.Errorf("%s: %w", place, ErrFormatted)
	}
	return write(place, Unnumbered)
}

// Upgrade labels a disk of an earlier version, which ran as the store with that number.
func Upgrade(place string, store int) (Label, error) { return write(place, store) }

func newLabel(store int) Label {
	var id [8]byte
	_, _ = rand.Read(id[:]) // it never fails
	return Label{ID: fmt.Sprintf("%x", id), Store: store}
}

func write(place string, store int) (Label, error) {
	label := newLabel(store)
	file, err := os.OpenFile(label.path(place), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		return Label{}, err
	}
	return label, errors.Join(file.Sync(), file.Close(), durable.SyncDir(place))
}

// Renumber records on the disk at a place that it runs as another store.
func (l Label) Renumber(place string, store int) (Label, error) {
	return l.rename(place, Label{ID: l.ID, Store: store})
}

// Replace gives the disk at a place a new ID and number, because it shares its label with a clone. Its files stay.
func (l Label) Replace(place string, store int) (Label, error) {
	return l.rename(place, newLabel(store))
}

func (l Label) rename(place string, next Label) (Label, error) {
	if err := os.Rename(l.path(place), next.path(place)); err != nil {
		return l, err
	}
	return next, durable.SyncDir(place)
}

// ErrInUse refuses a second writer of a disk.
var ErrInUse = errors.New("it is in use by a running store")

// Lock keeps other processes from serving or formatting the disk at a place, until the result is closed.
func Lock(place string) (*os.File, error) {
	folder, err := os.Open(place)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(folder.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
		return folder, nil
	} else if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrInUse
	}
	return nil, errors.Join(fmt.Errorf("%s: %w", place, err), folder.Close())
}

// GoneFrom reports whether the disk has left a place: it was unmounted or emptied, or another was mounted over it.
// locked is what Lock returned. A disk that only returns errors has not gone, and may still have last copies to give.
func (l Label) GoneFrom(place string, locked *os.File) bool {
	if _, err := os.Lstat(l.path(place)); l.ID != "" && errors.Is(err, fs.ErrNotExist) {
		return true
	}
	then, thenErr := locked.Stat()
	now, nowErr := os.Stat(place)
	return errors.Is(nowErr, fs.ErrNotExist) || thenErr == nil && nowErr == nil && !os.SameFile(then, now)
}
