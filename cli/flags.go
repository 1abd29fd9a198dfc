package cli

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// idleFlags is a rule that says when some flags would have no effect on some commands. Giving such a flag is an error,
// since the user expects something of it. Flags that merely exclude each other are declared with their command.
type idleFlags struct {
	commands, flags []string
	// when is nil if the flags never have an effect there.
	when func(o *options, cmd *cobra.Command, args []string) bool
	why  string
}

var idleFlagRules = []idleFlags{
	{[]string{"scenario show", "scenario random", "menu vet", "disk format", "disk show"}, []string{"dir", "site"}, nil, "it uses no site"},
	{[]string{"menu algorithms"}, []string{"dir", "site"}, hasNoArguments, "it uses no site unless you name a release"},
	{[]string{"search"}, []string{"dir"}, unset("host"), "without --site and --host, each fill takes a temporary folder"},
	{[]string{"site init"}, []string{"dir"}, nil, "the site file says where everything goes"},
	{[]string{"site init", "site check"}, []string{"site", "dir"}, namesAnotherSite, "the argument names the site file"},
	{[]string{"up", "readout", "farm", "store", "control", "mover", "detector"}, []string{"json"}, nil, "it prints no results"},
	{[]string{"scenario show", "scenario random"}, []string{"json"}, nil, "it prints a scenario file, which is YAML"},
	{[]string{"detector"}, []string{"spare"}, unset("tcp"), "a ring cannot move to a spare; add --tcp"},
	{[]string{"lumi"}, []string{"allow", "cms", "needs"}, unset("good"), "it applies to the list of good blocks; add --good"},
	{[]string{"blocks", "decisions", "events", "export", "lumi", "replay"}, []string{"dir", "site"}, readsACopy, "--from uses no site"},
	{[]string{"export"}, []string{"follow", "parked"}, readsACopy, "--from reads only what has been transferred"},
	{[]string{"audit"}, []string{"sample", "readout-lost"}, hasNoSeed, "it applies to events that are made again, and --no-seed makes none"},
	{[]string{"lumi"}, []string{"all-runs"}, readsACopy, "--from reads one run"},
	{[]string{"menu try"}, []string{"events"}, triesGeneratedEvents, "it limits a sample from a run or from raw files"},
	{[]string{"menu try"}, []string{"dir", "site"}, triesToyOnAnotherDetector, "the sample would be the toy detector's; add --run, --parked or raw files"},
	{[]string{"run start"}, []string{"rate", "for"}, hasOwnBoards, "it steers the generator, and this site has its own boards"},
	{[]string{"run start", "menu try"}, []string{"rate"}, unset("rate"), "a rate must be above zero"},
	{[]string{"run start"}, []string{"for"}, unset("for"), "the run would go on until it is stopped; give a time above zero"},
	{[]string{"run start"}, []string{"block"}, unset("block"), "a block's length must be above zero"},
	{[]string{"export"}, []string{"parked"}, unset("parked"), "it would export the saved events; give the number of parked events to take"},
	{[]string{"export"}, []string{"line"}, unset("parked"), "it chooses among parked events; add --parked, or choose saved events with --stream"},
	{[]string{"stage2 hold", "stage2 resume", "stage2 first"}, []string{"run"}, unset("run"), "runs are numbered from 1"},
	{[]string{"block flag"}, []string{"overrule"}, unset("good"), "it takes back control's own flags; add --good"},
	{[]string{"histograms"}, []string{"run"}, unset("run"), "runs are numbered from 1"},
	{[]string{"histograms"}, []string{"last"}, unset("last"), "give a time from 5s to 1m"},
	{[]string{"node absent"}, []string{"lose-data"}, namesNoStore, "only a store holds data"},
	{[]string{"fill"}, []string{"new-site"}, unset("partial-after"), "the fill waits for every store; add --partial-after"},
	{[]string{"fill"}, []string{"partial-after"}, partialComesTooLate, "--start-wait ends the fill first"},
}

// onlyCallTheSite is the commands and groups that have no use for the nodes' folder, which --dir replaces when --site is given too.
var onlyCallTheSite = []string{
	"node", "plan", "recover", "release", "replay", "room", "run", "scrub", "site", "stage2", "status", "transfer", "upgrade",
	"acknowledge", "block", "blocks", "board", "conditions", "decisions", "events", "export", "histograms", "history", "lumi", "menu",
}

// refuseIdleFlags fails if a flag on the command line would be ignored.
func (o *options) refuseIdleFlags(cmd *cobra.Command, args []string) error {
	name := strings.TrimPrefix(cmd.CommandPath(), cmd.Root().Name()+" ")
	for _, rule := range idleFlagRules {
		at := slices.IndexFunc(rule.flags, cmd.Flags().Changed)
		if at >= 0 && slices.Contains(rule.commands, name) && (rule.when == nil || rule.when(o, cmd, args)) {
			return fmt.Errorf("--%s would have no effect on `%s`: %s", rule.flags[at], cmd.CommandPath(), rule.why)
		}
	}
	if o.asNode && !slices.Contains(onlyCallTheSite, strings.Fields(name)[0]) {
		return fmt.Errorf("--as-node would have no effect on `%s`: it is for commands to a running site", cmd.CommandPath())
	}
	if cmd.Flags().Changed("dir") && cmd.Flags().Changed("site") && slices.Contains(onlyCallTheSite, strings.Fields(name)[0]) {
		return fmt.Errorf("--dir would have no effect on `%s`: --site names the site, and it opens no node's folder", cmd.CommandPath())
	}
	return nil
}

// unset returns a condition that holds if a flag is empty, zero or false.
func unset(flag string) func(*options, *cobra.Command, []string) bool {
	return func(_ *options, cmd *cobra.Command, _ []string) bool {
		value := cmd.Flag(flag).Value.String()
		return value == "" || value == "0" || value == "0s" || value == "false"
	}
}

func namesAnotherSite(o *options, _ *cobra.Command, args []string) bool {
	if len(args) == 0 || o.siteFile == args[0] {
		return false
	}
	named, _ := os.Stat(args[0]) // a file that is missing is like no other
	flagged, _ := os.Stat(o.siteFile)
	return !os.SameFile(named, flagged)
}

func triesGeneratedEvents(_ *options, cmd *cobra.Command, args []string) bool {
	return len(args) == 1 && !slices.ContainsFunc([]string{"run", "stream", "parked"}, cmd.Flags().Changed)
}

func triesToyOnAnotherDetector(o *options, cmd *cobra.Command, args []string) bool {
	return triesGeneratedEvents(o, cmd, args) && !cmd.Flags().Changed("scenario") && hasOwnBoards(o, cmd, args)
}

// hasOwnBoards reports whether the site has real boards. If the site file does not load it returns false, and the
// command reports the error.
func hasOwnBoards(o *options, _ *cobra.Command, _ []string) bool {
	s, err := o.loadSite()
	return err == nil && !s.Synthetic()
}

func hasNoArguments(_ *options, _ *cobra.Command, args []string) bool { return len(args) == 0 }

func namesNoStore(_ *options, _ *cobra.Command, args []string) bool {
	return !strings.HasPrefix(args[0], "store-")
}

func partialComesTooLate(_ *options, cmd *cobra.Command, _ []string) bool {
	after, _ := cmd.Flags().GetDuration("partial-after") // both flags have this type
	wait, _ := cmd.Flags().GetDuration("start-wait")
	return wait > 0 && after >= wait
}

func hasNoSeed(o *options, cmd *cobra.Command, args []string) bool {
	return !unset("no-seed")(o, cmd, args)
}
