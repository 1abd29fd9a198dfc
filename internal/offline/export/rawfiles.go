package export

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/proto/api"
)

// writeRaw makes a file of each share. The first comes last, since it stands for all when an export resumes.
func (e *exporter) writeRaw(ctx context.Context, b api.Block, f *File) error {
	c, err := e.Reader.Read(ctx, b, b.Range())
	if err != nil {
		return err
	}
	for i := 1; i < len(c.Shares); i++ {
		f.More = append(f.More, fmt.Sprintf("%s.%d.raw", strings.TrimSuffix(f.Path, ".raw"), i))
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
	want := share.InStream(e.Stream)
	front := raw.Front{
		Header: e.header(archive.Summarize(c.Block, share.Menu, api.ShareOf(&share.Sheet))),
		Menu:   share.Menu.Text,
		Sheet:  share.Sheet.Restrict(want),
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(e.Dir), renameio.WithPermissions(0o644))
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	w := bufio.NewWriterSize(file, 1<<20)
	if err := raw.Write(w, front, e.Reader.Scan(ctx, c, want)); err != nil {
		return 0, err
	}
	if err := w.Flush(); err != nil {
		return 0, err
	}
	return want.Len(), file.CloseAtomicallyReplace()
}

func (e *exporter) header(s archive.Summary) raw.Header {
	return raw.Header{Summary: s, Stream: e.Stream, Boards: e.boards}
}
