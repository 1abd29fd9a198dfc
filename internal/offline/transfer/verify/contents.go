package verify

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
)

// Contents is what an archive itself says that it holds. The zero value holds nothing.
type Contents struct {
	manifest.Entry // without SHA256
	OfRun          bool
	Menus          []string
	decided        map[parcel.Reason]ids.Set // dead time is no decision
	events         map[uint64][sha256.Size]byte
}

// Covers reports whether c has every decision and every event that o has.
func (c Contents) Covers(o Contents) bool {
	for reason, set := range o.decided {
		if len(set.Minus(c.decided[reason])) > 0 {
			return false
		}
	}
	for id, sum := range o.events {
		if c.events[id] != sum {
			return false
		}
	}
	return true
}

// HasDecisions reports whether any ID has a verdict other than dead time.
func (c Contents) HasDecisions() bool { return len(c.decided) > 0 }

// Digest sums up which IDs have which decision. It is stored, so its input must never change.
func (c Contents) Digest() string {
	hash := sha256.New()
	for _, reason := range slices.Sorted(maps.Keys(c.decided)) {
		for _, r := range c.decided[reason] {
			_, _ = fmt.Fprintln(hash, uint64(reason), r.First, r.End) // a hash takes everything
		}
	}
	return fmt.Sprintf("%.16x", hash.Sum(nil))
}

// FindOrigin asks which numbers the archive of the run's first block carries. A late run's do not follow from its offset.
// Call it before the folder is shared, if Contents.Block and OfRun are needed.
func (f *Folder) FindOrigin(ctx context.Context, run model.RunInfo) error {
	f.origin = model.Block{Fill: run.Fill, FillBlock: uint64(run.OffsetNs / int64(run.Block))}
	return f.Reader.EachBlock(ctx, archive.Query{Run: run.Number, Blocks: ids.One(0)}, func(b model.Block) error {
		f.origin = b
		return nil
	})
}

// Verdicts reads all of an archive that needs no event.
func (f *Folder) Verdicts(r *segment.Reader) (Contents, error) {
	c := Contents{Entry: manifest.Entry{File: destination.FileName(r.ID), Bytes: r.ID.Bytes, State: model.Complete}, decided: map[parcel.Reason]ids.Set{}}
	cursors, err := r.Cursors(segment.Everything)
	if err != nil {
		return c, err
	}
	var all ids.Set
	err = parcel.EachShare(cursors, segment.Everything, func(share *parcel.Sheet) error {
		c.Block = share.Block - f.origin.FillBlock
		c.OfRun = share.Fill == f.origin.Fill && share.Block >= f.origin.FillBlock && c.Block < manifest.MaxBlocks
		counts := share.Counts()
		c.Saved, c.Summaries = c.Saved+counts.Saved, c.Summaries+counts.Summaries
		if !slices.Contains(c.Menus, share.Menu) {
			c.Menus = append(c.Menus, share.Menu)
		}
		for _, v := range share.Verdicts {
			if all.Add(v.Range); v.Reason == parcel.DeadTime {
				c.State = model.Damaged
				continue
			}
			set := c.decided[v.Reason]
			set.Add(v.Range)
			c.decided[v.Reason] = set
		}
		return nil
	})
	c.First, c.End = all.Span().First, all.Span().End
	return c, err
}

// Everything reads the verdicts and the events.
func (f *Folder) Everything(r *segment.Reader) (Contents, error) {
	c, err := f.Verdicts(r)
	if err != nil {
		return c, err
	}
	c.events = map[uint64][sha256.Size]byte{}
	return c, r.Scan(nil, func(_ ids.Fill, e parcel.Stored) error {
		c.events[e.ID] = sha256.Sum256(append(slices.Clip(e.Data), e.Summary...))
		return nil
	})
}

// SiteContents reads what the site has of a block.
func (f *Folder) SiteContents(ctx context.Context, b model.Block) (c Contents, err error) {
	if b.Archive == nil || manifest.ArchiveLost(b) || b.Counts.DeadTime == b.Range().Len() {
		return c, nil
	} else if b.Freed != nil { // the folder may have moved here
		if c, err = f.ReadFile(ctx, manifest.SiteFile(b), f.Everything); !Spoiled(err) {
			return c, err
		}
	}
	err = f.Reader.ReadSegment(ctx, archive.EventSource(b, *b.Archive), func(r *segment.Reader) error {
		c, err = f.Everything(r)
		return err
	})
	return c, err
}

// ReadFile calls read with a file of the folder. Its error is spoiled if the file is at fault.
func (f *Folder) ReadFile(ctx context.Context, name string, read func(*segment.Reader) (Contents, error)) (c Contents, err error) {
	id, _ := destination.SegmentOf(name)
	if err := f.CheckSize(ctx, name, id.Bytes); err != nil {
		return c, err
	}
	if c, err = read(destination.Segment(ctx, f.At, id)); err != nil && !errors.Is(err, destination.ErrUnanswered) {
		err = fmt.Errorf("%s %w: %w", name, errDiffers, err)
	}
	return c, err
}

// IntactEntry makes a file's entry from its contents, once every byte has been checked and read back.
func (f *Folder) IntactEntry(ctx context.Context, c Contents) (manifest.Entry, error) {
	hash := sha256.New()
	_, err := f.ReadFile(ctx, c.File, func(r *segment.Reader) (Contents, error) {
		_, err := r.WriteTo(hash)
		return c, err
	})
	if c.SHA256 = hex.EncodeToString(hash.Sum(nil)); err != nil {
		return manifest.Entry{}, err
	}
	return c.Entry, f.ReadBack(ctx, c.Entry)
}
