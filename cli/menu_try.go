package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/trial"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/site/scenario"
)

// trialSample says which events a menu is tried on.
type trialSample struct {
	files    []string
	recorded bool
	parked   bool
	run      ids.Run
	stream   string
	scenario string
	limit    int
	payloads []string // as NAME=FILE
	against  string   // the menu to compare with
}

func newMenuTryCommand(o *options) *cobra.Command {
	var sample trialSample
	var rate float64
	var out string
	cmd := &cobra.Command{
		Use:   "try MENU [RAW-FILE-OR-FOLDER...]",
		Short: "Measure each line's rate, overlaps, efficiency and CPU on a sample",
		Long: "Measure each line's rate, overlaps, efficiency and CPU time, and each stream's bytes, on a sample: the generator's collisions, " +
			"a run's unbiased stream, or exported raw files. Only --run needs a cluster." + menuArgumentHelp,
		Example: "  kestrel menu try mine.yaml\n  kestrel menu try mine.yaml --run 1",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			sample.files, sample.recorded = args[1:], cmd.Flags().Changed("run") || cmd.Flags().Changed("stream") || sample.parked
			if sample.limit < 1 || !(rate >= 0 && rate <= 1e12) {
				return errors.New("--events and --rate must be positive numbers")
			}
			if cmd.Flags().Changed("out") {
				if err := sample.prepareRows(cmd, out); err != nil {
					return fmt.Errorf("--out: %w", err)
				}
			}
			o.sampleParts = func() (parts.Names, error) { return sample.parts(cmd, o) }
			menus, err := o.loadMenus(cmd, args[0])
			if err != nil {
				return err
			}
			report, err := sample.try(cmd, o, menus[0])
			if err != nil {
				return err
			}
			if rate > 0 && !report.Unbiased {
				return errors.New("a menu chose this sample's events, so it gives no rates; leave out --rate, or take a stream of blind lines")
			} else if rate > 0 {
				report.Rate = rate
			}
			if out != "" {
				if err := export.Answers(out, menus[0], report.Answers); err != nil {
					return fmt.Errorf("--out: %w", err)
				}
				notice(cmd, "Wrote %d rows to %s.", len(report.Answers), out)
			}
			switch err := o.say(cmd, report, "%s", report); {
			case err == nil && report.Panics > 0:
				return fmt.Errorf("algorithms failed on %d of the %d events; the first: %s", report.Panics, report.Events, report.FirstPanic)
			case err == nil && report.NotCompared != "" && sample.against != "":
				return fmt.Errorf("--against %s: %s", sample.against, report.NotCompared)
			default:
				return err
			}
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&sample.scenario, "scenario", "", "generate the sample from this scenario `file`")
	flags.Uint32Var((*uint32)(&sample.run), "run", 0, "take the sample from this run (0: the newest)")
	flags.StringVar(&sample.stream, "stream", "unbiased", "the run's stream to take it from")
	flags.BoolVar(&sample.parked, "parked", false, "take it from the run's events that wait for stage two")
	cmd.MarkFlagsMutuallyExclusive("parked", "stream")
	flags.IntVar(&sample.limit, "events", 100_000, "the most events to take from a run or files; with --out, all unless this is given")
	flags.StringArrayVar(&sample.payloads, "condition", nil, "take a condition's payload from a file, as `NAME=FILE` (default: the run's last payload, or the release's default)")
	flags.StringVar(&sample.against, "against", "", "compare with this `MENU` on the same events, or with none if it is empty (default: current, if the sample is a run's)")
	flags.StringVarP(&out, "out", "o", "", "write each line's answer on every event to this .root or .parquet `file`")
	flags.Float64Var(&rate, "rate", 0, "input events a second to quote rates for (default: the scenario's, or the run's mean)")
	return cmd
}

// prepareRows checks, before any event is judged, that the sample's rows can be written to a file.
func (s *trialSample) prepareRows(cmd *cobra.Command, path string) error {
	if len(s.files) == 0 && !s.recorded {
		return errors.New("it needs recorded events; give raw files or --run")
	}
	if !cmd.Flags().Changed("events") {
		s.limit = math.MaxInt
	}
	_, nameErr := export.FormatOf(path)
	_, folderErr := os.Stat(filepath.Dir(path))
	return cmp.Or(nameErr, folderErr)
}

