// Package fill takes a fill from start to finish: it starts the nodes as real
// processes, runs the scenario's beam and faults, waits for the drain and for
// repair, audits the result and reports.
//
// On a site, every machine runs the same Run. Each is an agent for its own
// nodes, and one of them also leads. A local fill is the case of one machine.
package fill

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/launch/firewall"
	"valmont.example/kestrel/internal/launch/janitor"
	"valmont.example/kestrel/internal/monitor/web"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/util/durable"
)

// rollbackFolder holds the copies for rollbacks. It is deleted at the end, so its name must not be one of the user's.
var rollbackFolder = "rollback-" + rand.Text()

// Config describes a fill.
type Config struct {
	Scenario scenario.Scenario
	// Place says where the fill runs. If it is zero, the fill runs in a temporary folder, which is kept only if the
	// fill fails and KeepFailed is set.
	launch.Place
	KeepFailed bool
	// Menus, if there are any, are the texts that take the place of the reference menu and its variants, in turn.
	Menus [][]byte
	// Releases are those that the menus name. The fill stores them on its site before the run starts.
	Releases []releasestore.Named
	// UnconfinedReleases lets them run on a kernel that cannot confine them, as the site file's key of that name does.
	UnconfinedReleases bool
	// StartWait is how long all nodes may take to be ready, and Patience how long
	// the drain or repair may make no progress. Zero takes a default, which is
	// longer on a site, where people start the machines.
	StartWait, Patience time.Duration
	// PartialAfter, if set, is how long to wait for the last farm nodes and stores
	// before starting without them.
	PartialAfter time.Duration
	// NewSite is the user's statement that no store has ever held data. Without it, an empty ledger waits for every
	// store.
	NewSite bool
	// Turn, if set, numbers this fill in a series that every machine takes. The run then waits until all
	// have reached that turn, since the nodes that a slower machine still runs are about to be stopped.
	Turn     int
	Progress io.Writer
}

func (c *Config) setDefaults() {
	startWait, patience := time.Minute, 30*time.Second
	if c.Site != nil {
		startWait, patience = 15*time.Minute, 2*time.Minute
	}
	if c.StartWait <= 0 {
		c.StartWait = startWait
	}
	if c.Patience <= 0 {
		c.Patience = patience
	}
}

// Result is how a fill ended.
type Result struct {
	Passed bool
	Lead   string  // the machine that has the report
	Report *Report // nil on the others
	Dir    string  // where the nodes' files are; empty if they were removed
}

// fill is one machine's part in a fill.
type fill struct {
	agent
	config Config
	screen *launch.Screen
	// asked means that a request to start the run went unanswered, so the newest
	// run may be this fill's own.
	asked bool
	// siteFile is the text that the nodes' site file had before the fill, if there was such a file.
	siteFile []byte
}

// Run takes the fill. An error means that it could not be taken; a fill that
// broke a promise has a Result. No process or firewall rule outlives Run, nor
// the calling process if that is killed.
func Run(ctx context.Context, config Config) (result Result, err error) {
	config.setDefaults()
	sweeper, err := launch.StartJanitor()
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, sweeper.Close()) }()
	temporary := config.Site == nil && config.Dir == ""
	if temporary {
		if config.Dir, err = os.MkdirTemp("", "kestrel-"); err != nil {
			return result, err
		}
		sweeper.Set(janitor.Item{Folder: config.Dir}, true)
	}
	f := &fill{config: config, screen: launch.NewScreen(config.Progress)}
	defer f.screen.Clear()
	if err := f.start(sweeper); err != nil {
		return result, err
	}
	defer f.Close()
	result, err = f.take(ctx)
	// Only a machine that lost power or was killed resumes its run. One that was told to stop starts afresh.
	err = errors.Join(err, os.RemoveAll(f.memoPath()))
	if keep := !result.Passed && config.KeepFailed && ctx.Err() == nil; !temporary || keep {
		sweeper.Set(janitor.Item{Folder: config.Dir}, false)
		result.Dir = f.Layout.Dir
	}
	return result, err
}

