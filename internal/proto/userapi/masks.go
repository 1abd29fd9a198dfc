package userapi

import (
	"context"
	"fmt"
	"slices"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site/parts"
)

// MaskBoards names boards to take out of the detector, or to put back.
type MaskBoards struct {
	Boards []int `json:"boards"`
	Masked bool  `json:"masked"`
}

// MaskBoards changes the mask, from an ID that the beam is about to reach. It holds in later runs too.
func (c *Client) MaskBoards(ctx context.Context, request MaskBoards) (model.Mask, error) {
	return rpc.Command(ctx, c.conn, CallMaskBoards, request, 0)
}

// Parts returns the names that a site's boards have now. It takes them from control's status, since the caller's copy
// of the site file may be outdated.
func Parts(ctx context.Context, askStatus func(context.Context) (model.Status, error)) (parts.Names, error) {
	status, err := askStatus(ctx)
	readouts := parts.Names{}
	for _, n := range status.Nodes {
		if n.Boards > 0 {
			readouts[n.Name] = fmt.Sprint(n.FirstBoard, "-", n.FirstBoard+n.Boards-1)
		}
	}
	return readouts.Over(status.Parts), err
}

// BoardsNamed returns the boards in an operator's lists, in order.
func BoardsNamed(ctx context.Context, askStatus func(context.Context) (model.Status, error), lists ...string) ([]int, error) {
	var unanswered error
	boards, err := parts.Ask(func() (names parts.Names, _ error) {
		names, unanswered = Parts(ctx, askStatus)
		return names, unanswered
	}, lists...)
	if err != nil && unanswered == nil {
		return nil, rpc.ErrInvalid.With("%v", err)
	}
	return slices.Collect(boards.All()), unanswered
}
