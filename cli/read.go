package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/pace"
)

// selection holds the flags with which the reading commands choose their data.
type selection struct {
	run    ids.Run
	blocks string
	stream string
	from   string // a URL
}

func (s *selection) addRun(cmd *cobra.Command) {
	cmd.Flags().Uint32Var((*uint32)(&s.run), "run", 0, "run `number` (default: the newest)")
}

func (s *selection) addRunAndBlocks(cmd *cobra.Command) {
	s.addRun(cmd)
	cmd.Flags().StringVar(&s.blocks, "block", "", "a block or a `range` of them, such as 7, 7-12 or 7- (default: all)")
}

func (s *selection) addStream(cmd *cobra.Command) {
	cmd.Flags().StringVar(&s.stream, "stream", "", "`name` of a menu's stream, debug or quarantine (default: every saved event)")
}

// withReader calls fn with a reader of the cluster.
func (o *options) withReader(cmd *cobra.Command, fn func(*archive.Reader) error) error {
	return o.withSource(cmd, &selection{}, fn)
}

// openReader returns a reader of the cluster, or of the transferred run that is chosen.
func (o *options) openReader(cmd *cobra.Command, chosen *selection) (*archive.Reader, error) {
	if cmd.Flags().Changed("from") {
		return openCopy(cmd, chosen)
	}
	s, err := o.loadSite()
	if err != nil {
		return nil, err
	}
	defer noticeIfSlow(cmd, "waiting for control to answer; if the cluster is not running, `kestrel up` starts it")()
	return archive.Open(cmd.Context(), s.Site)
}

// withSource is withReader for a command that has --from.
func (o *options) withSource(cmd *cobra.Command, chosen *selection, fn func(*archive.Reader) error) error {
	pace.WatchForSuspension()
	r, err := o.openReader(cmd, chosen)
	if err != nil {
		return err
	}
	defer r.Close()
	o.releases.adapt(r.Releases)
	// Readers keep little and discard much, so the garbage collector would run constantly. This ballast makes it wait
	// for more garbage. It is never touched, so it uses no memory.
	defer runtime.KeepAlive(make([]byte, 128<<20))
	return fn(r)
}

// withSelection is withReader once the run, blocks and stream are known to exist.
func (o *options) withSelection(cmd *cobra.Command, s *selection, fn func(*archive.Reader, model.RunInfo, archive.Query) error) error {
	blocks, err := archive.ParseBlocks(s.blocks)
	if err != nil {
		return err
	}
	return o.withSource(cmd, s, func(r *archive.Reader) error {
		run, err := r.Run(cmd.Context(), s.run)
		if err != nil {
			return err
		}
		if err := errors.Join(archive.CheckBlocks(run, blocks), r.CheckStream(cmd.Context(), run, s.stream)); err != nil {
			return err
		}
		noticeLostInRecovery(cmd, run, blocks)
		return fn(r, run, archive.Query{Run: run.Number, Blocks: blocks, Sources: true})
	})
}

// listing prints a list of any length, as JSON lines or as a table.
type listing struct {
	out     *bufio.Writer
	encoder *json.Encoder // nil for a table
	table   *tabwriter.Writer
	heading string
	rows    int
}

// listingPage is the rows that are aligned together, under one heading.
const listingPage = 1000

func (o *options) newListing(cmd *cobra.Command, heading string) *listing {
	l := &listing{out: bufio.NewWriterSize(cmd.OutOrStdout(), 64<<10), heading: heading}
	l.table = tabwriter.NewWriter(l.out, 0, 0, 2, ' ', 0)
	if o.json {
		l.encoder = json.NewEncoder(l.out)
	}
	return l
}

// add prints value as JSON, or else the table row that cells gives.
func (l *listing) add(value any, cells func() []any) error {
	if l.encoder != nil {
		return l.encoder.Encode(value)
	}
	var text []string
	for _, cell := range cells() {
		text = append(text, fmt.Sprint(cell))
	}
	row := strings.Join(text, "\t") + "\n"
	if l.rows%listingPage == 0 {
		row = l.heading + "\n" + row
	}
	_, err := io.WriteString(l.table, row)
	if l.rows++; err == nil && l.rows%listingPage == 0 {
		return l.table.Flush()
	}
	return err
}

// finish prints what is buffered, even after a failure, and returns err or its own.
func (l *listing) finish(err error) error {
	if flushed := errors.Join(l.table.Flush(), l.out.Flush()); err == nil {
		return flushed
	}
	return err
}

// notice tells the user something beside a command's output.
func notice(cmd *cobra.Command, format string, args ...any) {
	_, _ = fmt.Fprintln(cmd.ErrOrStderr(), withoutEscapes(fmt.Sprintf(format, args...))) // nowhere to report it
}

// noticeLacking names the blocks that a command has described although they lack results.
func noticeLacking(cmd *cobra.Command, blocks ids.Set) {
	if len(blocks) > 0 {
		notice(cmd, "LACKING: blocks %s lack results, with any saved events among them. Every copy is destroyed, or a recovery may have lost their record.", archive.RangesText(blocks))
	}
}

// noticeLostInRecovery says what the site knows of those of some blocks that have events with an unknown outcome.
func noticeLostInRecovery(cmd *cobra.Command, run model.RunInfo, blocks ids.Range) {
	if lost := run.LostInRecovery.Blocks.Within(blocks); len(lost) > 0 {
		notice(cmd, "NOT KNOWN: blocks %s of run %d have events whose outcome is not known here. They are not live time, but may have been saved: %s.",
			archive.RangesText(lost), run.Number, run.LostInRecovery.Known)
	}
}

// listCell joins names for a table.
func listCell(names []string) string {
	if len(names) == 0 {
		return "-"
	}
	return strings.Join(names, ",")
}

// countsCell lists the entries that are above floor, as name=value.
func countsCell(counts map[string]uint64, floor uint64) string {
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if counts[name] > floor {
			entries = append(entries, fmt.Sprintf("%s=%d", name, counts[name]))
		}
	}
	return listCell(entries)
}
