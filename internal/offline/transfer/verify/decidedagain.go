package verify

// A complete block never changes, unless a disaster has made the site forget it and decide its events again. What was
// confirmed before is then only at the destinations, so its files stay as they are, and stay listed.

import (
	"context"
	"fmt"

	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
)

// These say that a folder has results which the site lacks.
var (
	ErrApart        = Final("choose another destination for what the site has")
	ErrDecidedAgain = Final("that file stays")
)

// DecidedAgain is the error for a listed file whose block the site has decided otherwise since.
func (f *Folder) DecidedAgain(e manifest.Entry) error {
	return fmt.Errorf("the site has decided block %d otherwise since %s was written to %s, so %w; %w", e.Block, e.File, f.URL(), ErrDecidedAgain, ErrApart)
}

// BothComplete reports whether an entry has a file, and both it and the site's block are complete.
func BothComplete(e manifest.Entry, b model.Block) bool {
	return e.File != "" && e.State == model.Complete && b.State == model.Complete && b.Archive != nil
}

// CheckSupersedes fails if a listed archive is intact, and has a decision or an event that the site's complete block lacks.
func (f *Folder) CheckSupersedes(ctx context.Context, b model.Block, e manifest.Entry) error {
	if !BothComplete(e, b) || e.File == manifest.SiteFile(b) || manifest.ArchiveLost(b) {
		return nil
	}
	listed, err := f.ReadFile(ctx, e.File, f.Everything)
	if Spoiled(err) {
		return nil
	} else if err != nil {
		return err
	}
	if sites, err := f.SiteContents(ctx, b); err != nil || sites.Covers(listed) {
		return err
	}
	return f.DecidedAgain(e)
}
