package timeline

// A manifest holds the records of consecutive closed blocks of one run, the record of their fill, and the stores of
// each block's archive. It is JSON, compressed with gzip.

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"hash/crc64"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

const ManifestVersion = 1

type Manifest struct {
	Version int          `json:"version"`
	Fill    model.Fill   `json:"run"`
	Blocks  []FiledBlock `json:"blocks"`
}

type FiledBlock struct {
	BlockRecord
	// Stores lists the stores with a copy of the archive. If it is empty, the archive still has its own record in the
	// ledger.
	Stores []int `json:"stores,omitempty"`
}

func (m *Manifest) Encode() []byte {
	var text bytes.Buffer
	zip, _ := gzip.NewWriterLevel(&text, gzip.BestSpeed) // the level is valid, and a Buffer takes every write
	_, _ = zip.Write(persist.MustJSON(m))
	_ = zip.Close()
	return text.Bytes()
}

// Sum is a checksum of the blocks, which does not depend on where their archives are.
func (m *Manifest) Sum() uint64 {
	sum := uint64(m.Fill.Start.UnixNano())
	for i := range m.Blocks {
		sum = crc64.Update(sum, persist.SumTable, persist.MustJSON(&m.Blocks[i].BlockRecord))
	}
	return sum
}

func DecodeManifest(text []byte) (*Manifest, error) {
	m := &Manifest{}
	zip, err := gzip.NewReader(bytes.NewReader(text))
	if err == nil {
		err = json.NewDecoder(zip).Decode(m)
	}
	if err == nil && m.Version != ManifestVersion {
		err = fmt.Errorf("it has format version %d, and this program reads %d", m.Version, ManifestVersion)
	}
	return m, err
}

// VolumeRecord is all that the ledger keeps of a manifest's blocks: enough to count
// them, to prove a deletion, and to check a store's inventory.
type VolumeRecord struct {
	Manifest segment.ID        `json:"manifest"`
	Blocks   ids.Range         `json:"blocks"`
	IDs      ids.Range         `json:"ids"`
	Damaged  persist.PackedSet `json:"damaged,omitzero"` // block numbers
	Gone     persist.PackedSet `json:"gone,omitzero"`    // IDs
	Sum      uint64            `json:"sum,omitempty"`    // see manifest.Sum; earlier releases recorded none
	ClosedSum
	// Names spans the names of the volume's archives, and Holdings sums those archives up for each store.
	Names       ids.Range               `json:"names"`
	Archives    int                     `json:"archives"`
	Holdings    map[int]tracker.Holding `json:"holdings"`
	Unreachable int                     `json:"unreachable,omitempty"` // archives that were on silent stores only
}
