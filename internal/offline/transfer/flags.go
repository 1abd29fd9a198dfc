package transfer

// A run's flags can change long after it was freed, when its manifest is what physicists read. The movers see to the site's
// own destinations. This file is for the folders into which an operator has freed the run.

import (
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// UntendedFolders returns the URLs of the folders that have a run's freed blocks, and that no mover keeps up to date.
func UntendedFolders(ctx context.Context, r *archive.Reader, run model.RunInfo, policy *model.TransferStatus) (urls []string, err error) {
	if run.FreedBlocks == 0 && !run.FreedUncounted {
		return nil, nil
	}
	err = r.EachBlock(ctx, archive.Query{Run: run.Number, Blocks: archive.AllBlocks}, func(b model.Block) error {
		if b.Freed != nil && !slices.Contains(urls, b.Freed.URL) {
			urls = append(urls, b.Freed.URL)
		}
		return nil
	})
	return slices.DeleteFunc(urls, func(folder string) bool {
		has := func(d model.DestinationStatus) bool { return site.PlaceOf(d.URL, ".") == site.PlaceOf(folder, "..") }
		return run.CopiedBlocks != nil && policy != nil && slices.ContainsFunc(policy.Destinations, has)
	}), err
}

// UpdateFlags gives the manifest in a run's folder the ledger's flags, and reports whether it lacked them. Unlike Run, it
// reads no other file, and mends nothing.
func UpdateFlags(ctx context.Context, r *archive.Reader, number ids.Run, url string, version siteversion.Version) (changed bool, err error) {
	folder := &verify.Folder{}
	if folder.At, err = destination.Open(url); err != nil {
		return false, err
	}
	read := func() (m manifest.Manifest, outdated bool, _ error) {
		run, err := r.Run(ctx, number)
		if err != nil {
			return m, false, err
		}
		if m, err = folder.ReadManifest(ctx); err != nil {
			return m, false, err
		}
		// A recovery can take the count of changes back, and the date tells the editions apart that then have one number.
		outdated, m.Run.Flags = m.Run.Flags.Edition() != run.Flags.Edition() || !m.Run.Flags.Amended.Equal(run.Flags.Amended), run.Flags
		if version >= siteversion.Fourth {
			m.Guard()
		}
		return m, outdated, folder.CheckOwn(m, run)
	}
	if _, outdated, err := read(); err != nil || !outdated { // a lock would make the folder, if its mount is missing
		return false, err
	}
	writer, err := folder.At.Lock(ctx)
	if err != nil {
		return false, err
	}
	defer writer.Unlock()
	m, _, err := read() // again, now that nobody else can write it
	if err == nil {
		err = writeManifest(ctx, folder, writer, m)
	}
	return err == nil, err
}
