package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/vet"
)

func newMenuVetCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "vet [PACKAGE...]",
		Short: "Find Go code in your algorithms that may decide differently on another machine",
		Long: "Find Go code in your algorithms that may decide differently on another machine: conversions of floats to integers, " +
			"unrounded products in sums, inexact math functions, clocks, random numbers and the order of maps.\n\n" +
			"Run it in your module; it needs the go command. It reads the packages (default ./...) that import package trigger, " +
			"and those that they import. A comment with `" + vet.Waiver + "` passes a line that you have checked.",
		RunE: func(cmd *cobra.Command, patterns []string) error {
			if len(patterns) == 0 {
				patterns = []string{"./..."}
			}
			findings, err := vet.Packages(cmd.Context(), ".", patterns...)
			for i := 0; i < len(findings) && err == nil; i++ {
				err = o.say(cmd, findings[i], "%v", findings[i])
			}
			switch {
			case err == nil && len(findings) > 0:
				return fmt.Errorf("%d places may decide differently on another machine", len(findings))
			case err == nil && !o.json:
				return o.say(cmd, nil, "nothing was found that may decide differently on another machine")
			}
			return err
		},
	}
}
