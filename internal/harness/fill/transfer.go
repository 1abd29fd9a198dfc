package fill

import (
	"cmp"
	"context"
	"fmt"

	"valmont.example/kestrel/internal/proto/model"
)

// awaitTransfer waits until a site with a transfer policy has copied every run. If the policy frees blocks at once, it
// waits for that too.
func (l *lead) awaitTransfer(ctx context.Context) {
	policy := l.Layout.Transfer
	if len(policy.To) == 0 {
		return
	}
	l.await(ctx, "transfer", l.config.Patience, func(s model.Status) string {
		if s.Transfer == nil {
			return "control's site file has no transfer policy"
		}
		cause := "the mover is " + cmp.Or(s.Transfer.Mover, "missing")
		for _, d := range s.Transfer.Destinations {
			if d.WaitingRuns > 0 || d.Loss != "" {
				return fmt.Sprintf("%s lacks %d blocks, and the end of %d runs; %s", d.URL, d.WaitingBlocks, d.WaitingRuns, cmp.Or(d.Loss, d.Trouble, cause))
			}
		}
		if atOnce := policy.FreeAfter != nil && *policy.FreeAfter == 0; atOnce && s.Transfer.FreeableBlocks > 0 {
			return fmt.Sprintf("%d blocks are not yet freed; %s", s.Transfer.FreeableBlocks, cmp.Or(s.Transfer.FreeingTrouble, cause))
		}
		return ""
	})
}

// untransferredCount adds up all that the movers have yet to do.
func untransferredCount(status *model.TransferStatus) (count uint64) {
	if status == nil {
		return 0
	}
	for _, d := range status.Destinations {
		count += 2*d.WaitingBlocks + uint64(d.WaitingRuns) // a block that is copied may become freeable, which is still progress
	}
	return count + status.FreeableBlocks
}
