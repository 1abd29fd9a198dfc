package cli

import (
	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
)

// addFrom lets a reading command take its run from where it was transferred.
func (s *selection) addFrom(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.from, "from", "", "read the run from the `URL` that it was transferred to, with no site")
}

func readsACopy(_ *options, cmd *cobra.Command, _ []string) bool { return cmd.Flags().Changed("from") }

// openCopy returns a reader of a transferred run, and makes that run the chosen one.
func openCopy(cmd *cobra.Command, s *selection) (*archive.Reader, error) {
	c, err := manifest.Open(cmd.Context(), s.from, s.run)
	if err != nil {
		return nil, err
	}
	if s.run = c.Number; !c.Complete {
		notice(cmd, "warning: the transfer to %s is not complete. Blocks that it lacks, which show as open: %s. The run may have had later ones too.", c.URL, archive.RangesText(c.Lacking))
	}
	return c.Reader, nil
}
