package nodeapi

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// CallMoverSync is described at Client.MoverSync.
var CallMoverSync = rpc.Call[MoverReport, MoverOrders]{Path: "/v1/movers/sync", Access: rpc.ForNodes}

// MoverReport is what a mover tells control twice a second. Its maps are by the destinations' URLs.
type MoverReport struct {
	Node string `json:"node"`
	// Boot identifies the mover's process, and Seq orders that process's reports.
	Boot uint64 `json:"boot"`
	Seq  uint64 `json:"seq"`
	// Policy is SumOfPolicy for the mover's own site file.
	Policy uint64 `json:"policy"`
	// Losses describes files that had been read back, and have since gone or changed, and Lost has the blocks of each such
	// find. They count in whichever turn they were found.
	Losses map[string]string `json:"losses,omitempty"`
	Lost   []LostBlocks      `json:"lost,omitempty"`

	// Turn is the turn in which the mover works, or 0 if it stands by. The fields below count only while that turn lasts.
	Turn   uint64       `json:"turn,omitempty"`
	Copies []CopyReport `json:"copies,omitempty"`
	// Spent has the blocks that the mover has found to have no events on the stores.
	Spent          []SpentBlocks     `json:"spent,omitempty"`
	Troubles       map[string]string `json:"troubles,omitempty"`
	FreeingTrouble string            `json:"freeing_trouble,omitempty"`
	// Marks has the mark that the mover knows for each destination. Strange lists the URLs at which it has found other
	// storage than before.
	Marks   map[string]string `json:"marks,omitempty"`
	Strange []string          `json:"strange,omitempty"`
	// FullCheckAgeS is as in model.DestinationStatus.
	FullCheckAgeS map[string]float64 `json:"full_check_age_s,omitempty"`
	// Stuck means that the mover has long made no progress at some destination, so another should try.
	Stuck bool `json:"stuck,omitempty"`
}

// CopyReport is what one destination now has of one run.
type CopyReport struct {
	Run ids.Run `json:"run"`
	URL string  `json:"url"`
	model.RunCopy
	// Unlisted counts the further blocks that have been read back, and wait for the next manifest.
	Unlisted uint64 `json:"unlisted,omitempty"`
}

// LostBlocks is the blocks of a run whose files a destination has lost. There are none if it has lost another of the run's files.
type LostBlocks struct {
	Run    ids.Run `json:"run"`
	URL    string  `json:"url"`
	Blocks ids.Set `json:"blocks,omitempty"`
}

// SpentBlocks lists blocks of a run that need no freeing.
type SpentBlocks struct {
	Run   ids.Run `json:"run"`
	Empty ids.Set `json:"empty,omitempty"` // they have no events
	Freed ids.Set `json:"freed,omitempty"` // an earlier version of Kestrel freed them without counting
}

// MoverOrders is control's reply to a MoverReport.
type MoverOrders struct {
	// Turn is 0 if the mover is to stand by. Otherwise it is above every turn that the ledger of this ID has given before.
	Turn   uint64    `json:"turn,omitempty"`
	Ledger string    `json:"ledger,omitempty"`
	Now    time.Time `json:"now,omitzero"`
	// Runs has the runs that are still to be copied or freed, oldest first. If they are many, it has only some.
	Runs []RunWork `json:"runs,omitempty"`
	// Marks has the mark by which each destination is known. Unmarked lists the destinations that have runs, and no mark on record.
	Marks    map[string]string `json:"marks,omitempty"`
	Unmarked []string          `json:"unmarked,omitempty"`
	// MayFree is false if the site frees nothing, while a destination that has lost files is not trusted, and while the
	// file of a freed block is lost.
	MayFree bool `json:"may_free,omitempty"`
	// Excess says for each store that is fuller than the policy allows, by name, how many bytes it has too many.
	Excess map[string]int64 `json:"excess,omitempty"`
}

// RunWork is a run, and what has been done with it.
type RunWork struct {
	Run    model.RunInfo            `json:"run"`
	Copies map[string]model.RunCopy `json:"copies,omitempty"` // by the destinations' URLs
	// Freeable is the complete blocks that every destination has, and that are not known to be freed or empty.
	Freeable ids.Set `json:"freeable,omitempty"`
}

// SumOfPolicy is a hash of the parts of a policy on which a mover and control must agree. Only the hook's presence
// counts, since its path may differ between machines.
func SumOfPolicy(policy site.Transfer) uint64 {
	text := fmt.Appendln(nil, policy.FromRun, policy.FreeAfter, policy.FreeAbove, len(policy.OnFile) > 0)
	for _, d := range policy.To {
		text = fmt.Appendln(text, d.URL, d.Format, d.Stream, d.Columns, d.Payloads)
	}
	return xxh3.Hash(text)
}

// MoverSync reports a mover's progress, and asks whether it is to work.
func (c *Client) MoverSync(ctx context.Context, report MoverReport) (MoverOrders, error) {
	return rpc.Do(ctx, c.conn, CallMoverSync, report, 0)
}
