package userapi

import (
	"context"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// Recover asks for a stale ledger to be rebuilt from the stores.
type Recover struct {
	// LoseData goes on from the newest mirror that can be read, even if a later one
	// is known of, or may be on stores that do not answer.
	LoseData bool `json:"lose_data,omitempty"`
	// NewSite asks for no recovery. It is an operator's statement that no store has ever held data. It lets an empty
	// ledger begin on two racks, without the stores that do not answer, once every readout has said that it knows of no
	// run.
	NewSite bool `json:"new_site,omitempty"`
	// LookOnly asks how things stand, and changes nothing.
	LookOnly bool `json:"look_only,omitempty"`
}

// Recovery is how far a Recover has got.
type Recovery struct {
	Done    bool     `json:"done"`              // the ledger is current
	Stale   bool     `json:"stale,omitempty"`   // it has yet to be rebuilt
	Awaited []string `json:"awaited,omitempty"` // stores that must answer first
	From    string   `json:"from,omitempty"`    // the store whose mirror is being read
	Bytes   int64    `json:"bytes,omitempty"`   // of that, so far
	Runs    int      `json:"runs"`
	// Lost lists those of the runs whose records this recovery or an earlier one has given up.
	Lost []ids.Run `json:"lost,omitempty"`
	// NextRun is the number that the next run gets. It is given only if a recovery has skipped the numbers before it.
	NextRun ids.Run `json:"next_run,omitempty"`
	// Last is the history's newest entry about a recovery, if there is one.
	Last model.Change `json:"last,omitzero"`
	// Recovered means that this command has had the ledger rebuilt, or go on without some stores. Control can tell only if
	// all the command's calls have the same Kestrel-Command header.
	Recovered bool `json:"recovered,omitempty"`
	// MayHaveLost means that the ledger may lack commands and decisions that had been confirmed, and that no operator has
	// checked for them since.
	MayHaveLost bool `json:"may_have_lost,omitempty"`
	// Held lists the runs with blocks that wait for an operator because of such a recovery.
	Held []ids.Run `json:"held,omitempty"`
}

// LostRunError is the answer to any attempt to read a lost run.
func LostRunError(run ids.Run) error {
	return rpc.ErrConflict.With("run %d is lost: `kestrel recover --lose-data` went on without its records, so its events are neither counted nor readable", run)
}

// Recover starts a recovery if one is needed, and reports on it. Repeat it until Done.
// It returns ErrConflict if the stores cannot restore all that was ever safe.
func (c *Client) Recover(ctx context.Context, request Recover) (Recovery, error) {
	return rpc.Do(ctx, c.conn, CallRecover, request, 0)
}

// CloseBlock names a block whose missing results are not to be waited for.
type CloseBlock struct {
	Run   ids.Run `json:"run"`
	Block uint64  `json:"block"`
}

// CloseBlock has an open block end as damaged, once the stores have offered all that
// they hold. A result that turns up later opens it again.
func (c *Client) CloseBlock(ctx context.Context, request CloseBlock) error {
	_, err := rpc.Command(ctx, c.conn, CallCloseBlock, request, 0)
	return err
}
