package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/histogramfile"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
)

func init() { commands = append(commands, newHistogramsCommand) }

// histogramRow is one histogram as `histograms --json` prints it.
type histogramRow struct {
	Name   string  `json:"name"`
	Run    ids.Run `json:"run"`
	Title  string  `json:"title"`
	Exact  bool    `json:"exact"`
	Events uint64  `json:"events"`
	// Eligible includes the events that were left out by a sample, or skipped.
	Eligible uint64    `json:"eligible,omitempty"`
	X        string    `json:"x"`
	Edges    []float64 `json:"edges"`
	Y        string    `json:"y,omitempty"`
	YEdges   []float64 `json:"y_edges,omitempty"`
	// Counts has a number for each bin of x, or else a list of the counts along y.
	Counts any `json:"counts"`
	// Entries includes Outside, which is those that lie in no bin.
	Entries uint64 `json:"entries"`
	Outside uint64 `json:"outside"`

	bins string
}

func newHistogramsCommand(o *options) *cobra.Command {
	var query userapi.HistogramQuery
	var out string
	cmd := &cobra.Command{
		Use:   "histograms [NAME...]",
		Short: "List a run's live histograms, or write them to a ROOT or JSON file",
		Long: "List the live histograms of a run, merged over the farm. A menu declares them under `histograms`. They are estimates.\n" +
			"A NAME may be a pattern, such as 'muon_*'. With --json, each histogram's edges and counts are printed too.",
		Example: "  kestrel histograms --run 42 --out run42.root\n  kestrel histograms jpsi --last 30s --json",
		RunE: o.connected(func(cmd *cobra.Command, c *connection, names []string) error {
			query.Names = names
			found, err := c.Control.Histograms(cmd.Context(), query)
			if err != nil {
				return err
			} else if len(found.Histograms) == 0 {
				return noHistograms(found, names)
			}
			for _, name := range names {
				if !strings.ContainsAny(name, `*?[\`) && !slices.ContainsFunc(found.Histograms, func(h model.Histogram) bool { return h.Spec.Name == name }) {
					return noHistograms(found, []string{name})
				}
			}
			if cmd.Flags().Changed("out") {
				if err := histogramfile.Write(out, found.Run, found.Histograms); err != nil {
					return err
				}
				return o.say(cmd, map[string]any{"run": found.Run, "histograms": len(found.Histograms), "file": out},
					"wrote the histograms of run %d to %s: %d in all, and they are estimates", found.Run, out, len(found.Histograms))
			}
			var rows []histogramRow
			for _, h := range found.Histograms {
				rows = append(rows, rowOfHistogram(found.Run, h))
			}
			return printRows(o, cmd, rows, "NAME\tRUN\tBINS\tEVENTS\tELIGIBLE\tENTRIES\tOUTSIDE\tKIND\tOF", func(r histogramRow) []any {
				eligible := "-"
				if r.Eligible > 0 {
					eligible = fmt.Sprint(r.Eligible)
				}
				return []any{r.Name, r.Run, r.bins, r.Events, eligible, r.Entries, r.Outside, map[bool]string{true: "exact", false: "estimate"}[r.Exact], r.Title}
			})
		}),
	}
	cmd.Flags().Uint32Var((*uint32)(&query.Run), "run", 0, "the run's `number` (default: the newest that has histograms)")
	cmd.Flags().DurationVar(&query.Recent, "last", 0, "give only the counts that have come in this `time`, from 5s to 1m")
	cmd.Flags().StringVar(&out, "out", "", "write them to this `file`, which ends with .root, or with .json for Python's hist")
	return cmd
}

func noHistograms(found model.RunHistograms, names []string) error {
	switch {
	case len(found.Kept) == 0:
		return errors.New("no run has histograms yet; a menu declares them under `histograms`, and their first counts come some seconds after its events")
	case !slices.Contains(found.Kept, found.Run):
		return fmt.Errorf("control has no histograms of run %d; the oldest that it has are of run %d, and the newest of run %d", found.Run, found.Kept[0], found.Kept[len(found.Kept)-1])
	}
	return fmt.Errorf("run %d has no histogram named %s; one is listed once an event was eligible for it", found.Run, strings.Join(names, " or "))
}

func rowOfHistogram(run ids.Run, h model.Histogram) histogramRow {
	x := &h.Spec.Axes[0]
	row := histogramRow{Name: h.Spec.Name, Run: run, Title: h.Spec.Title(), Exact: h.Exact, Events: h.Events, Eligible: h.Eligible, X: x.Label(), Edges: x.Edges()}
	row.bins = fmt.Sprintf("%d in %s", x.Bins, row.X)
	inside := [][]uint64{h.Cells[1 : 1+x.Bins]}
	if row.Counts = inside[0]; len(h.Spec.Axes) == 2 {
		y := &h.Spec.Axes[1]
		inside = slices.Collect(slices.Chunk(h.Cells, y.Bins+2))[1 : 1+x.Bins]
		for i := range inside {
			inside[i] = inside[i][1 : 1+y.Bins]
		}
		row.Y, row.YEdges, row.Counts = y.Label(), y.Edges(), inside
		row.bins += fmt.Sprintf(" by %d in %s", y.Bins, row.Y)
	}
	for _, count := range h.Cells {
		row.Entries += count
	}
	row.Outside = row.Entries
	for _, count := range slices.Concat(inside...) {
		row.Outside -= count
	}
	return row
}

// withPresentHistograms returns a stored menu's text with the histograms that its version has now.
func (o *options) withPresentHistograms(cmd *cobra.Command, stored model.Menu) ([]byte, error) {
	c, err := o.connect()
	if err != nil {
		return nil, err
	}
	defer c.Control.Close()
	declared, err := c.Control.MenuHistograms(cmd.Context(), stored.Version)
	if errors.Is(err, rpc.ErrNoSuchCall) || errors.Is(err, rpc.ErrConflict) { // control is older than histograms, or cannot run the menu
		return stored.Text, nil
	} else if err != nil {
		return nil, err
	}
	return menu.TextWithHistograms(stored.Text, declared.Watch)
}