// menus gives the tried menu its payloads, and adds the menu to compare it with. That one has no payloads from
// --condition, so that the comparison shows their effect too.
func (s trialSample) menus(cmd *cobra.Command, o *options, m *menu.Menu, ofRun conditions.Set) (menus trial.Menus, err error) {
	if menus.Tried, err = o.withTrialPayloads(m, s.payloads, ofRun); err != nil {
		return menus, err
	}
	noticePayloads(cmd, menus.Tried)
	byDefault := s.recorded && !cmd.Flags().Changed("against")
	if s.against == "" && !byDefault {
		return menus, nil
	}
	argument := cmp.Or(s.against, "current")
	other, err := o.loadMenu(cmd, argument)
	if err == nil && argument == "current" { // the payloads in force may be for later events than the sample's
		other = other.WithPayloads(conditions.Sets{}.Completed(other.Conditions, m.Payloads[0], 1).Completed(other.Conditions, m.Payloads[1], 2))
	}
	if err == nil {
		other, err = o.withTrialPayloads(other, nil, ofRun)
	}
	switch {
	case err != nil && !byDefault:
		return menus, fmt.Errorf("--against %s: %w", s.against, err)
	case err != nil:
		notice(cmd, "There is no comparison with the menu in force: %v", err)
	case !byDefault || other.Version != menus.Tried.Version:
		menus.Against = other
	}
	return menus, nil
}

func (s trialSample) try(cmd *cobra.Command, o *options, m *menu.Menu) (_ trial.Report, err error) {
	ctx := cmd.Context()
	var menus trial.Menus
	if !s.recorded {
		if menus, err = s.menus(cmd, o, m, nil); err != nil {
			return trial.Report{}, err
		}
	}
	switch fromFiles, fromScenario := len(s.files) > 0, s.scenario != ""; {
	case fromFiles && (s.recorded || fromScenario) || s.recorded && fromScenario:
		return trial.Report{}, errors.New("give one sample: raw files, --run and --stream, or --scenario")
	case fromFiles:
		paths, err := rawFiles(s.files)
		if err != nil {
			return trial.Report{}, err
		}
		o.releases.lookBeside(paths)
		return trial.Files(ctx, o.releaseSource(), menus, paths, s.limit)
	case s.recorded:
		return s.tryRun(cmd, o, m)
	case fromScenario:
		sc, err := o.loadScenario(s.scenario)
		if err != nil {
			return trial.Report{}, err
		}
		return trial.Generated(ctx, o.releaseSource(), menus, sc)
	}
	notice(cmd, "The sample is the toy detector's generated collisions. For your own events, give raw files or --run.")
	if !namesSite(cmd) {
		return trial.Generated(ctx, o.releaseSource(), menus, scenario.Default())
	}
	at, err := o.loadSite()
	if err != nil {
		return trial.Report{}, err
	}
	report, err := trial.Generated(ctx, o.releaseSource(), menus, at.Scenario)
	report.Rate = at.Rate
	return report, err
}

func (s trialSample) tryRun(cmd *cobra.Command, o *options, m *menu.Menu) (report trial.Report, err error) {
	if s.parked {
		s.stream = archive.ParkedSample
	}
	err = o.withReader(cmd, func(reader *archive.Reader) error {
		last, err := reader.LastPayloads(cmd.Context(), s.run)
		if err != nil {
			return err
		}
		menus, err := s.menus(cmd, o, m, last)
		if err != nil {
			return err
		}
		report, err = trial.Run(cmd.Context(), menus, reader, s.run, s.stream, s.limit)
		return err
	})
	if errors.Is(err, trial.ErrEmpty) && s.parked {
		err = errors.New("the run has no parked events; `kestrel stage2 hold` keeps them waiting")
	} else if errors.Is(err, trial.ErrEmpty) {
		err = fmt.Errorf("the run saved no event to the stream %s. Take a run under a menu that sends it more "+
			"(the reference menu's `sample: 200000` gives few), name another --stream, or leave out --run to use generated collisions", s.stream)
	}
	return report, err
}

// namesSite reports whether the command line names a site. The environment does not count for a command that needs none.
func namesSite(cmd *cobra.Command) bool {
	return cmd.Flags().Changed("site") || cmd.Flags().Changed("dir")
}
