package transfer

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
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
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
		folder, err := RunFolder(url, ids.Run(run))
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
	// ofFile and ofOnlyCopy name the command's own notes.
	ofFile, ofOnlyCopy string
	spent              []string // notes that have been reported, or whose only copies are back
	failure            error    // to leave one
}

// recordLoss makes a loss outlive this process. Call it before the file is written again.
func (t *transfer) recordLoss(ctx context.Context, loss *LossError) {
	if t.Supervisor != nil {
		t.Supervisor.Lost(ctx, loss)
	} else if t.writer != nil { // a Freer returns its losses
		t.leaveNote(ctx, loss)
	}
}

// noteLostFolder notes a loss if the run's folder lacks blocks that the movers have copied there. Once a command has
// copied them again, no mover could tell.
func (t *transfer) noteLostFolder(ctx context.Context) error {
	if t.Supervisor != nil || !t.isSitesDestination() {
		return nil
	}
	run, err := t.Reader.Run(ctx, t.run.Number) // before the manifest, which is then at least as new
	if err != nil || run.CopiedBlocks == nil || *run.CopiedBlocks == 0 {
		return err
	}
	m, damage, err := t.earlierManifest(ctx)
	if blocks := forgotten(m, run); err == nil && damage == nil && len(blocks) > 0 { // resume notes the damage
		if expires, _ := t.expiresFiles(ctx, nil); !expires { // with no rule for it, a missing manifest is an error
			t.recordLoss(ctx, t.loss("", blocks))
		}
	}
	return err
}

// leaveNote notes a command's first loss, and its first lost only copy.
func (t *transfer) leaveNote(ctx context.Context, loss *LossError) {
	k := &t.notes
	k.mu.Lock()
	defer k.mu.Unlock()
	name := &k.ofFile
	if loss.OnlyCopy {
		name = &k.ofOnlyCopy
	}
	if *name != "" {
		return
	}
	*name = nameOfNote(loss)
	if err := destination.LeaveNote(ctx, t.To, *name, loss.Error()); err != nil {
		k.failure = fmt.Errorf("a loss in %s could not be noted there, so nothing keeps others from freeing blocks into it: %w", loss.Folder, err)
	}
}

func (t *transfer) isSitesDestination() bool {
	return t.Policy != nil && slices.ContainsFunc(t.Policy.Destinations, func(d model.DestinationStatus) bool { return site.SamePlace(d.URL, t.To) })
}

// checkNotes fails if a note speaks against freeing into the destination.
func (t *transfer) checkNotes(ctx context.Context) error {
	if t.Turn.Number != 0 { // a mover has passed them on
		return nil
	}
	var notes []LossNote
	err := retry(ctx, func() (err error) {
		if notes, err = LossNotes(ctx, t.To); outOfBounds(err) {
			return nil
		}
		return err
	})
	k := &t.notes
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, note := range notes {
		var refusal error
		switch {
		case t.isSitesDestination():
			return fmt.Errorf("%v. A mover is about to report that; give `kestrel transfer trust` afterwards, once the storage is sound", note.Error())
		case note.OnlyCopy:
			if lost := t.checkIsBack(ctx, note.LossError); lost != nil {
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
func (t *transfer) checkIsBack(ctx context.Context, loss *LossError) error {
	folder, err := RunFolder(t.To, loss.Run)
	if err != nil {
		return err
	}
	freed, err := t.freedInto(ctx, folder, archive.Query{Run: loss.Run, Blocks: loss.Blocks.Span()})
	if archive.Away(err) { // any other error means that the run is another site's, or lost
		return err
	}
	gone, err := t.inspect(ctx, folder, freed, new(1), new(allowance(1)))
	if len(gone) > 0 {
		return loss
	}
	return err
}

// settleNotes ends a command. It notes the only copies that the command's error reports as lost, and removes the spent notes.
func (t *transfer) settleNotes(ctx context.Context, outcome error) error {
	if t.Supervisor != nil || ctx.Err() != nil {
		return nil
	}
	for _, loss := range Losses(outcome) {
		if t.writer != nil || t.isSitesDestination() && t.checkMark(ctx) == nil { // or it may be a bare mount point
			t.leaveNote(ctx, loss)
		}
	}
	k := &t.notes
	if !t.Free || t.isSitesDestination() {
		return k.failure
	}
	if k.ofFile != "" {
		k.spent = append(k.spent, k.ofFile)
	}
	return errors.Join(k.failure, destination.RemoveNotes(ctx, t.To, t.Turn, k.spent...))
}
