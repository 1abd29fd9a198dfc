package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/model"
)

func newTransferStatusCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show how far each destination of the site's own transfers is behind",
		Args:  cobra.NoArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, _ []string) error {
			status, err := c.Control.Status(cmd.Context())
			if err != nil {
				return err
			}
			if at := slices.IndexFunc(status.Alarms, func(a model.Alarm) bool { return a.Name == "ledger_stale" }); at >= 0 {
				return fmt.Errorf("%s. %s", status.Alarms[at].Message, status.Alarms[at].Action)
			}
			transfer := status.Transfer
			if transfer == nil {
				return errors.New("this site transfers nothing by itself, since control's site file has no key `transfer`")
			}
			err = printRows(o, cmd, transfer.Destinations, "DESTINATION\tWAITING BLOCKS\tWAITING RUNS\tBEHIND\tTROUBLE", func(d model.DestinationStatus) []any {
				return []any{d.URL, d.WaitingBlocks, d.WaitingRuns, time.Duration(d.BehindS) * time.Second, cmp.Or(d.Loss, d.Trouble, "none")}
			})
			notice(cmd, "%s has the turn. Blocks that every destination has, and that wait to be freed: %d.", cmp.Or(transfer.Mover, "NO MOVER"), transfer.FreeableBlocks)
			for _, d := range transfer.Destinations {
				if d.FullCheckAgeS != nil {
					notice(cmd, "The last full check of %s began %v ago.", d.URL, time.Duration(*d.FullCheckAgeS)*time.Second)
				}
			}
			if transfer.FreeingTrouble != "" {
				notice(cmd, "FAILING: %s", transfer.FreeingTrouble)
			}
			return err
		}),
	}
}

func newTransferTrustCommand(o *options) *cobra.Command {
	return &cobra.Command{
		Use:   "trust [URL...]",
		Short: "Let the site free blocks again, after a destination has lost files",
		Long: `A destination that has lost one file may lose the next, so the site stops freeing blocks
when it finds such a loss. Give this command once you have made sure that the storage is sound.
Name a destination only if you have replaced or emptied its storage, which then gets every run again.`,
		Args: cobra.ArbitraryArgs,
		RunE: o.connected(func(cmd *cobra.Command, c *connection, replaced []string) error {
			urls, err := c.Control.TrustDestinations(cmd.Context(), replaced...)
			if err != nil {
				return err
			}
			state := "every destination is trusted"
			if len(replaced) > 0 {
				state = fmt.Sprintf("no mover sees other storage at %s. If you have replaced it, see that a mover runs, and give this command again once the alarm has come", strings.Join(replaced, " or "))
			}
			return o.sayDone(cmd, map[string][]string{"trusted": urls}, state, "the site trusts %s again", strings.Join(urls, " and "))
		}),
	}
}

// copiedText is the column COPIED of `run list`.
func copiedText(r model.RunInfo) string {
	if r.CopiedBlocks == nil {
		return "-"
	}
	return fmt.Sprint(*r.CopiedBlocks)
}

// freedText is the column FREED of `run list`.
func freedText(r model.RunInfo) string {
	if r.FreedUncounted {
		return fmt.Sprint(r.FreedBlocks, "+")
	}
	return fmt.Sprint(r.FreedBlocks)
}
