package export

import (
	"context"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/proto/model"
)

// writeRaw writes one file for each share. The first share's file is written last, so that whoever waits for it also
// finds the others. Their names end in "+1" and so on, as no stream's name can.
func (e *exporter) writeRaw(ctx context.Context, b model.Block, f *File) error {
	c, err := e.Reader.Read(ctx, b, archive.Stream(e.Stream))
	if err != nil {
		return err
	}
	c.Shares = c.JoinedShares()
	for i := 1; i < len(c.Shares); i++ {
		f.More = append(f.More, fmt.Sprintf("%s+%d.raw", strings.TrimSuffix(f.Path, ".raw"), i))
	}
	for i, path := range slices.Backward(append([]string{f.Path}, f.More...)) {
		written, err := e.writeShare(ctx, c, &c.Shares[i], path)
		if err != nil {
			return err
		}
		f.Events += written
	}
	return nil
}

func (e *exporter) writeShare(ctx context.Context, c *archive.Contents, share *archive.Share, path string) (events uint64, err error) {
	want := share.Sheet.IDs()
	front := raw.Front{
		Header: e.header(share.Summary(c.Block)),
		Menu:   share.Menu.Text,
		Sheet:  share.Sheet,
	}
	front.Header.Run, front.Header.Block = c.Block.Fill.FirstRun(), c.Block.FillBlock // as in its sheet and fragments
	front.Header.BadBoards = e.badBoards(c.Block)
	if share == &c.Shares[0] {
		front.Header.Destroyed = c.Block.Lacking().Len()
	}
	if c.Block.Run != c.Block.Fill.FirstRun() {
		front.Header.InRun = &raw.InRun{Run: c.Block.Run, Block: c.Block.Block, OffsetNs: e.offsetNs}
	}
	return want.Len(), e.writer.Put(ctx, filepath.Base(path), func(w io.Writer) error { return raw.Write(w, front, e.inOrder(ctx, c, want)) })
}

// sortedAtOnce is how many events inOrder holds in memory.
const sortedAtOnce = 128

// inOrder gives events in the order of their IDs. Only a closed block's archive has them so, since builders' slices interleave.
func (e *exporter) inOrder(ctx context.Context, c *archive.Contents, want ids.Set) parcel.Events {
	if c.Block.State != model.Open {
		return e.Reader.Scan(ctx, c, want)
	}
	return func(give func(parcel.Stored) error) error {
		for left := want.Clone(); len(left) > 0; {
			var next ids.Set
			for n := 0; n < sortedAtOnce && len(left) > 0; n++ {
				next.Add(ids.One(left[0].First))
				left.Remove(ids.One(left[0].First))
			}
			events := map[uint64][]byte{}
			err := e.Reader.Scan(ctx, c, next)(func(stored parcel.Stored) error {
				events[stored.ID] = slices.Clone(stored.Data)
				return nil
			})
			if err != nil {
				return err
			}
			for _, id := range slices.Sorted(maps.Keys(events)) {
				if err := give(parcel.Stored{ID: id, Data: events[id]}); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

func (e *exporter) header(s archive.Summary) raw.Header {
	return raw.Header{Summary: s, Stream: e.Stream, Boards: e.boards, Parts: e.parts}
}
