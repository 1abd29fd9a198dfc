package transfer

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
)

// contents is what an archive itself says that it holds. The zero value holds nothing.
type contents struct {
	Entry   // without SHA256
	ofRun   bool
	menus   []string
	decided map[parcel.Reason]ids.Set // dead time is no decision
	events  map[uint64][sha256.Size]byte
}

// covers reports whether c has every decision and every event that o has.
func (c contents) covers(o contents) bool {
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

// findOrigin asks which numbers the archive of the run's first block carries. A late run's do not follow from its offset.
func (t *transfer) findOrigin(ctx context.Context) error {
	t.origin = model.Block{Fill: t.run.Fill, FillBlock: uint64(t.run.OffsetNs / int64(t.run.Block))}
	return t.Reader.EachBlock(ctx, archive.Query{Run: t.run.Number, Blocks: ids.One(0)}, func(b model.Block) error {
		t.origin = b
		return nil
	})
}

// readVerdicts reads all that needs no event.
func (t *transfer) readVerdicts(r *segment.Reader) (contents, error) {
	c := contents{Entry: Entry{File: destination.FileName(r.ID), Bytes: r.ID.Bytes, State: model.Complete}, decided: map[parcel.Reason]ids.Set{}}
	cursors, err := r.Cursors(segment.Everything)
	if err != nil {
		return c, err
	}
	var all ids.Set
	err = parcel.EachShare(cursors, segment.Everything, func(share *parcel.Sheet) error {
		c.Block = share.Block - t.origin.FillBlock
		c.ofRun = share.Fill == t.origin.Fill && share.Block >= t.origin.FillBlock && c.Block < maxBlocks
		c.Saved += share.Counts().Saved
		if !slices.Contains(c.menus, share.Menu) {
			c.menus = append(c.menus, share.Menu)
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

// readContents reads the verdicts and the events.
func (t *transfer) readContents(r *segment.Reader) (contents, error) {
	c, err := t.readVerdicts(r)
	if err != nil {
		return c, err
	}
	c.events = map[uint64][sha256.Size]byte{}
	return c, r.Scan(nil, func(_ ids.Fill, e parcel.Stored) error {
		c.events[e.ID] = sha256.Sum256(e.Data)
		return nil
	})
}

// siteContents reads what the site has of a block.
func (t *transfer) siteContents(ctx context.Context, b model.Block) (c contents, err error) {
	if b.Archive == nil || destroyed(b) || b.Counts.DeadTime == b.Range().Len() {
		return c, nil
	} else if b.Freed != nil { // the folder may have moved here
		if c, err = t.readFile(ctx, siteFile(b), t.readContents); !spoiled(err) {
			return c, err
		}
	}
	err = t.Reader.ReadSegment(ctx, archive.EventSource(b, *b.Archive), func(r *segment.Reader) error {
		c, err = t.readContents(r)
		return err
	})
	return c, err
}

// readFile calls read with a file of the folder. Its error is spoiled if the file is at fault.
func (t *transfer) readFile(ctx context.Context, name string, read func(*segment.Reader) (contents, error)) (c contents, err error) {
	id, _ := destination.SegmentOf(name)
	if err := checkSize(ctx, t.to, name, id.Bytes); err != nil {
		return c, err
	}
	if c, err = read(destination.Segment(ctx, t.to, id)); err != nil && !errors.Is(err, destination.ErrUnanswered) {
		err = fmt.Errorf("%s %w: %w", name, errDiffers, err)
	}
	return c, err
}

// intactEntry makes a file's entry from its contents, once every byte has been checked and read back.
func (t *transfer) intactEntry(ctx context.Context, c contents) (Entry, error) {
	hash := sha256.New()
	_, err := t.readFile(ctx, c.File, func(r *segment.Reader) (contents, error) {
		_, err := r.WriteTo(hash)
		return c, err
	})
	if c.SHA256 = hex.EncodeToString(hash.Sum(nil)); err != nil {
		return Entry{}, err
	}
	return c.Entry, t.verify(ctx, c.Entry)
}
