package export

import (
	"context"
	"errors"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/storeclient"
)

func TestAFollowerTriesAReleaseAgainAfterAnOutage(t *testing.T) {
	reader, notices := archivetest.Example(t).Serve(t).Reader, 0
	e := newExporter(Config{
		Reader: reader, Run: archivetest.Number, Blocks: archive.AllBlocks, Dir: t.TempDir(), Format: Raw, Follow: true, Notice: func(string) { notices++ },
	})
	defer e.close()
	if err := e.prepare(t.Context()); err != nil {
		t.Fatal(err)
	}
	lost := errors.New("lost")
	for _, c := range []struct {
		failure, want error
		notices       int
	}{{storeclient.ErrUnanswered, storeclient.ErrUnanswered, 0}, {lost, nil, 1}, {lost, nil, 1}} {
		reader.Releases.Origin = func(context.Context, release.Hash, *releasestore.Draft) error { return c.failure }
		if err := e.writeRelease(t.Context(), release.Hash(strings.Repeat("a", 64)), "v"); !errors.Is(err, c.want) || notices != c.notices {
			t.Errorf("%v gives %v, and %d notices in all", c.failure, err, notices)
		}
	}
}
