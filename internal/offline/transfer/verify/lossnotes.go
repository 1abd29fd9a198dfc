package verify

// A mover has control record a loss before it mends it. The user of a command may have no right to tell control anything,
// so a command leaves a *note* beside the destination's mark instead. As with a mark, only the name counts.
//
// At one of the site's destinations, a mover passes each note on to control. Anywhere else a note stays until a command
// that was to free has failed for it. The note of an only copy stays for as long as that copy is lost.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"sync"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
)

// LossNote is a loss that a command has found.
type LossNote struct {
	*LossError
	Name string
}

var noteName = regexp.MustCompile(`^lost-(file|only-copy)-of-run-(\d{1,9})(?:-block-(\d{1,18}))?$`)

func nameOfNote(loss *LossError) string {
	name := fmt.Sprint("lost-file-of-run-", loss.Run)
	if loss.OnlyCopy {
		name = fmt.Sprint("lost-only-copy-of-run-", loss.Run)
	}
	if len(loss.Blocks) > 0 {
		name += fmt.Sprint("-block-", loss.Blocks[0].First)
	}
	return name
}

// LossNotes lists the notes at a destination.
func LossNotes(ctx context.Context, url string) (notes []LossNote, _ error) {
	names, err := destination.Marks(ctx, url)
	for _, name := range names {
		parts := noteName.FindStringSubmatch(name)
		if parts == nil {
			continue
		}
		run, _ := strconv.ParseUint(parts[2], 10, 32) // it has at most nine digits
		folder, err := manifest.RunFolder(url, ids.Run(run))
		if err != nil {
			return nil, err
		}
		loss := &LossError{To: url, Run: ids.Run(run), Folder: folder.URL(), File: "a file", OnlyCopy: parts[1] == "only-copy"}
		if block, err := strconv.ParseUint(parts[3], 10, 64); err == nil {
			loss.File, loss.Blocks = "", ids.Of(ids.One(block))
		}
		notes = append(notes, LossNote{loss, name})
	}
	return notes, err
}

// noteKeeper is what a command has done about notes. It is safe for concurrent use.
type noteKeeper struct {
	mu sync.Mutex
	// ofFile and ofOnlyCopy name the command's own notes, and elsewhere lists the other destinations at which it has left one.
	elsewhere          []string
	ofFile, ofOnlyCopy string
	spent              []string // notes that have been reported, or whose only copies are back
	failure            error    // to leave one
}

// LeaveNote notes a command's first loss and its first lost only copy, and its first loss at each other destination.
func (f *Folder) LeaveNote(ctx context.Context, loss *LossError) {
	k := &f.notes
	k.mu.Lock()
	defer k.mu.Unlock()
	name := &k.ofFile
	switch {
	case slices.Contains(k.elsewhere, loss.To):
		return
	case loss.To != f.To:
		name, k.elsewhere = new(string), append(k.elsewhere, loss.To)
	case loss.OnlyCopy:
		name = &k.ofOnlyCopy
	}
	if *name != "" {
		return
	}
	*name = nameOfNote(loss)
	if err := destination.LeaveNote(ctx, loss.To, f.markOf(loss.To), *name, loss.Error()); err != nil {
		k.failure = fmt.Errorf("a loss in %s could not be noted there, so nothing keeps others from freeing blocks into it: %w", loss.Folder, err)
	}
}

// CheckNotes fails if a note speaks against freeing into the destination.
func (f *Folder) CheckNotes(ctx context.Context) error {
	var notes []LossNote
	err := Retry(ctx, func() (err error) {
		if notes, err = LossNotes(ctx, f.To); outOfBounds(err) {
			return nil
		}
		return err
	})
	k := &f.notes
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, note := range notes {
		var refusal error
		switch {
		case f.IsSites():
			return fmt.Errorf("%v. A mover is about to report that; give `kestrel transfer trust` afterwards, once the storage is sound", note.Error())
		case note.OnlyCopy:
			if lost := f.checkIsBack(ctx, note.LossError); lost != nil {
				return errors.Join(err, lost)
			}
		case note.Name != k.ofFile:
			refusal = fmt.Errorf("an earlier transfer found that %v; run this again once the storage is sound, or choose another destination", note.Error())
		}
		if err = cmp.Or(err, refusal); !slices.Contains(k.spent, note.Name) {
			k.spent = append(k.spent, note.Name)
		}
	}
	return err
}

// checkIsBack fails if a loss is still that of an only copy.
func (f *Folder) checkIsBack(ctx context.Context, loss *LossError) error {
	folder, err := f.beside(loss.Run)
	if err != nil {
		return err
	}
	freed, err := folder.onlyCopies(ctx, loss.Blocks.Span())
	if archive.Away(err) { // any other error means that the run is another site's, or lost
		return err
	}
	return folder.inspectOnlyCopies(ctx, freed, new(1), new(allowance(1)))
}

// NoteLosses notes the losses that a command's error reports. A command that has no lock on the folder may be looking
// at a bare mount point, and then leaves nothing there. NoteLosses fails if any of the command's notes could not be left.
func (f *Folder) NoteLosses(ctx context.Context, outcome error, lock destination.Writer) error {
	for _, loss := range Losses(outcome) {
		if lock == nil && (!f.IsSites() || f.CheckMark(ctx) != nil) {
			continue
		}
		held := lock
		if loss.Run != f.Run {
			held = nil
		}
		if loss, _ = Confirm(ctx, loss, held); loss != nil { // the command has failed already
			f.LeaveNote(ctx, loss)
		}
	}
	return f.notes.failure
}

// RemoveSpentNotes ends a command that was to free, and has now told its user of the notes. At one of the site's
// destinations, only a mover removes notes.
func (f *Folder) RemoveSpentNotes(ctx context.Context) error {
	k := &f.notes
	if f.IsSites() {
		return nil
	} else if k.ofFile != "" {
		k.spent = append(k.spent, k.ofFile)
	}
	return destination.RemoveNotes(ctx, f.To, "", f.Turn, k.spent...)
}
