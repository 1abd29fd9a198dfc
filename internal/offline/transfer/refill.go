package transfer

// The stores no longer have a freed block, so one of the site's destinations that lacks its file gets it from another.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// sourcePatience is how long a source may be silent before the others are tried.
const sourcePatience = 5 * time.Second

// silentSources has the URLs of the sources that were silent when last asked. The whole process shares it, since each
// look at a hung mount costs a thread.
var silentSources sync.Map

var errAltered = errors.New("it is not the file that was freed")

// source is a folder that may have a freed block's file.
type source struct {
	destination.Destination
	in     string // the URL of the destination that has the folder, if that is in the policy, and else its own
	isHome bool   // the block was freed into it
}

// sourcesOf lists the folder into which a block was freed, and then those at the site's other destinations.
func (t *transfer) sourcesOf(b model.Block) (sources []source) {
	homeInPolicy := false
	for _, d := range t.Policy.Destinations {
		folder, err := manifest.RunFolder(d.URL, t.Run)
		switch {
		case err != nil || folder.URL() == t.folder.URL():
		case folder.URL() == b.Freed.URL:
			sources, homeInPolicy = slices.Insert(sources, 0, source{folder, d.URL, true}), true
		default:
			sources = append(sources, source{folder, d.URL, false})
		}
	}
	if homeInPolicy || b.Freed.URL == t.folder.URL() {
		return sources
	}
	if home, err := destination.Open(b.Freed.URL); err == nil {
		sources = slices.Insert(sources, 0, source{home, b.Freed.URL, true})
	}
	return sources
}

// refill writes a freed block's file from another folder, and reports whether one had it intact. It waits for a silent
// source only if no other has the file.
func (t *transfer) refill(ctx context.Context, b model.Block, e manifest.Entry) bool {
	if b.Freed == nil || !t.folder.IsSites() {
		return false
	}
	var silent []source
	for _, from := range t.sourcesOf(b) {
		if _, was := silentSources.Load(from.in); was {
			silent = append(silent, from)
		} else if err := t.refillFrom(ctx, from, e, true); errors.Is(err, destination.ErrHung) {
			silentSources.Store(from.in, nil)
			silent = append(silent, from)
		} else if err == nil {
			return true
		}
	}
	return t.refillFromSilent(ctx, silent, e)
}

// refillFromSilent tries the sources in the order in which they answer.
func (t *transfer) refillFromSilent(ctx context.Context, silent []source, e manifest.Entry) bool {
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	answered := make(chan source, len(silent))
	for _, from := range silent {
		go func() {
			if len(silent) > 1 {
				_ = from.ReadBack(asking, e.File, io.Discard) // refillFrom meets any fault again
			}
			answered <- from
		}()
	}
	for range silent {
		select {
		case from := <-answered:
			if t.refillFrom(ctx, from, e, false) == nil {
				silentSources.Delete(from.in)
				return true
			}
		case <-ctx.Done():
			return false
		}
	}
	return false
}

// refillFrom copies a file from one source, and reads it back. A source that has altered the file has a loss of its own.
func (t *transfer) refillFrom(ctx context.Context, from source, e manifest.Entry, impatient bool) error {
	ask := func(look func(context.Context, destination.Destination) error) error {
		watchdog, asking := destination.NewWatchdog(ctx, sourcePatience)
		if impatient {
			watchdog.Start()
		}
		return watchdog.Stop(look(asking, watchdog.Watching(from.Destination)))
	}
	var size int64
	err := ask(func(ctx context.Context, at destination.Destination) (err error) {
		size, err = at.Size(ctx, e.File)
		return err
	})
	if err != nil { // it may never have had the file
		return err
	}
	fault := errAltered // of the source's
	if err = fault; size == e.Bytes {
		fault = nil
		err = t.writer.Put(ctx, e.File, func(file io.Writer) error {
			hash := sha256.New()
			fault = ask(func(ctx context.Context, at destination.Destination) error {
				return at.ReadBack(ctx, e.File, io.MultiWriter(hash, file))
			})
			if fault == nil && hex.EncodeToString(hash.Sum(nil)) != e.SHA256 {
				fault = errAltered
			}
			return fault
		})
	}
	switch {
	case err == nil:
		err = t.folder.ReadBack(ctx, e)
	case errors.Is(fault, destination.ErrHung):
		err = fault
	case errors.Is(fault, errAltered) || verify.Unreadable(fault):
		t.noteSpoiledSource(ctx, from, e.Block)
	}
	if err != nil && ctx.Err() == nil {
		t.tell(func() { t.Notice("warning: %s cannot be restored from %s: %v", e.File, from.URL(), err) })
	}
	return err
}

// noteSpoiledSource has the loss recorded, if the source is one of the site's destinations. That needs no second look, since
// nobody has a reason to give a freed block's file other bytes.
func (t *transfer) noteSpoiledSource(ctx context.Context, from source, block uint64) {
	if !slices.ContainsFunc(t.Policy.Destinations, func(d model.DestinationStatus) bool { return d.URL == from.in }) {
		return
	}
	loss := &verify.LossError{To: from.in, Run: t.Run, Folder: from.URL(), Blocks: ids.Of(ids.One(block)), OnlyCopy: from.isHome}
	if t.Supervisor != nil {
		t.Supervisor.Lost(ctx, loss)
	} else {
		t.folder.LeaveNote(ctx, loss)
	}
}
