package cli

// A yield is right only if its events and its live time are of the same blocks. This file holds the live time against
// the export whose weights the user will add up.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/lumi"
	"valmont.example/kestrel/internal/proto/model"
)

// yieldSources says which exports have the chosen lines' events.
type yieldSources struct {
	reader *archive.Reader
	runs   []model.RunInfo
	blocks ids.Range
	lines  []string
	stream *string // the one that the user has named, if any
	routes map[ids.Run]*lumi.Routes
}

func (y *yieldSources) read(ctx context.Context) (err error) {
	y.routes = map[ids.Run]*lumi.Routes{}
	for _, run := range y.runs {
		if y.routes[run.Number], err = lumi.ReadRoutes(ctx, y.reader, archive.Query{Run: run.Number, Blocks: y.blocks}, y.lines); err != nil {
			return err
		}
	}
	for _, line := range y.lines {
		if y.stream != nil && y.wasOn(line) && !slices.Contains(y.streamsOf(line), *y.stream) {
			return fmt.Errorf("--stream: %s has the yield of line %s in none of these blocks; %s", exportName(*y.stream), line, y.advice(line))
		}
	}
	return nil
}

func (y *yieldSources) wasOn(line string) bool {
	return slices.ContainsFunc(y.runs, func(run model.RunInfo) bool { return len(y.routes[run.Number].Lines[line].On) > 0 })
}

// streamsOf lists the streams whose exports give a line's yield in any of the blocks.
func (y *yieldSources) streamsOf(line string) (streams []string) {
	for _, routes := range y.routes {
		streams = slices.AppendSeq(streams, maps.Keys(routes.Lines[line].Streams))
	}
	slices.Sort(streams)
	return slices.Compact(streams)
}

// gap names the first run's blocks in which a stream's export does not give a line's yield. It is empty if there are none.
func (y *yieldSources) gap(line, stream string) string {
	for _, run := range y.runs {
		if lacking := y.routes[run.Number].Lines[line].Lacking(stream); len(lacking) > 0 {
			return fmt.Sprintf("run %d, blocks %s", run.Number, archive.RangesText(lacking))
		}
	}
	return ""
}

func (y *yieldSources) advice(line string) string {
	named := slices.DeleteFunc(y.streamsOf(line), func(stream string) bool { return stream == "" })
	return fmt.Sprintf("the line feeds %s, so export such a stream and name it with --stream", strings.Join(named, " or "))
}

func exportName(stream string) string {
	if stream == "" {
		return "the export of all saved events"
	}
	return "the export of stream " + stream
}

// warnOfChanges names the lines for which it matters which export the user takes.
func (y *yieldSources) warnOfChanges(cmd *cobra.Command) {
	for _, line := range y.lines {
		for _, stream := range slices.Backward(y.streamsOf(line)) {
			if gap := y.gap(line, stream); gap != "" {
				notice(cmd, "warning: %s lacks events of line %s in %s; %s", exportName(stream), line, gap, y.advice(line))
				break
			}
		}
	}
}

// fitted adds the flaws of the blocks that do not fit the exports.
func (y *yieldSources) fitted(each exposures) exposures {
	return func(emit func(lumi.Block) error) error {
		return each(func(b lumi.Block) error {
			y.routes[b.Run].Fit(&b, y.stream)
			return emit(b)
		})
	}
}

// checkExported fails unless each of a folder's exports that the user might add up has every closed block, at the
// reader's revision, and all the lines' events in it.
func (y *yieldSources) checkExported(ctx context.Context, dir string) error {
	found, inFolder := map[ids.Run][]export.Found{}, map[string]bool{}
	for _, run := range y.runs {
		exports, err := export.Find(ctx, y.reader, run, y.blocks, dir)
		if err != nil {
			return fmt.Errorf("--exported: %w", err)
		}
		for _, f := range exports {
			inFolder[f.Stream] = true
		}
		found[run.Number] = exports
	}
	if len(inFolder) == 0 {
		return fmt.Errorf("--exported: %s has no exported file of these blocks", dir)
	}
	streams, err := y.usable(slices.Sorted(maps.Keys(inFolder)), dir)
	if err != nil {
		return err
	}
	for _, run := range y.runs {
		for _, stream := range streams {
			if err := y.checkFiles(run.Number, stream, found[run.Number], dir); err != nil {
				return err
			}
		}
	}
	return nil
}

// usable returns those of a folder's streams that the user might add up. It fails if one of them would give a wrong yield.
func (y *yieldSources) usable(inFolder []string, dir string) (streams []string, _ error) {
	if y.stream != nil {
		return []string{*y.stream}, nil
	}
	for _, line := range y.lines {
		fed := slices.DeleteFunc(y.streamsOf(line), func(stream string) bool { return !slices.Contains(inFolder, stream) })
		if len(fed) == 0 && y.wasOn(line) {
			return nil, fmt.Errorf("no export in %s has the events of line %s; %s", dir, line, y.advice(line))
		}
		for _, stream := range fed {
			if gap := y.gap(line, stream); gap != "" {
				return nil, fmt.Errorf("%s in %s lacks events of line %s in %s, so this live time does not fit it; %s", exportName(stream), dir, line, gap, y.advice(line))
			}
		}
		streams = append(streams, fed...)
	}
	if len(streams) == 0 {
		return inFolder, nil
	}
	return streams, nil
}

// checkFiles checks a stream's files of a run, in each format by itself.
func (y *yieldSources) checkFiles(run ids.Run, stream string, exports []export.Found, dir string) error {
	needed := y.routes[run].Exportable
	if y.stream != nil { // the other blocks get a flaw
		for _, route := range y.routes[run].Lines {
			needed = needed.Intersect(route.Streams[stream])
		}
	}
	if exports = slices.DeleteFunc(slices.Clone(exports), func(f export.Found) bool { return f.Stream != stream }); len(exports) == 0 {
		exports = []export.Found{{}}
	}
	for _, f := range exports {
		if len(f.Mismatched) > 0 {
			return fmt.Errorf("the files of run %d, blocks %s, in %s are there twice, or are damaged or of another revision, so this live time does not fit their events; %s",
				run, archive.RangesText(f.Mismatched), dir, revisionAdvice(y.reader))
		}
		if missing := needed.Minus(f.Blocks); len(missing) > 0 {
			name := exportName(stream)
			if len(exports) > 1 {
				name += " as " + string(f.Format)
			}
			return fmt.Errorf("%s has no exported file of run %d, blocks %s, in %s, so this live time does not fit its events; export those blocks, or choose others with --run and --block",
				dir, run, archive.RangesText(missing), name)
		}
	}
	return nil
}
