// Package cli is the kestrel command. A program that registers algorithms of
// its own and then calls Main is a complete Kestrel with those algorithms.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/util/program"
)

// commands lists the subcommands. Each file adds its own from init.
var commands []func(*options) *cobra.Command

// Main runs the command line and exits. Call it first thing in main: nodes
// start their worker processes by running the same program again.
func Main() {
	judge.ChildMain()
	program.Version = buildVersion()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the program at once
	err := newRootCommand().ExecuteContext(ctx)
	if err == nil {
		os.Exit(0)
	}
	if ctx.Err() != nil && errors.Is(err, context.Canceled) {
		if fmt.Fprintln(os.Stderr, "kestrel: interrupted"); errors.Is(err, rpc.ErrOutcomeUnknown) {
			fmt.Fprintln(os.Stderr, "kestrel:", rpc.ErrOutcomeUnknown)
		}
		os.Exit(130)
	}
	fmt.Fprintln(os.Stderr, "kestrel:", withoutEscapes(err.Error()))
	os.Exit(1)
}

func newRootCommand() *cobra.Command {
	o := &options{}
	root := &cobra.Command{
		Use:           "kestrel",
		Short:         "Kestrel builds, judges and stores a detector's events",
		Long:          "Kestrel builds, judges and stores a detector's events.\n\nTo see it work, run `kestrel fill`.",
		Version:       buildVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		// Either flag overrides both variables.
		PersistentPreRunE: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("dir") && !cmd.Flags().Changed("site") {
				o.dir, o.siteFile = os.Getenv("KESTREL_DIR"), os.Getenv("KESTREL_SITE")
			}
			return o.refuseIdleFlags(cmd, args)
		},
	}
	flags := root.PersistentFlags()
	flags.StringVar(&o.dir, "dir", "", "`folder` of a local cluster (or set KESTREL_DIR)")
	flags.StringVar(&o.siteFile, "site", "", "`file` that lists a site's machines (or set KESTREL_SITE)")
	flags.BoolVar(&o.json, "json", false, "print one JSON object a line")
	flags.BoolVar(&o.asNode, "as-node", false, "use a node's credentials, while control cannot tell which users are revoked")
	cobra.CheckErr(root.MarkPersistentFlagDirname("dir"))
	cobra.CheckErr(root.MarkPersistentFlagFilename("site", "yaml", "yml"))
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	for _, newCommand := range commands {
		root.AddCommand(newCommand(o))
	}
	addCost(root, o)
	addReleaseFlags(root, o)
	addUsageToArgumentErrors(root)
	takeSingleValues(root)
	return root
}

// version is set by a release build, with -ldflags -X.
var version string

func buildVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

// options holds the flags that every command shares.
type options struct {
	// sampleParts, if set, gives the parts of the detector whose events a command tries its menus on.
	sampleParts func() (parts.Names, error)

	dir      string
	siteFile string
	json     bool
	asNode   bool

	releases commandReleases
}

// defaultDir is where `up` keeps a cluster, and other commands look for one,
// when neither --dir nor --site is given.
const defaultDir = "kestrel-data"

// localDir returns the folder of the local cluster.
func (o *options) localDir() string {
	if o.dir == "" {
		return defaultDir
	}
	return o.dir
}

// loadSite returns the site that --site or --dir names. Given both, --dir
// replaces the folder in which the site's nodes keep their files.
func (o *options) loadSite() (*sitefile.File, error) {
	if o.siteFile == "" {
		s, err := sitefile.Load(filepath.Join(o.localDir(), site.FileName))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("no cluster in %s: name one with --dir or --site, or start one with `kestrel up`", o.localDir())
		}
		return s, err
	}
	s, err := sitefile.Load(o.siteFile)
	if err == nil && o.dir != "" {
		err = s.MoveTo(o.dir)
	}
	return s, err
}

// connection is a user's way into a cluster.
type connection struct {
	Site        *sitefile.File
	Credentials *credentials.Set
	Control     *userapi.Client
}

// connect finds the cluster, and acts as an operator if this user holds an
// operator's credentials and as a reader otherwise. It sends nothing yet.
func (o *options) connect() (*connection, error) {
	s, err := o.loadSite()
	if err != nil {
		return nil, err
	}
	load := credentials.LoadUser
	if o.asNode {
		load = func(dir string) (*credentials.Set, error) { return credentials.Load(dir, credentials.Node) }
	}
	creds, err := load(s.Credentials)
	if err != nil {
		return nil, err
	}
	return &connection{Site: s, Credentials: creds, Control: userapi.NewClient(s.Site, creds)}, nil
}

// printJSON writes value as one line of the command's output.
func printJSON(cmd *cobra.Command, value any) error {
	return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
}
