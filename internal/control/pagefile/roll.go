package pagefile

import "valmont.example/kestrel/internal/format/segment"

// Roll proves each segment of a page by itself, however many others are destroyed. It is eight times as large as the
// summary's prints, so it stays on control's disks until the page is lost. It is stored as JSON.
type Roll struct {
	// Whole has a print of its own for each segment that has won all its IDs.
	Whole Prints `json:"whole"`
	// Partial has the records of the other segments, which cannot be guessed without their rivals, and Names their files.
	Names   []segment.ID `json:"names,omitempty"`
	Partial [][]byte     `json:"partial,omitempty"`
}
