// Package verify checks a destination. It owns the answers to whether a folder is in a fit place, whether it has what
// it was given, and whether a file that has gone is a loss. It writes nothing there but the notes of losses.
package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// A step is tried this many times, with pauses that double, which takes 15 s in all.
const attempts, firstPause = 7, 250 * time.Millisecond

// hangPatience is how long a destination may be silent after a look at one of its files has failed. The suspicion then stands.
const hangPatience = 15 * time.Second

// Config names one run at one destination.
type Config struct {
	Reader *archive.Reader
	Run    ids.Run
	To     string // a URL; the run has a folder there
	// Tables means that the folder holds a table of each block, and not the block's archive.
	Tables  bool
	Workers int // files at a time
	// NodeDirs is where the nodes say that their machines keep their folders. A user's own site file does not tell.
	NodeDirs []string
	// Policy describes the site's own destinations, if it has any.
	Policy *model.TransferStatus
	// Notice is called with what the user should know.
	Notice func(format string, args ...any)
	// Witness is set if blocks may be freed into the destination. Sharing it with the Freer spares files a second write.
	Witness *destination.Witness

	// The other fields are for movers.

	// Turn is that of the mover. See destination.Turn.
	Turn destination.Turn
	// Life ends with the mover's process, and not with its turn.
	Life context.Context
	// FirstRun is the oldest run whose files the destination is still expected to have.
	FirstRun ids.Run
	// Roll, if set, carries the checks of the other runs on from where the mover's earlier batches have left them.
	Roll *Roll
	// Checked, if set, is called whenever the destination has answered a look at a file. Calls may overlap.
	Checked func()
}

// Folder is one run's folder at a destination. It is safe for concurrent use.
type Folder struct {
	Config
	At destination.Destination
	// WrittenSince, if set before the first check, applies to all the folder's files. See destination.File.
	WrittenSince time.Time

	stores []site.Node // set only if At is in this machine's file system
	origin model.Block // the run's first, for its Fill and FillBlock
	like   *Folder     // the folder beside which this one was reached, if any
	notes  noteKeeper
}

// Open finds a run's folder, and refuses one that is inside a node's. It touches nothing there.
func Open(ctx context.Context, c Config) (_ *Folder, err error) {
	if c.Checked == nil {
		c.Checked = func() {}
	}
	f := &Folder{Config: c}
	if f.At, err = manifest.RunFolder(c.To, c.Run); err != nil {
		return nil, err
	}
	if len(f.URL()) > userapi.MaxURLBytes {
		return nil, fmt.Errorf("a destination may have at most %d bytes", userapi.MaxURLBytes)
	}
	if path, local := f.At.(destination.Folder); local {
		if f.stores, err = c.Reader.Ledger.Stores(ctx); err == nil {
			err = checkOutside(string(path), nodeFolders(c.Reader.Site, f.stores, c.NodeDirs))
		}
	}
	return f, err
}

// URL is that of the run's folder.
func (f *Folder) URL() string { return f.At.URL() }

// beside returns another run's folder at the same destination.
func (f *Folder) beside(run ids.Run) (_ *Folder, err error) {
	other := &Folder{Config: f.Config, like: f}
	other.Run = run
	other.At, err = manifest.RunFolder(f.To, run)
	return other, err
}

// HasOnlyCopy reports whether a block's events were freed into this folder.
func (f *Folder) HasOnlyCopy(b model.Block) bool {
	return b.Freed != nil && !f.Tables && destination.Same(f.URL(), b.Freed.URL)
}

// inPolicy returns what the site knows of a destination, if it is one of the site's own.
func (f *Folder) inPolicy(url string) (known model.DestinationStatus, is bool) {
	if f.Policy == nil {
		return known, false
	}
	at := slices.IndexFunc(f.Policy.Destinations, func(d model.DestinationStatus) bool { return d.URL == url })
	if at < 0 {
		at = slices.IndexFunc(f.Policy.Destinations, func(d model.DestinationStatus) bool { return destination.Same(url, d.URL) })
	}
	if at < 0 {
		return known, false
	}
	return f.Policy.Destinations[at], true
}

// IsSites reports whether the destination is one of the site's own.
func (f *Folder) IsSites() bool {
	_, is := f.inPolicy(f.To)
	return is
}

// CheckMark fails if the URL is one of the site's own destinations, and leads here to other storage than the site knows.
func (f *Folder) CheckMark(ctx context.Context) error {
	return Retry(ctx, func() error { return f.checkMarkOnce(ctx) })
}

func (f *Folder) checkMarkOnce(ctx context.Context) error {
	mark := f.markOf(f.To)
	if mark == "" {
		return nil
	}
	_, err := destination.CheckMark(ctx, f.To, mark)
	return withAdvice(err)
}

// Lock makes the caller the folder's only writer. It makes no folder where one of the site's own destinations lacks its mark.
func (f *Folder) Lock(ctx context.Context) (destination.Writer, error) {
	w, err := destination.LockBeside(ctx, f.markOf(f.To), f.At, f.Turn)
	return w, withAdvice(err)
}

// markOf returns the mark by which the site knows a destination, or "" if it knows none.
func (f *Folder) markOf(url string) string {
	known, _ := f.inPolicy(url)
	return known.Mark
}

func withAdvice(err error) error {
	if errors.Is(err, destination.ErrStrange) {
		return fmt.Errorf("%w; if its mount is missing on this machine, mount it, and if you have replaced the storage, see `kestrel transfer trust`", err)
	}
	return err
}

// Final makes an error that Retry does not try to cure.
func Final(text string) error { return &finalError{text} }

type finalError struct{ text string }

func (e *finalError) Error() string { return e.text }

// Retry repeats a step until it succeeds, unless its error is one that will not pass.
func Retry(ctx context.Context, step func() error) error {
	final := []error{destination.ErrCold, destination.ErrBusy, destination.ErrUnfit, destination.ErrStrange, destination.ErrHung, releasestore.ErrLost}
	for attempt := 1; ; attempt++ {
		err := step()
		lasting := errors.As(err, new(*finalError)) || errors.As(err, new(*LossError)) ||
			slices.ContainsFunc(final, func(target error) bool { return errors.Is(err, target) })
		if err == nil || lasting || attempt == attempts || !pace.Sleep(ctx, firstPause<<(attempt-1)) {
			return err
		}
	}
}
