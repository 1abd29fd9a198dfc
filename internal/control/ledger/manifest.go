package ledger

// A manifest holds the records of consecutive closed blocks of one run, the record of their fill, and the stores of
// each block's archive. It is JSON, compressed with gzip.

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc64"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

const manifestVersion = 1

type manifest struct {
	Version int          `json:"version"`
	Fill    model.Fill   `json:"run"`
	Blocks  []filedBlock `json:"blocks"`
}

type filedBlock struct {
	block
	// Stores lists the stores with a copy of the archive. If it is empty, the archive still has its own record in the
	// ledger.
	Stores []int `json:"stores,omitempty"`
}

func (m *manifest) encode() []byte {
	var text bytes.Buffer
	zip, _ := gzip.NewWriterLevel(&text, gzip.BestSpeed) // the level is valid, and a Buffer takes every write
	_, _ = zip.Write(mustJSON(m))
	_ = zip.Close()
	return text.Bytes()
}

// sum is a checksum of the blocks, which does not depend on where their archives are.
func (m *manifest) sum() uint64 {
	sum := uint64(m.Fill.Start.UnixNano())
	for i := range m.Blocks {
		sum = crc64.Update(sum, sumTable, mustJSON(&m.Blocks[i].block))
	}
	return sum
}

func decodeManifest(text []byte) (*manifest, error) {
	m := &manifest{}
	zip, err := gzip.NewReader(bytes.NewReader(text))
	if err == nil {
		err = json.NewDecoder(zip).Decode(m)
	}
	if err == nil && m.Version != manifestVersion {
		err = fmt.Errorf("it has format version %d, and this program reads %d", m.Version, manifestVersion)
	}
	return m, err
}

// volumeRecord is all that the ledger keeps of a manifest's blocks: enough to count
// them, to prove a deletion, and to check a store's inventory.
type volumeRecord struct {
	Manifest segment.ID `json:"manifest"`
	Blocks   ids.Range  `json:"blocks"`
	IDs      ids.Range  `json:"ids"`
	Damaged  packedSet  `json:"damaged,omitzero"` // block numbers
	Gone     packedSet  `json:"gone,omitzero"`    // IDs
	Sum      uint64     `json:"sum,omitempty"`    // see manifest.sum; earlier releases recorded none
	closedSum
	// Names spans the names of the volume's archives, and Holdings sums those archives up for each store.
	Names       ids.Range       `json:"names"`
	Archives    int             `json:"archives"`
	Holdings    map[int]holding `json:"holdings"`
	Unreachable int             `json:"unreachable,omitempty"` // archives that were on silent stores only
}

// holding is the count and checksum of a store's archives.
type holding struct {
	Count int
	Sum   uint64
	Rack  int
}

const holdingFormat = "%d %x %d"

func (h holding) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, holdingFormat, h.Count, h.Sum, h.Rack), nil
}

func (h *holding) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), holdingFormat, &h.Count, &h.Sum, &h.Rack)
	return err
}

func (h holding) with(id segment.ID) holding {
	var text [16]byte
	binary.LittleEndian.PutUint64(text[:], id.Name)
	binary.LittleEndian.PutUint64(text[8:], uint64(id.Bytes))
	hash := sha256.Sum256(text[:]) // a CRC is linear, and these names differ in few bits
	return holding{h.Count + 1, h.Sum + binary.LittleEndian.Uint64(hash[:]), h.Rack}
}
