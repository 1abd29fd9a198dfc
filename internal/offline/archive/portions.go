package archive

import (
	"cmp"
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
)

// ordinaryRecordBytes is a generous size for the record of a summary of tables.
const ordinaryRecordBytes = 512

// Portions cuts a window of large records into consecutive portions. Each has at most so many bytes of them, unless it has
// only one record, and each has all the window's shares and their counts. A window stays whole unless its records exceed
// the ordinary size by two portions in all.
func (r *Reader) Portions(ctx context.Context, c *Contents, most int64) ([]*Contents, error) {
	var stored, chosen int64
	large := 2 * most
	for _, p := range c.parts {
		stored, large = stored+p.Segment.Bytes, large+ordinaryRecordBytes*int64(p.held.Len())
	}
	if stored <= large {
		return []*Contents{c}, nil
	}
	records, err := r.records(ctx, c)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		chosen += record.bytes
	}
	if chosen <= large {
		return []*Contents{c}, nil
	}
	var portions []*Contents
	rest, bytes := c.Block.Range(), int64(0)
	for _, record := range records {
		if bytes > 0 && bytes+record.bytes > most {
			portions = append(portions, c.within(ids.Range{First: rest.First, End: record.id}))
			rest.First, bytes = record.id, 0
		}
		bytes += record.bytes
	}
	return append(portions, c.within(rest)), nil
}

type record struct {
	id    uint64
	bytes int64
}

// records lists the sizes of the chosen events, in ID order.
func (r *Reader) records(ctx context.Context, c *Contents) (records []record, _ error) {
	for _, p := range c.parts {
		if len(p.held) == 0 {
			continue
		}
		before := len(records)
		err := r.ReadSegment(ctx, p.Source, func(s *segment.Reader) error {
			s.Index, records = p.index, slices.Grow(records[:before], int(p.held.Len()))
			return s.Lengths(p.held, func(fill ids.Fill, id uint64, length int) {
				if fill == c.Block.Fill {
					records = append(records, record{id, int64(length)})
				}
			})
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.id, b.id) })
	return records, nil
}

// within returns the contents with only the verdicts on some IDs.
func (c *Contents) within(events ids.Range) *Contents {
	less := &Contents{Block: c.Block, Shares: slices.Clone(c.Shares), parts: c.parts}
	for i := range less.Shares {
		less.Shares[i].Sheet = less.Shares[i].Sheet.Restrict(ids.Of(events))
	}
	return less
}
