package export

import (
	"context"
	"fmt"
	"io"
	"sync"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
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
			write, _ := e.releases.LoadOrStore(hash, sync.OnceFunc(func() {
				if releasestore.CheckTar(ctx, releasestore.InFolders(e.Dir), hash) == nil {
					return
				}
				err := e.writer.Put(ctx, releasestore.TarName(hash), func(w io.Writer) error { return e.Reader.Releases.WriteTar(ctx, hash, w) })
				if err != nil && e.Notice != nil {
					e.Notice(fmt.Sprintf("the files of menu %s cannot be replayed until an export adds %s: %v", m.Version, hash.Label(), err))
				}
			}))
			write.(func())()
		}
	}
	return nil
}
