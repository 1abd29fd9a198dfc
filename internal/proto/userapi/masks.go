package userapi

import (
	"context"
	"slices"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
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

// BoardsNamed lists the boards that an operator names, each name being a number, a range or a readout. It takes a readout's
// boards from control's status, since the caller's copy of the site file may be outdated.
func BoardsNamed(ctx context.Context, askStatus func(context.Context) (model.Status, error), names ...string) (boards []int, err error) {
	var status model.Status
	for _, name := range names {
		first, last, ok := site.BoardRange(name)
		if !ok && status.Nodes == nil {
			if status, err = askStatus(ctx); err != nil {
				return nil, err
			}
		}
		if at := slices.IndexFunc(status.Nodes, func(n model.NodeStatus) bool { return n.Name == name && n.Boards > 0 }); at >= 0 {
			n := status.Nodes[at]
			first, last = n.FirstBoard, n.FirstBoard+n.Boards-1
		} else if !ok {
			return nil, rpc.ErrInvalid.With("%q is not a board, such as 200, a range, such as 120-179, or a readout of this site", name)
		}
		for board := first; board <= last; board++ {
			boards = append(boards, board)
		}
	}
	return boards, nil
}
