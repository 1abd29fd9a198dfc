package verify

// A look at a file can fail although nothing is lost: the mount may be away for a moment, or another writer may have
// replaced the file. So every LossError that a check returns is only a suspicion. It refuses the batch that met it, and
// Confirm alone says whether it is to be recorded.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
)

// ErrCleared marks a suspicion that a second look has not borne out.
var ErrCleared = errors.New("a file seemed to be lost, but is not")

// Confirm looks again at what a check has missed, and returns the loss that is to be recorded. If it returns none, its
// error says why. A caller that writes to the loss's folder passes its lock.
//
// Only evidence clears a suspicion, so one stands if the destination keeps failing, or hangs. Confirm outlasts a mover's
// turn, since the successor may not read that file before it frees the next blocks.
func Confirm(ctx context.Context, suspected *LossError, lock destination.Writer) (*LossError, error) {
	f := suspected.seenIn
	if f == nil || suspected.misread && suspected.OnlyCopy { // no look could clear that, and the storage may hang next
		return suspected, nil
	} else if f.Life != nil {
		ctx = f.Life
	}
	var loss *LossError
	err := Retry(ctx, func() (err error) {
		watchdog, ctx := destination.NewWatchdog(ctx, hangPatience)
		watchdog.Start()
		watched := &Folder{Config: f.Config, At: watchdog.Watching(f.At), WrittenSince: f.WrittenSince}
		loss, err = watched.lookWhilePresent(ctx, suspected, lock)
		return watchdog.Stop(err)
	})
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(err, destination.ErrStrange) && !suspected.misread: // a bare mount point explains a missing file, but not wrong bytes
		return nil, err
	case err != nil:
		return suspected, nil
	case loss == nil:
		return nil, fmt.Errorf("in %s, %w; try again", f.URL(), ErrCleared)
	}
	return loss, nil
}

// Confirmed takes the error of a check, and returns one that reports only the losses that Confirm lets stand.
func Confirmed(ctx context.Context, failure error) error {
	var outcomes []error
	unchanged := true
	for _, suspected := range Losses(failure) {
		loss, err := Confirm(ctx, suspected, nil)
		if unchanged = unchanged && loss == suspected; loss != nil {
			err = loss
		}
		outcomes = append(outcomes, err)
	}
	if unchanged {
		return failure
	}
	return errors.Join(outcomes...)
}

// lookWhilePresent is lookAgain, between two checks that the right storage answers.
func (f *Folder) lookWhilePresent(ctx context.Context, suspected *LossError, lock destination.Writer) (*LossError, error) {
	sole, err := f.checkPresent(ctx, lock)
	if err != nil {
		return nil, err
	}
	loss, err := f.lookAgain(ctx, suspected, sole)
	if err != nil {
		return nil, err
	}
	if still, err := f.checkPresent(ctx, lock); err != nil || still == sole {
		return loss, err
	}
	return nil, errors.New("the lock was lost during the look")
}

// checkPresent fails if other storage answers at the folder's URL. It reports whether the caller is still the only writer.
func (f *Folder) checkPresent(ctx context.Context, lock destination.Writer) (sole bool, _ error) {
	if lock != nil {
		if err := lock.Held(ctx); !errors.Is(err, destination.ErrBusy) {
			return err == nil, err
		}
	}
	return false, f.checkMarkOnce(ctx)
}

// lookAgain returns what is left of a suspicion, or nil.
func (f *Folder) lookAgain(ctx context.Context, s *LossError, sole bool) (*LossError, error) {
	failing := s.sought
	for ; len(failing) > 0 && !s.misread; failing = failing[1:] { // one is enough, and the others are read before they count again
		if spoiled, err := f.isSpoiled(ctx, failing[0]); err != nil {
			return nil, err
		} else if spoiled {
			break
		}
	}
	switch {
	case len(s.sought) > 0 && len(failing) == 0:
		return nil, nil
	case len(s.sought) > 0 && (sole || s.OnlyCopy || s.File != ""): // nobody can have had a reason to replace it
		return s.narrowed(failing), nil
	case len(s.sought) == 0 && s.misread:
		return s, nil
	case s.release != "":
		return f.lookAgainAtRelease(ctx, s)
	}
	m, err := manifest.Read(ctx, f.At) // after the files, since a writer unlists a settled file before it replaces it
	switch {
	case errors.Is(err, fs.ErrNotExist) || manifest.Damaged(err):
		return s, nil
	case err != nil || s.File == destination.ManifestName:
		return nil, err
	case len(s.sought) > 0:
		listed := map[string]string{}
		for _, e := range m.SettledFiles() {
			listed[e.File] = e.SHA256
		}
		kept := slices.DeleteFunc(slices.Clone(failing), func(e manifest.Entry) bool { return listed[e.File] != e.SHA256 })
		if len(kept) == 0 || kept[0].File == failing[0].File {
			return s.narrowed(kept), nil
		}
		return f.lookAgain(ctx, s.narrowed(kept), sole)
	}
	unlisted := s.Blocks.Clone()
	for _, e := range slices.Concat(m.Blocks, m.Withdrawn) {
		if e.File != "" {
			unlisted.Remove(ids.One(e.Block))
		}
	}
	if len(unlisted) == 0 {
		return nil, nil
	}
	return s, nil
}

// isSpoiled reads a file back. Of one that is on tape, or has no checksum, it checks the size.
func (f *Folder) isSpoiled(ctx context.Context, e manifest.Entry) (bool, error) {
	err := f.CheckSize(ctx, e.File, e.Bytes)
	if err == nil && e.SHA256 != "" {
		err = f.ReadBack(ctx, e)
	}
	if Spoiled(err) || Unreadable(err) {
		return true, nil
	} else if outOfBounds(err) {
		return false, nil
	}
	return false, err
}

func (f *Folder) lookAgainAtRelease(ctx context.Context, s *LossError) (*LossError, error) {
	err := new(Releases).ReadBack(ctx, f, s.release, true)
	if len(Losses(err)) > 0 {
		return s, nil
	}
	return nil, err
}

// narrowed returns the loss of only some of the files that were sought, or nil if there are none.
func (e *LossError) narrowed(files []manifest.Entry) *LossError {
	if len(files) == 0 {
		return nil
	} else if len(files) == len(e.sought) {
		return e
	}
	less := *e
	less.sought, less.Blocks = files, nil
	for _, file := range files {
		less.Blocks.Add(ids.One(file.Block))
	}
	return &less
}
