package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func init() { commands = append(commands, newLumiCommand) }

func newLumiCommand(o *options) *cobra.Command {
	var chosen selection
	var good, cms, allRuns bool
	var allow, lines, needs []string
	var exported, stream string
	cmd := &cobra.Command{
		Use:   "lumi",
		Short: "Give live time and effective prescales by block, or the list of good blocks",
		Long: `Give each block's live time and each line's effective prescale in it.

--good prints instead the blocks with collisions and no dead time, outage, incomplete event, masked board or
bad board, once control has checked that their boards were live. It prints them
as JSON from run numbers to inclusive ranges of blocks. For a line's yield add --line, which
leaves out the blocks in which that line was off at any time, or failed on an event.
With --stream, it also leaves out those in which the line did not feed that stream.
With --needs, only those boards must be neither masked nor bad. For CMS's tools add --cms.

A late result can change a block that has dead time, and raises its revision. With --exported,
the command fails unless each export in that folder has a file of each closed block, of the revision
that it describes. With --line it checks the exports that have that line's events, and that they lack none.`,
		Example: "  kestrel lumi --run 7 --line d0\n  kestrel lumi --all-runs --good --line d0 --allow masked\n  kestrel lumi --good --line z --stream muons --exported export",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			allowed, err := lumi.ParseFlaws(allow)
			if err != nil {
				return fmt.Errorf("--allow: %w", err)
			}
			if cmd.Flags().Changed("stream") && len(lines) == 0 && !cmd.Flags().Changed("exported") {
				return errors.New("--stream would have no effect without --line or --exported")
			}
			return o.withSelection(cmd, &chosen, func(r *archive.Reader, run model.RunInfo, q archive.Query) (err error) {
				noticeFlagsOfCopy(cmd, r, run)
				runs := []model.RunInfo{run}
				if allRuns {
					if runs, err = r.Ledger.Runs(cmd.Context()); err != nil {
						return err
					}
					runs = withoutLostRuns(cmd, runs)
				}
				each := exposures(func(emit func(lumi.Block) error) error { return eachExposure(cmd.Context(), r, runs, q, lines, emit) })
				sources := &yieldSources{reader: r, runs: runs, blocks: q.Blocks, lines: lines}
				if cmd.Flags().Changed("stream") {
					sources.stream = &stream
				}
				if each, err = fitToExports(cmd, each, sources, exported); err != nil {
					return err
				}
				if cmd.Flags().Changed("needs") {
					needed, err := neededBoards(cmd.Context(), r, runs, needs)
					if err != nil {
						return fmt.Errorf("--needs: %w", err)
					}
					each = each.needingOnly(needed)
				}
				if good {
					return printGoodList(cmd, each, allowed, cms, len(lines) == 0)
				}
				return listExposures(cmd, o, each, lines)
			})
		},
	}
	chosen.addRunAndBlocks(cmd)
	chosen.addFrom(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&allRuns, "all-runs", false, "cover every run")
	flags.StringSliceVar(&lines, "line", nil, "`names` of the lines to give prescales for, or that must be on in a good block")
	flags.BoolVar(&cms, "cms", false, "count the good blocks from 1, as CMS's tools and the column luminosityBlock do")
	flags.BoolVar(&good, "good", false, "print the list of good blocks")
	flags.StringSliceVar(&allow, "allow", nil, "`flaws` that a good block may have: dead_time, incomplete, masked, late, line_failed, empty, outage, fallback, bad_boards, unchecked")
	flags.StringSliceVar(&needs, "needs", nil, "the `boards` that must be sound in a good block, such as tracker,ecal or 0-423,440 (default: all)")
	flags.StringVar(&exported, "exported", "", "fail unless this `folder` has exported files of the closed blocks, at their present revisions")
	flags.StringVar(&stream, "stream", "", "the stream whose export you will add up, or '' for the export of all saved events")
	cmd.MarkFlagsMutuallyExclusive("all-runs", "run")
	cmd.MarkFlagsMutuallyExclusive("all-runs", "block")
	return cmd
}

// fitToExports checks the folder, if one is given, and otherwise warns of what could make an export unfit.
func fitToExports(cmd *cobra.Command, each exposures, sources *yieldSources, folder string) (exposures, error) {
	hasFolder := cmd.Flags().Changed("exported")
	if hasFolder || len(sources.lines) > 0 {
		if err := sources.read(cmd.Context()); err != nil {
			return nil, err
		}
	}
	if hasFolder {
		return sources.fitted(each), sources.checkExported(cmd.Context(), folder)
	} else if sources.stream != nil {
		each = sources.fitted(each)
	} else {
		sources.warnOfChanges(cmd)
	}
	return each, warnOfRevisions(cmd, sources.reader, sources.runs, sources.blocks)
}

// withoutLostRuns leaves out the runs that a recovery has lost, and says so.
func withoutLostRuns(cmd *cobra.Command, runs []model.RunInfo) []model.RunInfo {
	return slices.DeleteFunc(runs, func(run model.RunInfo) bool {
		if run.Lost {
			notice(cmd, "warning: %v", userapi.LostRunError(run.Number))
		}
		return run.Lost
	})
}

// exposures calls emit for each chosen block.
type exposures func(emit func(lumi.Block) error) error

