package api

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/site"
)

// CallMaskBoards is described at Client.MaskBoards.
var CallMaskBoards = Call[MaskBoards, Mask]{"/v1/boards/mask", ForOperators}

// MaskBoards names boards to take out of the detector, or to put back.
type MaskBoards struct {
	Boards []int `json:"boards"`
	Masked bool  `json:"masked"`
}

// Mask is all the boards that are masked, and since when.
type Mask struct {
	Boards parcel.Set `json:"masked"`
	Run    ids.Run    `json:"run"` // 0 if none is being taken
	FromID uint64     `json:"from_id"`
}

// Since says in words where the mask begins.
func (m Mask) Since() string {
	if m.Run == 0 {
		return "from the next run on"
	}
	return fmt.Sprintf("from ID %d of run %d on", m.FromID, m.Run)
}

// AllMasked reports whether a node is a readout whose boards are all masked, so that no event needs it.
func AllMasked(n site.Node, masked parcel.Set) bool {
	for board := range n.Boards {
		if !masked.Has(n.FirstBoard + board) {
			return false
		}
	}
	return n.Boards > 0
}

// MaskBoards changes the mask, from an ID that the beam is about to reach. It holds in later runs too.
func (c *Client) MaskBoards(ctx context.Context, request MaskBoards) (Mask, error) {
	return command(ctx, c, CallMaskBoards, request, 0)
}

// BoardsNamed lists the boards that an operator names, each name being a number, a range or a readout.
func BoardsNamed(s *site.Site, names ...string) (boards []int, err error) {
	for _, name := range names {
		first, last, ok := BoardRange(name)
		if n, listed := s.Find(name); listed && n.Boards > 0 {
			first, last = n.FirstBoard, n.FirstBoard+n.Boards-1
		} else if !ok {
			return nil, ErrInvalid.With("%q is not a board, such as 200, a range, such as 120-179, or a readout of this site", name)
		}
		for board := first; board <= last; board++ {
			boards = append(boards, board)
		}
	}
	return boards, nil
}

// BoardRange reads a board's number, or a range of them.
func BoardRange(text string) (first, last int, ok bool) {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, err := strconv.Atoi(from)
	if err == nil {
		last, err = strconv.Atoi(to)
	}
	return first, last, err == nil && first <= last && last <= parcel.MaxMember
}
