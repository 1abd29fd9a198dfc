package cli

import (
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
	has := "has no flag that an operator has set"
	if !run.Flags.Amended.IsZero() {
		has = "has the operators' flags as of " + flagsDate(run.Flags)
	}
	notice(cmd, "This copy of run %d %s, and cannot tell whether the site has later flags. To be sure, ask the site or repeat the transfer.", run.Number, has)
}

// flagsDate is when an operator last changed the flags. It is in UTC, since a copy's readers may be anywhere.
func flagsDate(flags model.BoardFlags) string { return flags.Amended.UTC().Format(time.RFC3339) }
