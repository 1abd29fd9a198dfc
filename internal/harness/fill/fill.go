// Package fill takes a fill from start to finish: it starts the nodes as real
// processes, runs the scenario's beam and faults, waits for the drain and for
// repair, audits the result and reports.
//
// On a site, every machine runs the same Run. Each is an agent for its own
// nodes, and one of them also leads. A local fill is the case of one machine.
package fill

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"valmont.example/kestrel/internal/control/web"
	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/harness/fill/firewall"
	"valmont.example/kestrel/internal/harness/fill/janitor"
	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
)

// Config describes a fill.
type Config struct {
	Scenario scenario.Scenario
	// Place is where it runs. If it is zero, that is a temporary folder, which is
	// kept only if the fill fails and KeepFailed is set.
	Place
	KeepFailed bool
	// Menus, if there are any, are the texts that take the place of the reference menu and its variants, in turn.
	Menus [][]byte
	// StartWait is how long all nodes may take to be ready, and Patience how long
	// the drain or repair may make no progress. Zero takes a default, which is
	// longer on a site, where people start the machines.
	StartWait, Patience time.Duration
	// PartialAfter, if set, is how long to wait for the last farm nodes and stores
	// before starting without them.
	PartialAfter time.Duration
	Progress     io.Writer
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
	screen *screen
	// asked means that a request to start the run went unanswered, so the newest
	// run may be this fill's own.
	asked bool
}

// Run takes the fill. An error means that it could not be taken; a fill that
// broke a promise has a Result. No process or firewall rule outlives Run, nor
// the calling process if that is killed.
func Run(ctx context.Context, config Config) (result Result, err error) {
	config.setDefaults()
	sweeper, err := startJanitor()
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
	f := &fill{config: config, screen: newScreen(config.Progress)}
	defer f.screen.clear()
	if err := f.start(sweeper); err != nil {
		return result, err
	}
	defer f.close()
	result, err = f.take(ctx)
	// Only a machine that was cut down resumes its run; one that was told to stop starts afresh.
	err = errors.Join(err, os.RemoveAll(f.memoPath()))
	if keep := !result.Passed && config.KeepFailed && ctx.Err() == nil; !temporary || keep {
		sweeper.Set(janitor.Item{Folder: config.Dir}, false)
		result.Dir = f.site.Dir
	}
	return result, err
}

func startJanitor() (*janitor.Janitor, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return janitor.Start(program)
}

// start refuses what cannot work before it starts anything.
func (f *fill) start(sweeper *janitor.Janitor) error {
	place, table := f.config.Place, fmt.Sprintf("kestrel_%d_%d", os.Getpid(), time.Now().UnixNano())
	s, err := place.layOut(f.config.Scenario)
	if err != nil {
		return err
	}
	if f.plan, err = fault.NewPlan(s.Scenario, s.Site); err != nil {
		return err
	}
	f.firewall = firewall.New(table)
	if err := errors.Join(f.plan.CheckCuts(s, f.firewall), checkMemory(s, place.nodes(s), availableMemory())); err != nil {
		return err
	}
	if f.fill, err = fingerprint(s); err != nil {
		return err
	}
	if f.host, err = startHost(place, s, sweeper); err != nil {
		return err
	}
	sweeper.Set(janitor.Item{Table: table}, len(f.plan.Of(scenario.Cut)) > 0)
	sweeper.Set(janitor.Item{Folder: place.file(s, "rollback")}, true)
	f.screen.say("Fill %s: %s, on %s.", s.Scenario.Name, describeBeam(s.Scenario), describeCluster(s.Scenario))
	f.screen.say("Files: %s", s.Dir)
	f.screen.say("Control room: %s", web.URL(s.Of(site.Control)[0]))
	return nil
}

// fingerprint is equal on machines that mean the same fill.
func fingerprint(s *sitefile.File) (string, error) {
	sc := s.Scenario
	sc.Signal = make([]string, len(sc.Signal)) // the files may lie elsewhere on each machine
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
		return Result{}, err
	}
	f.begin(ctx, run)
	if leading != f.name() {
		f.screen.say("In run %d, which %s leads.", run.Number, leading)
		v, err := f.follow(ctx)
		if !errors.Is(err, errLeadSilent) {
			return Result{Passed: err == nil && v.Violations == 0, Lead: v.Lead}, err
		}
		f.screen.say("%s is silent, so this machine leads from now on.", leading)
	}
	report, err := newLead(f).finish(ctx)
	if err != nil {
		return Result{}, err
	}
	return Result{Passed: len(report.Violations) == 0, Lead: f.name(), Report: report}, nil
}

// join returns the fill's run, and the machine that leads it.
func (f *fill) join(ctx context.Context) (run api.Run, leading string, err error) {
	if f.name() == f.leads()[0] {
		return f.startOrResume(ctx)
	}
	b, err := f.awaitBulletin(ctx)
	if err != nil {
		return run, "", err
	}
	return b.Run, b.Lead, nil
}
