package cli

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
)

func TestOpenBugFlagsOfOneSecondHaveOneDate(t *testing.T) {
	first := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	same := flagsDate(model.BoardFlags{Amended: first}) == flagsDate(model.BoardFlags{Amended: first.Add(500 * time.Millisecond)})
	openbug.Expect(t, same, "a copy that lacks a flag can have the same date as the site's flags")
}
