package steering

// An operator's flags share a run's record with those of stuck boards. Nothing in the ledger goes by them, apart from the
// movers' list of work, so they can hold up no decision and no freeing.

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
)

// MostFlaggedRanges bounds what operators can add to a run's record, which every list of runs and every manifest has.
const MostFlaggedRanges = 4096

// FlagBlocks sets an operator's flag, or takes flags back. siteBoards stands in for the size of the detector, if the run
// is too old to have recorded that.
func (bc *BoardChecks) FlagBlocks(who string, request userapi.FlagBlocks, siteBoards int, now time.Time) (none userapi.BlocksFlagged, _ error) {
	bc.Now = now
	if err := cmp.Or(bc.answers.BeginChange(), bc.Needs(siteversion.Third, "a flag of bad boards"), checkFlagRequest(request)); err != nil {
		return none, err
	}
	r, err := bc.answers.FindRun(request.Run)
	if err != nil {
		return none, err
	}
	blocks, err := r.BlocksToFlag(request.Blocks)
	if err != nil {
		return none, err
	}
	count := cmp.Or(r.OwnFill.Detector.Boards, siteBoards)
	if at := slices.IndexFunc(request.Boards, func(board int) bool { return board < 0 || board >= count }); at >= 0 {
		return none, rpc.ErrInvalid.With("run %d has no board %d: it has %d boards, numbered from 0", r.Number, request.Boards[at], count)
	}

	flag := model.BoardFlag{Boards: parcel.SetOf(request.Boards...), Blocks: ids.Of(blocks), Cause: model.OperatorsWord}
	flags, action := amended(r.Flags, flag, request)
	if ranges := flaggedRanges(flags); ranges > max(MostFlaggedRanges, flaggedRanges(r.Flags)) {
		return none, rpc.ErrConflict.With("run %d would have %d flagged ranges of blocks, and may have %d; flag longer ranges, or whole parts", r.Number, ranges, MostFlaggedRanges)
	}
	if !reflect.DeepEqual(flags.Bad, r.Flags.Bad) {
		r.Flags, r.Flags.Amended = flags, now.UTC()
		bc.fills.SaveRun(r)
		subject := "board"
		if flag.Boards.Len() > 1 {
			subject = "boards"
		}
		bc.history.Record(who, action, fmt.Sprintf("%s %s in %s of run %d: %s", subject, flag.Boards.Ranges(), model.FlaggedBlocks(blocks), r.Number, request.Why))
	}
	reply := userapi.BlocksFlagged{Run: r.Number, Blocks: blocks, Boards: flag.Boards}
	for _, standing := range r.Flags.Among(flag.Boards, flag.Blocks) {
		reply.BadBoards = reply.BadBoards.Union(standing.Boards)
	}
	return reply, nil
}

func checkFlagRequest(request userapi.FlagBlocks) error {
	switch {
	case request.Run == 0:
		return rpc.ErrInvalid.With("runs are numbered from 1")
	case len(request.Boards) == 0:
		return rpc.ErrInvalid.With("a flag must name some boards")
	case request.Bad && request.Overrule:
		return rpc.ErrInvalid.With(`"overrule" takes flags back, so it does not go with "bad"`)
	case strings.TrimSpace(request.Why) == "" || len(request.Why) > userapi.MaxWhyBytes || strings.ContainsFunc(request.Why, unicode.IsControl):
		return rpc.ErrInvalid.With("say why, in one line of at most %d bytes", userapi.MaxWhyBytes)
	}
	return nil
}

// amended returns the flags as a request leaves them, and the name of that action in the history.
func amended(flags model.BoardFlags, flag model.BoardFlag, request userapi.FlagBlocks) (_ model.BoardFlags, action string) {
	switch {
	case request.Bad:
		return flags.With(flag), "flag bad"
	case request.Overrule:
		return flags.Without(flag).Without(model.BoardFlag{Boards: flag.Boards, Blocks: flag.Blocks, Cause: model.StuckBoard}), "flag overruled"
	}
	return flags.Without(flag), "flag good"
}

func flaggedRanges(flags model.BoardFlags) (ranges int) {
	for _, flag := range flags.Bad {
		if flag.Cause == model.OperatorsWord {
			ranges += len(flag.Blocks)
		}
	}
	return ranges
}