// needingOnly passes over the masks and flags of all other boards.
func (each exposures) needingOnly(needed map[ids.Run]parcel.Set) exposures {
	return func(emit func(lumi.Block) error) error {
		return each(func(b lumi.Block) error {
			b.NeedOnly(needed[b.Run])
			return emit(b)
		})
	}
}

// neededBoards reads lists of boards for each run, since a part may have had other boards in another.
func neededBoards(ctx context.Context, r *archive.Reader, runs []model.RunInfo, lists []string) (_ map[ids.Run]parcel.Set, err error) {
	needed := map[ids.Run]parcel.Set{}
	for _, run := range runs {
		if run.Blocks == 0 && run.Ended {
			continue
		} else if needed[run.Number], err = r.Boards(ctx, run.Number, lists...); err != nil {
			return nil, err
		}
	}
	return needed, nil
}

// eachExposure fails at the end if one of the lines is in no menu of those blocks.
func eachExposure(ctx context.Context, r *archive.Reader, runs []model.RunInfo, q archive.Query, lines []string, emit func(lumi.Block) error) error {
	unknown := slices.Clone(lines)
	for _, run := range runs {
		run, err := r.Checked(ctx, run)
		if err != nil {
			return err
		}
		q.Run, q.Sources = run.Number, false
		err = archive.Map(ctx, r, q, archive.BlocksAtOnce(), func(ctx context.Context, b model.Block) (lumi.Block, error) {
			return lumi.Read(ctx, r, run, b, lines)
		}, func(b lumi.Block) error {
			unknown = slices.DeleteFunc(unknown, func(line string) bool { return b.On(line) || slices.Contains(b.LinesOff, line) })
			return emit(b)
		})
		if err != nil {
			return err
		}
	}
	if len(unknown) > 0 {
		return fmt.Errorf("the menus of these blocks have no line named %s", listCell(unknown))
	}
	return nil
}

// printGoodList prints the list of good blocks. With warn, it names the lines that were off in some of them, and
// counts the failures, since the list would make those yields too low.
func printGoodList(cmd *cobra.Command, each exposures, allowed []lumi.Flaw, cms, warn bool) error {
	list, seen, liveOn := lumi.GoodList{}, map[string]bool{}, map[string]uint64{}
	failed := map[string]uint64{}
	var blocks, events, live, debug, left, unchecked, flagged uint64
	var bad parcel.Set
	err := each(func(b lumi.Block) error {
		for line, n := range b.Failed {
			failed[line] += n
		}
		if !b.Good(allowed) {
			left++
			if !b.BadBoards.Empty() && !slices.Contains(allowed, lumi.BadBoards) {
				flagged, bad = flagged+1, bad.Union(b.BadBoards)
			} else if b.Good(append([]lumi.Flaw{lumi.Unchecked}, allowed...)) {
				unchecked++
			}
			return nil
		}
		if cms {
			b.Block = lumi.CMSNumber(b.Block)
		}
		list.Add(b)
		blocks, events, live, debug = blocks+1, events+b.Events, live+b.Live, debug+b.Debug
		for line := range b.Prescales { // those that saw events
			if seen[line] = true; b.On(line) {
				liveOn[line] += b.Live
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	notice(cmd, "%d good blocks have %d collisions, of which %d were live; %d blocks are left out.", blocks, events, live, left)
	if flagged > 0 {
		notice(cmd, "In %d of those left out, boards are flagged as bad: %s. If you can do without those, name the others with --needs.", flagged, archive.BoardSetText(bad))
	}
	if unchecked > 0 {
		notice(cmd, "For %d of those left out, nothing shows that the boards were live. The newest blocks are checked within seconds.", unchecked)
	}
	if partly := slices.DeleteFunc(slices.Sorted(maps.Keys(seen)), func(line string) bool { return liveOn[line] == live }); warn && len(partly) > 0 {
		notice(cmd, "These lines were on in only some of them, so their yields need --line: %s.", listCell(partly))
	}
	if warn && debug > 0 {
		notice(cmd, "An algorithm failed on %d of their events, so the yields of its lines need --line.", debug)
	}
	for _, line := range slices.Sorted(maps.Keys(failed)) {
		notice(cmd, "Line %s failed on %d events. With --allow line_failed their blocks count, and its yield lacks those that it would have selected.", line, failed[line])
	}
	return printJSON(cmd, list)
}

func listExposures(cmd *cobra.Command, o *options, each exposures, lines []string) error {
	list := o.newListing(cmd, "RUN\tBLOCK\tEVENTS\tLIVE\tLIVE TIME\tFLAWS\tEFFECTIVE PRESCALES")
	err := each(func(b lumi.Block) error {
		maps.DeleteFunc(b.Prescales, func(line string, _ float64) bool { return len(lines) > 0 && !slices.Contains(lines, line) })
		return list.add(b, func() []any {
			var flaws, prescales []string
			for _, flaw := range b.Flaws {
				flaws = append(flaws, string(flaw))
			}
			for _, line := range slices.Sorted(maps.Keys(b.Prescales)) {
				if n := b.Prescales[line]; n > 1 || len(lines) > 0 {
					prescales = append(prescales, fmt.Sprintf("%s=%.6g", line, n))
				}
			}
			return []any{b.Run, b.Block, b.Events, b.Live, fmt.Sprintf("%.3f%%", 100*b.LiveTime), listCell(flaws), listCell(prescales)}
		})
	})
	return list.finish(err)
}
