// Package manifest owns the format of a run's folder at a destination: the names of its files, and the manifest that lists
// them. It also reads such a folder as if it were a site.
package manifest

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/release"
)

const (
	manifestFormat  = "kestrel-transfer"
	tablesFormat    = "kestrel-tables"
	manifestVersion = 1
)

// Manifest lists what has been verified in a run's folder, with all that is needed to make sense of it.
type Manifest struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
	// Complete means that the run is finished, and Blocks has all of it.
	Complete bool          `json:"complete"`
	Run      model.RunInfo `json:"run"`
	// FlagsEdition is the edition of the run's flags, once Guard has been called. Encode keeps it up to date.
	FlagsEdition *uint64 `json:"flags_edition,omitempty"`
	// Recipe stands for the settings with which the listed tables were made.
	Recipe string           `json:"recipe,omitempty"`
	Menus  conditions.Texts `json:"menus"` // texts, by version
	Blocks []Entry          `json:"blocks"`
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

// New returns an empty manifest of a folder of archives, or of tables.
func New(run model.RunInfo, tables bool) Manifest {
	m := Manifest{Format: manifestFormat, Version: manifestVersion, Run: run, Blocks: []Entry{}}
	if tables {
		m.Format = tablesFormat
	}
	return m
}

// Guard keeps the programs of site versions before the fourth from writing the manifest back. They would drop what they do
// not know of the run's flags, but they refuse a manifest that has an unknown key outside its run.
func (m *Manifest) Guard() { m.FlagsEdition = new(m.Run.Flags.Edition()) }

// Guarded reports whether Guard has been called.
func (m Manifest) Guarded() bool { return m.FlagsEdition != nil }

// HasTables reports whether the folder holds a table of each block, and not the block's archive.
func (m Manifest) HasTables() bool { return m.Format == tablesFormat }

// UnknownKey is nil unless the stored text has a key that this program would drop.
func (m Manifest) UnknownKey() error { return m.unknownKey }

// SettledFiles describes the files of the complete blocks. A writer may be replacing those of other blocks.
func (m Manifest) SettledFiles() (files []Entry) {
	for _, e := range m.Blocks {
		if e.File != "" && e.State == model.Complete {
			files = append(files, Entry{Block: e.Block, File: e.File, Bytes: e.Bytes, SHA256: e.SHA256})
		}
	}
	return files
}

// Entry is one closed block. It has no file if it is empty, or its archive was destroyed.
type Entry struct {
	Block     uint64           `json:"block"`
	First     uint64           `json:"first"`
	End       uint64           `json:"end"`
	State     model.BlockState `json:"state"`
	Revision  uint32           `json:"revision,omitempty"`
	Saved     uint64           `json:"saved"`
	Summaries uint64           `json:"summaries,omitempty"`
	File      string           `json:"file,omitempty"`
	Bytes     int64            `json:"bytes,omitempty"`
	SHA256    string           `json:"sha256,omitempty"`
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

// EntryOf describes a closed block, but not yet its file.
func EntryOf(b model.Block) Entry {
	b.Archive, b.Sources, b.Kept, b.Freed = nil, nil, nil, nil
	b.Reopenable, b.AwaitsResults = false, false // they are true only of the site, and only for now
	return Entry{Block: b.Block, First: b.First, End: b.End, State: b.State, Revision: b.Revision, Saved: b.Counts.Saved, Summaries: b.Counts.Summaries, Record: &b}
}

// ErrGarbled marks a manifest that cannot be parsed.
var ErrGarbled = errors.New("is damaged")

// ErrAltered marks a manifest that can be parsed, and has changed since it was written.
var ErrAltered = errors.New("does not match its checksum")

// Damaged reports whether an error of Read is either of those two.
func Damaged(err error) bool { return errors.Is(err, ErrGarbled) || errors.Is(err, ErrAltered) }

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

// Encode returns the manifest as it is stored.
func (m Manifest) Encode() ([]byte, error) {
	if m.Guarded() {
		m.Guard()
	}
	text, err := json.MarshalIndent(sealed{Manifest: m}, "", " ")
	if err != nil {
		return nil, err
	}
	return bytes.Replace(text, []byte(`""`), []byte(`"`+checksumOf(text, "")+`"`), 1), nil
}

// Read returns the manifest in a run's folder. The error wraps fs.ErrNotExist if there is none.
// With ErrAltered, the manifest is returned as it is.
func Read(ctx context.Context, from destination.Destination) (Manifest, error) {
	return read(ctx, from, new(bytes.Buffer))
}

// ReadText returns the bytes of a sound manifest. It fails as Read does.
func ReadText(ctx context.Context, from destination.Destination) ([]byte, error) {
	var text bytes.Buffer
	_, err := read(ctx, from, &text)
	return text.Bytes(), err
}

func read(ctx context.Context, from destination.Destination, text *bytes.Buffer) (Manifest, error) {
	if err := from.ReadBack(ctx, destination.ManifestName, text); destination.BadSector(err) {
		return Manifest{}, fmt.Errorf("%s in %s %w: %w", destination.ManifestName, from.URL(), ErrGarbled, err)
	} else if err != nil {
		return Manifest{}, err
	}
	var m sealed
	err := json.Unmarshal(text.Bytes(), &m)
	switch {
	case errors.As(err, new(*json.SyntaxError)):
		err = ErrGarbled
	case m.Format != manifestFormat && m.Format != tablesFormat:
		err = errors.New("is not a manifest of Kestrel's; choose another destination")
	case m.Version != manifestVersion:
		err = fmt.Errorf("has format version %d, and this program reads %d", m.Version, manifestVersion)
	case err != nil:
		err = ErrGarbled
	case m.Checksum != "" && m.Checksum != checksumOf(text.Bytes(), m.Checksum):
		return m.Manifest, fmt.Errorf("%s in %s %w", destination.ManifestName, from.URL(), ErrAltered)
	default:
		m.unknownKey = findUnknownKey(text.Bytes())
		return m.Manifest, nil
	}
	return Manifest{}, fmt.Errorf("%s in %s %w", destination.ManifestName, from.URL(), err)
}

// findUnknownKey looks at the keys of a manifest, of its entries and of the run's flags. It passes over the rest of the
// records of the run and its blocks, which a transfer takes afresh from the ledger.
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
	strictly := func(text []byte) *json.Decoder {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		return decoder
	}
	var run map[string]json.RawMessage
	if err := strictly(text).Decode(&m); err != nil || json.Unmarshal(m.Run, &run) != nil || run["board_flags"] == nil {
		return err
	}
	return strictly(run["board_flags"]).Decode(new(model.BoardFlags))
}
