package userapi

import (
	"context"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// These are the calls about conditions and about the order of the runs in stage two.
var (
	CallPayloadRanges = rpc.Call[RunRef, []model.PayloadRange]{Path: "/v1/conditions", Access: rpc.ForReaders}
	CallPayloadsOf    = rpc.Call[MenuRef, conditions.Sets]{Path: "/v1/menu/payloads", Access: rpc.ForReaders}
	CallLastPayloads  = rpc.Call[RunRef, conditions.Set]{Path: "/v1/conditions/last", Access: rpc.ForReaders}

	CallStorePayload = rpc.Call[NewRelease, ReleaseReceipt]{Path: "/v1/conditions/store", Access: rpc.ForCalibrators}
	CallTryPayload   = rpc.Call[GivePayload, FarmProgress]{Path: "/v1/conditions/try", Access: rpc.ForCalibrators}
	CallGivePayload  = rpc.Call[GivePayload, PayloadGiven]{Path: "/v1/conditions/put", Access: rpc.ForCalibrators}

	CallFirstRun = rpc.Call[RunRef, rpc.None]{Path: "/v1/stage2/first", Access: rpc.ForOperators}
)

// RunRef names a run. Run 0 is the current one.
type RunRef struct {
	Run ids.Run `json:"run"`
}

// PayloadRanges lists a run's payloads, and the blocks that wait for one, in order of condition and block.
func (c *Client) PayloadRanges(ctx context.Context, run ids.Run) ([]model.PayloadRange, error) {
	return rpc.Do(ctx, c.conn, CallPayloadRanges, RunRef{run}, 0)
}

// PayloadsOf returns the payloads that a version stands for, without the menu's text.
func (c *Client) PayloadsOf(ctx context.Context, version string) (conditions.Sets, error) {
	return rpc.Do(ctx, c.conn, CallPayloadsOf, MenuRef{Version: version}, 0)
}

// LastPayloads returns, for each condition, the payload that was given for the latest blocks of a run or of an earlier run.
func (c *Client) LastPayloads(ctx context.Context, run ids.Run) (conditions.Set, error) {
	return rpc.Do(ctx, c.conn, CallLastPayloads, RunRef{run}, 0)
}

// StorePayload is PutRelease for a payload, which has no name and no manifest. It makes the payload valid for no block.
func (c *Client) StorePayload(ctx context.Context, payload NewRelease) (ReleaseReceipt, error) {
	return rpc.Command(ctx, c.conn, CallStorePayload, payload, PutPatience)
}

// GivePayload asks that a stored payload be valid for some of a run's blocks. The run need not have begun.
type GivePayload struct {
	Name string  `json:"name"`
	Run  ids.Run `json:"run"`
	// Blocks is zero for the whole run.
	Blocks ids.Range `json:"blocks,omitzero"`
	Hash   string    `json:"hash"`
	// Force accepts a name that no stored menu reads, although the run's menu reads other conditions.
	Force bool `json:"force,omitempty"`
	// With has the hashes of further payloads, by their conditions' names. All are tried together, and given together.
	With map[string]string `json:"with,omitempty"`
}

// Payloads lists all of the request's payloads, beginning with that of Name.
func (g GivePayload) Payloads() []conditions.Payload {
	all := []conditions.Payload{{Name: g.Name, Hash: g.Hash}}
	for _, name := range slices.Sorted(maps.Keys(g.With)) {
		all = append(all, conditions.Payload{Name: name, Hash: g.With[name]})
	}
	return all
}

// TryPayload has the farm set up the run's menu with a stored payload. Repeat the call until the reply says Enough. While
// the payload is not stored, it only checks the request.
func (c *Client) TryPayload(ctx context.Context, request GivePayload) (FarmProgress, error) {
	return rpc.Command(ctx, c.conn, CallTryPayload, request, MenuWait)
}

// PayloadGiven says for which blocks a payload has become valid.
type PayloadGiven struct {
	Name string  `json:"name"`
	Run  ids.Run `json:"run"`
	Hash string  `json:"hash"`
	// Blocks reaches from the first block that has the payload to the last.
	Blocks ids.Range `json:"blocks"`
	// TooLate counts the blocks asked for that do not get the payload, because stage two had begun to decide them.
	TooLate uint64 `json:"too_late_blocks"`
	// Unread means that no stored menu reads the condition, so no algorithm has tried the payload.
	Unread bool `json:"unread,omitempty"`
}

// GivePayload makes a payload valid, once enough of the farm has tried it.
func (c *Client) GivePayload(ctx context.Context, request GivePayload) (PayloadGiven, error) {
	return rpc.Command(ctx, c.conn, CallGivePayload, request, MenuWait)
}

// Hold begins or ends a hold on stage two. A run that it names need not have begun.
func (c *Client) Hold(ctx context.Context, hold Hold) error {
	_, err := rpc.Command(ctx, c.conn, CallHoldStageTwo, hold, 0)
	return err
}

// FirstRun has stage two take a run ahead of all others.
func (c *Client) FirstRun(ctx context.Context, run ids.Run) error {
	_, err := rpc.Command(ctx, c.conn, CallFirstRun, RunRef{run}, 0)
	return err
}
