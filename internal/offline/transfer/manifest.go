package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/release"
)

const (
	manifestFormat  = "kestrel-transfer"
	manifestVersion = 1
)

// Manifest lists what has been verified in a run's folder, with all that is needed to make sense of it.
type Manifest struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
	// Complete means that the run is finished, and Blocks has all of it.
	Complete bool             `json:"complete"`
	Run      model.RunInfo    `json:"run"`
	Menus    conditions.Texts `json:"menus"` // texts, by version
	Blocks   []Entry          `json:"blocks"`
	// Releases names the tar file of each release and payload that the menus use, by its hash.
	Releases map[release.Hash]string `json:"releases,omitempty"`
	// Pending is the run's other blocks, which the folder lacks.
	Pending []model.BlockCut `json:"pending,omitempty"`
	// Withdrawn is the earlier entries of some of those, which may yet prove to have more than the stores.
	Withdrawn []Entry `json:"withdrawn,omitempty"`
	// Replaced names the files that this site once wrote here, and no longer lists. Only such a file is ever removed.
	Replaced []string `json:"replaced,omitempty"`

	// unknownKey is set if the stored text has a key that this program does not know, and so would drop.
	unknownKey error
}

// Entry is one closed block. It has no file if it is empty, or its archive was destroyed.
type Entry struct {
	Block    uint64           `json:"block"`
	First    uint64           `json:"first"`
	End      uint64           `json:"end"`
	State    model.BlockState `json:"state"`
	Revision uint32           `json:"revision,omitempty"`
	Saved    uint64           `json:"saved"`
	File     string           `json:"file,omitempty"`
	Bytes    int64            `json:"bytes,omitempty"`
	SHA256   string           `json:"sha256,omitempty"`
	// Rows is the number of events in the file, if that is a table.
	Rows *uint64 `json:"rows,omitempty"`
	// Decisions is a digest of a complete block's decisions, if the file is a table.
	Decisions string `json:"decisions,omitempty"`
	// Record is the ledger's record of the block, without the locations of its data. It saves a reader from counting
	// the file's verdicts. An incomplete manifest is rewritten often, so it has only those of blocks that have lost
	// results or had an outage, which their files do not show.
	Record *model.Block `json:"record,omitempty"`
	// Adopted means that the file was found in the folder, and that nothing shows which site wrote it.
	Adopted bool `json:"adopted,omitempty"`
}

// entryOf describes a closed block, but not yet its file.
func entryOf(b model.Block) Entry {
	b.Archive, b.Sources, b.Kept, b.Freed = nil, nil, nil, nil
	b.Reopenable, b.AwaitsResults = false, false // they are true only of the site, and only for now
	return Entry{Block: b.Block, First: b.First, End: b.End, State: b.State, Revision: b.Revision, Saved: b.Counts.Saved, Record: &b}
}

// errGarbled marks a manifest that cannot be parsed.
var errGarbled = errors.New("is damaged")

// errAltered marks a manifest that can be parsed, and has changed since it was written.
var errAltered = errors.New("does not match its checksum")

// sealed is a manifest as it is stored. Earlier releases wrote no checksum.
type sealed struct {
	// Checksum is the SHA-256 of the text without white space, and with this value empty.
	Checksum string `json:"checksum"`
	Manifest
}

// checksumOf computes the checksum of a valid text, which has that value for it.
func checksumOf(text []byte, value string) string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, text) // it is valid
	sum := sha256.Sum256(bytes.Replace(compact.Bytes(), []byte(`"checksum":"`+value+`"`), []byte(`"checksum":""`), 1))
	return hex.EncodeToString(sum[:])
}

// readManifest returns the manifest in a run's folder. The error wraps fs.ErrNotExist if there is none.
// With errAltered, the manifest is returned as it is.
func readManifest(ctx context.Context, from destination.Destination) (Manifest, error) {
	var text bytes.Buffer
	if err := from.ReadBack(ctx, destination.ManifestName, &text); unreadable(err) {
		return Manifest{}, fmt.Errorf("%s in %s %w: %w", destination.ManifestName, from.URL(), errGarbled, err)
	} else if err != nil {
		return Manifest{}, err
	}
	var m sealed
	err := json.Unmarshal(text.Bytes(), &m)
	switch {
	case errors.As(err, new(*json.SyntaxError)):
		err = errGarbled
	case m.Format != manifestFormat && m.Format != tablesFormat:
		err = errors.New("is not a manifest of Kestrel's; choose another destination")
	case m.Version != manifestVersion:
		err = fmt.Errorf("has format version %d, and this program reads %d", m.Version, manifestVersion)
	case err != nil:
		err = errGarbled
	case m.Checksum != "" && m.Checksum != checksumOf(text.Bytes(), m.Checksum):
		return m.Manifest, fmt.Errorf("%s in %s %w", destination.ManifestName, from.URL(), errAltered)
	default:
		m.unknownKey = findUnknownKey(text.Bytes())
		return m.Manifest, nil
	}
	return Manifest{}, fmt.Errorf("%s in %s %w", destination.ManifestName, from.URL(), err)
}