var errOwnBoards = errors.New("this site has its own board_program, which a fill cannot steer: " +
	"rehearse with --play and a raw export, or take real beam with `kestrel up` and `kestrel run start`")

// start refuses what cannot work before it starts anything.
func (f *fill) start(sweeper *janitor.Janitor) error {
	place, table := f.config.Place, fmt.Sprintf("kestrel_%d_%d", os.Getpid(), time.Now().UnixNano())
	s, err := place.LayOut(f.config.Scenario)
	if err == nil {
		err = place.Recognize(s)
	}
	if err != nil {
		return err
	}
	if !s.Synthetic() {
		return errOwnBoards
	}
	if err := s.MarkPolicyAsRehearsed(); err != nil {
		return err
	}
	s.UnconfinedReleases = s.UnconfinedReleases || f.config.UnconfinedReleases
	if f.plan, err = fault.NewPlan(s.Scenario, s.Site); err != nil {
		return err
	}
	f.firewall = firewall.New(table)
	if err := errors.Join(f.plan.CheckCuts(s, f.firewall), launch.CheckMemory(s, place.Nodes(s), launch.AvailableMemory())); err != nil {
		return err
	}
	if f.fill, err = fingerprint(s); err != nil {
		return err
	}
	for _, n := range place.Nodes(s) {
		f.stale = append(f.stale, metricsFiles(s.NodeDir(n))...)
	}
	if f.siteFile, err = os.ReadFile(place.File(s, site.FileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if f.Machine, err = launch.Start(place, s, sweeper); err != nil {
		return err
	}
	sweeper.Set(janitor.Item{Table: table}, len(f.plan.Of(scenario.Cut)) > 0)
	sweeper.Set(janitor.Item{Folder: place.File(s, rollbackFolder)}, true)
	f.screen.Say("Fill %s: %s, on %s.", s.Scenario.Name, describeBeam(s.Scenario), launch.DescribeCluster(s.Scenario))
	f.screen.Say("Files: %s", s.Dir)
	return nil
}

// fingerprint hashes the scenario and the site, so that machines can check that they mean the same fill.
func fingerprint(s *sitefile.File) (string, error) {
	sc := s.Scenario
	sc.Signal = make([]string, len(sc.Signal)) // the files may lie elsewhere on each machine
	sc.Play.Folder = ""
	text, err := json.Marshal([]any{sc, s.Nodes})
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8]), err
}

// take joins or starts the run, and sees it through as lead or follower.
func (f *fill) take(ctx context.Context) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer f.work.Wait()
	defer cancel()
	run, leading, err := f.join(ctx)
	if err != nil {
		if f.siteFile != nil { // or else a later `kestrel up` would apply the scenario's policies
			err = errors.Join(err, durable.WriteFile(f.File(f.Layout, site.FileName), f.siteFile, 0o644))
		}
		return Result{}, err
	}
	f.StartMovers()
	f.screen.Say("Control room: %s", web.URL(f.Layout.Of(site.Control)[0])) // only now does it answer
	f.begin(ctx, run)
	if leading != f.Name() {
		f.screen.Say("In run %d, which %s leads.", run.Number, leading)
		v, err := f.follow(ctx)
		if !errors.Is(err, errLeadSilent) {
			return Result{Passed: err == nil && v.Violations == 0, Lead: v.Lead}, err
		}
		f.screen.Say("%s is silent, so this machine leads from now on.", leading)
	}
	report, err := newLead(f).finish(ctx)
	if err != nil {
		return Result{}, err
	}
	return Result{Passed: len(report.Violations) == 0, Lead: f.Name(), Report: report}, nil
}

// join returns the fill's run, and the machine that leads it.
func (f *fill) join(ctx context.Context) (run model.Run, leading string, err error) {
	if f.Name() == f.Leads()[0] {
		return f.startOrResume(ctx)
	}
	b, err := f.awaitBulletin(ctx)
	if err != nil {
		return run, "", err
	}
	return b.Run, b.Lead, nil
}
