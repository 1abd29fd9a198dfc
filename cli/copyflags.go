package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// noticeFlagsOfCopy says how new a copy's flags are. The copy cannot know whether the site has later ones.
func noticeFlagsOfCopy(cmd *cobra.Command, r *archive.Reader, run model.RunInfo) {
	if !r.OfCopy {
		return
	}
	notice(cmd, "This copy of run %d has %s, and cannot tell whether the site has later flags. To be sure, ask the site or repeat the transfer.",
		run.Number, flagsEdition(run.Flags))
}

// flagsEdition describes the edition of some flags in the terms of `run list --json`. Two editions never have one text.
// Its time is in UTC, since a copy's readers may be anywhere.
func flagsEdition(flags model.BoardFlags) string {
	text := "no flag"
	if !flags.Amended.IsZero() {
		text = fmt.Sprintf("the flags as of %s, up to change %d", flags.Amended.UTC().Format(time.RFC3339Nano), flags.Changes)
	} else if flags.Changes > 0 { // an earlier release did not date control's flags
		text = fmt.Sprint("the flags up to change ", flags.Changes)
	}
	if flags.Checking {
		text += " from a check of the boards that is unfinished"
	}
	return text
}
