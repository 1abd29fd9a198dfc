package segfiles

import (
	"strconv"
	"strings"
)

// The background scrub's place is kept in the name of an empty file, such as "scrub-at-17". The file is not synced,
// since an older name only makes the scrub repeat some work.
const bookmarkPrefix = "scrub-at-"

// bookmarkFile returns the name of that file, or "" if it cannot be found.
func (s *Files) bookmarkFile() string {
	entries, _ := s.FS.List(".")
	for _, e := range entries {
		if strings.HasPrefix(e.Name, bookmarkPrefix) {
			return e.Name
		}
	}
	return ""
}

// ScrubBookmark returns what SetScrubBookmark last noted, or 0.
func (s *Files) ScrubBookmark() uint8 {
	sector, _ := strconv.ParseUint(strings.TrimPrefix(s.bookmarkFile(), bookmarkPrefix), 10, 8) // any sector is a valid start
	return uint8(sector)
}

// SetScrubBookmark notes where the background scrub is to go on after a restart.
func (s *Files) SetScrubBookmark(sector uint8) error {
	name := bookmarkPrefix + strconv.Itoa(int(sector))
	if old := s.bookmarkFile(); old != "" {
		return s.Watched().Rename(old, name)
	}
	f, err := s.Watched().Create(name)
	if err != nil {
		return err
	}
	return f.Close()
}
