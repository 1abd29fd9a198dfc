package export

import (
	"context"
	"fmt"
	"io"
	"sync"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/release"
)

// writeReleases puts the releases and payloads of a block's menus beside its raw files, which can then be replayed without the site.
// A release that cannot be had costs only a notice, since most readers of raw files want just the events.
func (e *exporter) writeReleases(ctx context.Context, b model.Block) error {
	for _, share := range b.EveryShare() {
		if e.Format != Raw || share.Menu == "" {
			continue
		}
		m, err := e.Reader.Menu(ctx, share.Menu)
		if err != nil {
			return err
		}
		for _, hash := range m.Stored() {
			if err := e.writeRelease(ctx, hash, m.Version); err != nil {
				return err
			}
		}
	}
	return nil
}

// releaseFile is the state of one release's file in the folder.
type releaseFile struct {
	sync.Mutex
	settled bool // it is there, or has been given up
}

// writeRelease writes a release's file once. A try that is cut short, or that meets an outage which a following export
// outlasts, fails and settles nothing.
func (e *exporter) writeRelease(ctx context.Context, hash release.Hash, menu string) error {
	entry, _ := e.releases.LoadOrStore(hash, new(releaseFile))
	file := entry.(*releaseFile)
	file.Lock()
	defer file.Unlock()
	if !file.settled && releasestore.CheckTar(ctx, releasestore.InFolders(e.Dir), hash) != nil {
		err := e.writer.Put(ctx, releasestore.TarName(hash), func(w io.Writer) error { return e.Reader.Releases.WriteTar(ctx, hash, w) })
		if err != nil && (ctx.Err() != nil || e.Follow && archive.Away(err)) {
			return err
		} else if err != nil && e.Notice != nil {
			e.Notice(fmt.Sprintf("the files of menu %s cannot be replayed until an export adds %s: %v", menu, hash.Label(), err))
		}
	}
	file.settled = true
	return nil
}
