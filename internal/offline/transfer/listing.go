package transfer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/pace"
)

// earlierManifest returns what an earlier transfer of the run wrote, which is empty if there was none or it is garbled.
func (t *transfer) earlierManifest(ctx context.Context) (m manifest.Manifest, damage, err error) {
	if m, err = t.awaitManifest(ctx); manifest.Damaged(err) {
		damage, err = err, t.checkMendable(ctx, err)
	}
	switch {
	case damage == nil && errors.Is(err, fs.ErrNotExist):
		return m, nil, nil
	case errors.Is(damage, manifest.ErrGarbled):
	case err == nil:
		err = t.folder.CheckOwn(m, t.run)
	}
	return m, damage, err
}

// awaitManifest reads the manifest. A command waits for one that is on tape, while a mover does other work meanwhile.
func (t *transfer) awaitManifest(ctx context.Context) (manifest.Manifest, error) {
	for pause := pollPeriod; ; pause = min(2*pause, time.Minute) {
		m, err := t.folder.ReadManifest(ctx)
		if !errors.Is(err, verify.ErrRecalled) || t.Supervisor != nil {
			return m, err
		}
		if pause == pollPeriod {
			t.Notice("%v; waiting, which can take hours", err)
		}
		if !pace.Sleep(ctx, pause) {
			return m, ctx.Err()
		}
	}
}

// manifest describes the folder as it is now. The caller holds t.mu.
func (t *transfer) manifest() manifest.Manifest {
	m := manifest.New(t.run, t.Tables)
	if t.guarded || t.SiteVersion == nil || t.SiteVersion() >= siteversion.Fourth {
		m.Guard()
		m.Recipe = t.Recipe
	}
	m.Menus = maps.Clone(t.menus)
	for _, block := range slices.Sorted(maps.Keys(t.cuts)) {
		if _, listed := t.entries[block]; !listed {
			m.Pending = append(m.Pending, t.cuts[block])
			if e, withdrawn := t.withdrawn[block]; withdrawn {
				m.Withdrawn = append(m.Withdrawn, e)
			}
		}
	}
	m.Replaced = t.replacedFiles()
	m.Complete = t.run.Drained && len(m.Pending) == 0 && uint64(len(t.cuts)) == t.run.Blocks
	for _, block := range slices.Sorted(maps.Keys(t.entries)) {
		e := t.entries[block]
		if t.Tables || !m.Complete && e.Record != nil && e.Record.Lacks() == model.LacksNothing && !e.Record.Outage {
			e.Record = nil
		}
		m.Blocks = append(m.Blocks, e)
	}
	return m
}

// writeManifest stores a manifest, and reads it back.
func writeManifest(ctx context.Context, folder *verify.Folder, writer destination.Writer, m manifest.Manifest) error {
	text, err := m.Encode()
	if err != nil {
		return err
	}
	sum := sha256.Sum256(text)
	written := manifest.Entry{File: destination.ManifestName, Bytes: int64(len(text)), SHA256: hex.EncodeToString(sum[:])}
	if writer.KeepsVersions() && folder.ReadBack(ctx, written) == nil {
		return nil
	}
	return verify.Retry(ctx, func() error {
		if err := writer.Put(ctx, destination.ManifestName, destination.Bytes(text)); err != nil {
			return err
		}
		return folder.ReadBack(ctx, written)
	})
}

// list writes the manifest if it is out of date, and returns the blocks that are new in it.
// It first looks for that many of the listed files, and fails if any has gone.
func (t *transfer) list(ctx context.Context, watch int) (news []outcome, err error) {
	var m manifest.Manifest
	var changed bool
	if t.tell(func() { changed = t.changed }); !changed && watch != everyFile {
		return nil, nil
	}
	gone, err := t.watch(ctx, watch)
	if err != nil {
		return nil, err
	}
	t.tell(func() { m, news, changed, t.news, t.changed = t.manifest(), t.news, t.changed, nil, false })
	if changed {
		if err = verify.Retry(ctx, func() error { return t.fetchMenus(ctx, &m, news) }); err == nil {
			if !t.Tables { // those are read without running any physics code
				t.placeReleases(ctx, &m)
			}
			if err = t.confirmTurn(ctx); err == nil {
				err = writeManifest(ctx, t.folder, t.writer, m)
			}
		}
		if err == nil {
			t.lastWritten = m.Run
			t.supervised(func(s Supervisor) { s.Listed(ctx, m) })
		}
	}
	if len(gone) > 0 {
		err = errors.Join(t.lossError(), err)
	}
	return stillListed(news, m), err
}

// stillListed keeps the last outcome of each block, if a manifest lists it so. A late result may have outdated it already.
func stillListed(news []outcome, m manifest.Manifest) (listed []outcome) {
	last := map[uint64]outcome{}
	for _, o := range news {
		last[o.Block] = o
	}
	for _, e := range m.Blocks {
		if o, isNew := last[e.Block]; isNew && o.File == e.File && o.Revision == e.Revision {
			listed = append(listed, o)
		}
	}
	return listed
}

// fetchMenus adds to a manifest the menus of the run's start and of its new blocks. It takes the ledger's texts, whatever an earlier manifest has.
func (t *transfer) fetchMenus(ctx context.Context, m *manifest.Manifest, news []outcome) error {
	versions := []string{m.Run.Menu}
	for _, o := range news {
		for _, share := range o.block.EveryShare() {
			versions = append(versions, share.Menu)
		}
	}
	for _, cut := range m.Pending {
		versions = append(versions, cut.Menu)
	}
	for _, version := range versions {
		if version == "" || t.fetched[version] {
			continue
		}
		stored, err := t.Reader.Ledger.Menu(ctx, version)
		if err != nil {
			return err
		}
		m.Menus.Add(version, stored.Text)
		t.fetched[version] = true
		t.tell(func() { t.menus.Add(version, stored.Text) })
	}
	return nil
}

// listed is a block's entry in the manifest, which is zero if it has none.
func (t *transfer) listed(block uint64) (e manifest.Entry) {
	t.tell(func() { e = t.entries[block] })
	return e
}

// lastListed is a block's entry, or the one that was withdrawn.
func (t *transfer) lastListed(block uint64) (e manifest.Entry) {
	t.tell(func() { e = cmp.Or(t.entries[block], t.withdrawn[block]) })
	return e
}

// withdraw unlists a block that is open again, or has another archive. A late result may be the cause, but so may a
// salvage, so the entry is remembered. No result can outdate a complete block, which stays listed.
func (t *transfer) withdraw(block uint64) {
	if e := t.listed(block); e.State != model.Complete {
		if e.Record = nil; e.File != "" {
			t.tell(func() { t.withdrawn[block] = e })
		}
		t.unlist(block)
	}
}

// unlist takes a block out of the manifest.
func (t *transfer) unlist(block uint64) {
	t.tell(func() {
		if _, listed := t.entries[block]; listed {
			delete(t.entries, block)
			t.changed = true
		}
	})
}