// findUnknownKey looks at the keys of a manifest and of its entries. It passes over the records of the run and its
// blocks, which a transfer takes afresh from the ledger.
func findUnknownKey(text []byte) error {
	type entry struct {
		Entry
		Record json.RawMessage `json:"record"`
	}
	var m struct {
		sealed
		Run    json.RawMessage `json:"run"`
		Blocks []entry         `json:"blocks"`
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(&m)
}

// earlierManifest returns what an earlier transfer of the run wrote, which is empty if there was none or it is garbled.
func (t *transfer) earlierManifest(ctx context.Context) (m Manifest, damage, err error) {
	if m, err = t.awaitManifest(ctx); errors.Is(err, errAltered) || errors.Is(err, errGarbled) {
		damage, err = err, t.checkMendable(ctx, err)
	}
	switch {
	case damage == nil && errors.Is(err, fs.ErrNotExist):
		return m, nil, nil
	case errors.Is(damage, errGarbled):
	case err == nil:
		err = t.checkOwn(m)
	}
	return m, damage, err
}

// checkOwn fails unless this transfer may continue a manifest.
func (t *transfer) checkOwn(m Manifest) error {
	name := destination.ManifestName + " in " + t.to.URL()
	switch {
	case m.Run.Number != t.run.Number || !m.Run.Start.Equal(t.run.Start):
		return fmt.Errorf("%s is of another site's run %d; choose another destination", name, m.Run.Number)
	case m.Format != t.format():
		return fmt.Errorf("%s has the format %s, and one folder cannot hold both archives and tables; choose another destination", name, m.Format)
	case m.unknownKey != nil:
		return fmt.Errorf("%s was written by a later version of Kestrel (%w); use that version", name, m.unknownKey)
	}
	return nil
}

// manifest describes the folder as it is now. The caller holds t.mu.
func (t *transfer) manifest() Manifest {
	m := Manifest{Format: t.format(), Version: manifestVersion, Run: t.run, Menus: maps.Clone(t.menus), Blocks: []Entry{}}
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
func (t *transfer) writeManifest(ctx context.Context, m Manifest) error {
	text, err := json.MarshalIndent(sealed{Manifest: m}, "", " ")
	if err != nil {
		return err
	}
	text = bytes.Replace(text, []byte(`""`), []byte(`"`+checksumOf(text, "")+`"`), 1)
	sum := sha256.Sum256(text)
	written := Entry{File: destination.ManifestName, Bytes: int64(len(text)), SHA256: hex.EncodeToString(sum[:])}
	if t.writer.KeepsVersions() && t.verify(ctx, written) == nil {
		return nil
	}
	return retry(ctx, func() error {
		if err := t.writer.Put(ctx, destination.ManifestName, destination.Bytes(text)); err != nil {
			return err
		}
		return t.verify(ctx, written)
	})
}

// list writes the manifest if it is out of date, and returns the blocks that are new in it.
// It first looks for that many of the listed files, and fails if any has gone.
func (t *transfer) list(ctx context.Context, watch int) (news []outcome, err error) {
	var m Manifest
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
		if err = retry(ctx, func() error { return t.fetchMenus(ctx, &m, news) }); err == nil {
			if !t.Tables { // those are read without running any physics code
				t.placeReleases(ctx, &m)
			}
			if err = t.confirmTurn(ctx); err == nil {
				err = t.writeManifest(ctx, m)
			}
		}
		if err == nil {
			t.supervised(func(s Supervisor) { s.Listed(ctx, m) })
		}
	}
	if len(gone) > 0 {
		err = errors.Join(t.lossError(), err)
	}
	return news, err
}

// fetchMenus adds to a manifest the menus of the run's start and of its new blocks. It takes the ledger's texts, whatever an earlier manifest has.
func (t *transfer) fetchMenus(ctx context.Context, m *Manifest, news []outcome) error {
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
func (t *transfer) listed(block uint64) (e Entry) {
	t.tell(func() { e = t.entries[block] })
	return e
}

// lastListed is a block's entry, or the one that was withdrawn.
func (t *transfer) lastListed(block uint64) (e Entry) {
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
