package tracker

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"valmont.example/kestrel/internal/format/segment"
)

// Holding is the count and checksum of a store's archives.
type Holding struct {
	Count int
	Sum   uint64
	Rack  int
}

const holdingFormat = "%d %x %d"

func (h Holding) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, holdingFormat, h.Count, h.Sum, h.Rack), nil
}

func (h *Holding) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), holdingFormat, &h.Count, &h.Sum, &h.Rack)
	return err
}

func (h Holding) With(id segment.ID) Holding {
	var text [16]byte
	binary.LittleEndian.PutUint64(text[:], id.Name)
	binary.LittleEndian.PutUint64(text[8:], uint64(id.Bytes))
	hash := sha256.Sum256(text[:]) // a CRC is linear, and these names differ in few bits
	return Holding{h.Count + 1, h.Sum + binary.LittleEndian.Uint64(hash[:]), h.Rack}
}
