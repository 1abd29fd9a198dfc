package freeing

// A file becomes an only copy only on evidence that it will last. In a bucket, that can take writing it again.
// See destination.Witness.

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/release"
)

// pipeBytes is the size of the buffer between a block's reader and its writer.
const pipeBytes = 1 << 20

// renewal writes one file again, and reads it back.
type renewal func(context.Context, destination.Rewrite) error

// makeLasting fails unless the storage will keep the files that checkHolds has just read for some blocks.
func (f *Freer) makeLasting(ctx context.Context, home *place, blocks []model.Block) error {
	shared := map[string]renewal{destination.ManifestName: home.renewManifest}
	for name, hash := range home.tars {
		shared[name] = home.releaseRenewal(hash)
	}
	names, renewals := slices.Sorted(maps.Keys(shared)), map[string]renewal{}
	for i, b := range blocks {
		if names = append(names, home.batch[i].File); !home.HasOnlyCopy(b) {
			renewals[home.batch[i].File] = home.archiveRenewal(b, home.batch[i])
		}
	}
	if len(renewals) == 0 { // nothing becomes an only copy
		shared = nil
	}
	var changes int
	err := verify.Retry(ctx, func() error {
		return f.witness.Vouch(ctx, home.At, names, func(unwatched []string, rewrite destination.Rewrite) error {
			changes = f.witness.Changes()
			for name, renew := range shared {
				if then, vouched := f.vouched[name]; !vouched || then != changes {
					renewals[name] = renew
				}
			}
			return home.renewAll(ctx, unwatched, renewals, rewrite)
		})
	})
	if err != nil {
		return err
	}
	for name := range shared {
		f.vouched[name] = changes
	}
	return nil
}

// renewAll renews those of the named files that have a renewal.
func (p *place) renewAll(ctx context.Context, names []string, renewals map[string]renewal, rewrite destination.Rewrite) error {
	names = slices.DeleteFunc(names, func(name string) bool { return renewals[name] == nil })
	if len(names) > 0 {
		p.Notice("writing %d files in %s again, since a lifecycle rule of the past could still delete them", len(names), p.URL())
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(p.Workers)
	for _, name := range names {
		group.Go(func() error {
			defer p.Checked()
			if err := renewals[name](ctx, rewrite); err != nil {
				return fmt.Errorf("%s must be written again before it can be an only copy: %w", name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (p *place) renewManifest(ctx context.Context, rewrite destination.Rewrite) error {
	// It is read only once rewrite has noted its version, so that an older text never replaces a newer one.
	read := sync.OnceValues(func() ([]byte, error) { return manifest.ReadText(ctx, p.At) })
	err := rewrite(ctx, destination.ManifestName, func(w io.Writer) error {
		text, err := read()
		if err == nil {
			_, err = w.Write(text)
		}
		return err
	})
	if err == nil {
		_, err = manifest.Read(ctx, p.At)
	}
	return err
}

func (p *place) archiveRenewal(b model.Block, e manifest.Entry) renewal {
	checked := func(produce func(io.Writer) error) func(io.Writer) error {
		return func(w io.Writer) error {
			hash := sha256.New()
			out := bufio.NewWriterSize(io.MultiWriter(hash, w), pipeBytes)
			if err := errors.Join(produce(out), out.Flush()); err != nil {
				return err
			} else if hex.EncodeToString(hash.Sum(nil)) != e.SHA256 {
				return errors.New("its source does not have the checksum in the manifest")
			}
			return nil
		}
	}
	return func(ctx context.Context, rewrite destination.Rewrite) error {
		fromSite := func(w io.Writer) error {
			return p.Reader.ReadSegment(ctx, archive.EventSource(b, *b.Archive), func(r *segment.Reader) error {
				_, err := r.WriteTo(w)
				return err
			})
		}
		fromItself := func(w io.Writer) error { return p.At.ReadBack(ctx, e.File, w) }
		if err := rewriteFromEither(ctx, rewrite, e.File, checked(fromSite), checked(fromItself)); err != nil {
			return err
		}
		return p.ReadBack(ctx, e)
	}
}

func (p *place) releaseRenewal(hash release.Hash) renewal {
	return func(ctx context.Context, rewrite destination.Rewrite) error {
		fromSite := func(w io.Writer) error { return p.Reader.Releases.WriteTar(ctx, hash, w) }
		fromItself := func(w io.Writer) error {
			return releasestore.CheckTar(ctx, func(ctx context.Context, name string, checker io.Writer) error {
				return p.At.ReadBack(ctx, name, io.MultiWriter(checker, w))
			}, hash)
		}
		if err := rewriteFromEither(ctx, rewrite, releasestore.TarName(hash), fromSite, fromItself); err != nil {
			return err
		}
		return releasestore.CheckTar(ctx, p.At.ReadBack, hash)
	}
}

// rewriteFromEither prefers the site's copy of a file, since the bucket's may be on tape, or cost money to read.
func rewriteFromEither(ctx context.Context, rewrite destination.Rewrite, name string, fromSite, fromItself func(io.Writer) error) error {
	err := rewrite(ctx, name, fromSite)
	if err != nil && rewrite(ctx, name, fromItself) == nil {
		return nil
	}
	return err
}
