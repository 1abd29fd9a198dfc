package pagefile

import (
	"bytes"
	"encoding/json"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
)

// Roll proves each segment of a page by itself, however many others are destroyed. It is eight times as large as the
// summary's prints, so it stays on control's disks until the page is lost.
type Roll struct {
	// Whole has a print of its own for each segment that has won all its IDs.
	Whole Prints `json:"-"`
	// Partial has the records of the other segments, which cannot be guessed without their rivals, and Names their files.
	Names   []segment.ID `json:"names,omitempty"`
	Partial [][]byte     `json:"partial,omitempty"`
}

// Encode returns a line of JSON, followed by the prints as they are. They are most of a roll, and base64 would add a third.
func (r Roll) Encode() []byte {
	text, _ := json.Marshal(r) // it has only numbers and bytes
	return slices.Concat(text, []byte("\n"), r.Whole.Own)
}

// DecodeRoll undoes Encode.
func DecodeRoll(data []byte) (r Roll, _ error) {
	text, own, _ := bytes.Cut(data, []byte("\n"))
	if err := json.Unmarshal(text, &r); err != nil {
		return Roll{}, err
	}
	r.Whole.Own = own
	return r, nil
}
