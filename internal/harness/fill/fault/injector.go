package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/launch/firewall"
	"valmont.example/kestrel/internal/launch/supervise"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/util/pace"
)

// leaderNotice is how long before a fault control is asked who leads. Asking
// early keeps the fault on time, and all machines get the same answer.
const leaderNotice = 500 * time.Millisecond

// firstLeaderNotice is how long before a fault control is first asked, with time to answer. On a large site, control
// cannot answer all machines within leaderNotice, and a machine with no newer answer goes by this one.
const firstLeaderNotice = 5 * time.Second

// Applied is a fault as it really happened. Times count from the run's start.
type Applied struct {
	Number  int             `json:"number"` // its place in the plan
	TimeS   float64         `json:"time"`
	Action  scenario.Action `json:"action"`
	Nodes   []string        `json:"nodes"`
	UndoneS float64         `json:"undone,omitempty"`
	Detail  string          `json:"detail,omitempty"`
	Error   string          `json:"error,omitempty"` // why it could not be done or undone
}

// Injector applies faults to the nodes of one machine. It acts from outside
// their processes and by the clock alone, so only a reboot needs the cluster to answer.
type Injector struct {
	Site      *sitefile.File
	Processes map[site.Node]*supervise.Process // of this machine
	Firewall  *firewall.Firewall
	Scratch   string // a folder on the nodes' disk, for rollback's copies
	// Leader names the control leader or the farm node that dispatches, or the last one known if ctx ends first.
	Leader  func(ctx context.Context, role site.Role) string
	Control Maintainer
	// Record hears of a fault when it is applied, and again when it is undone.
	Record func(Applied)
}

// Run applies the plan's faults that hit this machine, and returns when all that
// have an end are undone. The others stay in force, Slow until ctx ends. A fault
// whose time has passed is applied at once if it would still be in force.
func (in *Injector) Run(ctx context.Context, plan Plan, start time.Time) {
	var wg sync.WaitGroup
	for _, f := range plan {
		f.Nodes = slices.DeleteFunc(slices.Clone(f.Nodes), func(n site.Node) bool { return in.Processes[n] == nil })
		if len(f.Nodes) > 0 && !f.Missed(start) {
			wg.Go(func() { in.run(ctx, f, start) })
		}
	}
	wg.Wait()
}

// Missed reports whether it is too late for the fault, as it is for a machine
// that was off at the time.
func (f Fault) Missed(start time.Time) bool {
	const lateness = 2 * time.Second // at which a machine may hear of a run's start
	now := time.Since(start)
	return now > f.At+lateness && !f.InForce(now)
}

func (in *Injector) run(ctx context.Context, f Fault, start time.Time) {
	at := start.Add(f.At)
	var copies map[site.Node]*snapshot
	var copyErr error
	if f.Do == scenario.Rollback {
		if !SleepUntil(ctx, at.Add(-RollbackAge)) {
			return
		}
		copies, copyErr = in.snapshots(f)
		defer discard(copies)
	}
	if f.Leader && SleepUntil(ctx, at.Add(-firstLeaderNotice)) {
		asking, cancel := context.WithDeadline(ctx, at.Add(-leaderNotice))
		in.Leader(asking, site.Role(f.Role))
		cancel()
	}
	if f.Leader && SleepUntil(ctx, at.Add(-leaderNotice)) {
		asking, cancel := context.WithTimeout(ctx, leaderNotice*4/5)
		leader := in.Leader(asking, site.Role(f.Role))
		cancel()
		f.Nodes = slices.DeleteFunc(f.Nodes, func(n site.Node) bool { return n.Name() != leader })
	}
	if len(f.Nodes) == 0 || !SleepUntil(ctx, at) {
		return
	}
	applied := Applied{Number: f.Number, TimeS: Since(start), Action: f.Do}
	for _, n := range f.Nodes {
		applied.Nodes = append(applied.Nodes, n.Name())
	}
	if f.Do == scenario.Reboot {
		in.reboot(ctx, f, start, applied)
		return
	}
	undo, detail, err := in.apply(ctx, f, copies)
	applied.Detail = detail
	in.record(&applied, errors.Join(copyErr, err))
	if f.Do.Lasts() && f.For > 0 && SleepUntil(ctx, at.Add(f.For)) {
		err := undo()
		applied.UndoneS = Since(start)
		in.record(&applied, err)
	}
}

func (in *Injector) record(applied *Applied, err error) {
	if err != nil {
		applied.Error = err.Error()
	}
	in.Record(*applied)
}

// apply hits all the fault's nodes at once.
func (in *Injector) apply(ctx context.Context, f Fault, copies map[site.Node]*snapshot) (undo func() error, detail string, err error) {
	switch f.Do {
	case scenario.Cut:
		undo, err = in.cut(f.Nodes)
		return undo, "", err
	case scenario.CorruptDisk:
		detail, err = in.corrupt(f)
		return nil, detail, err
	case scenario.KillDisk:
		return func() error { return in.eachDisk(f, replaceDisk) }, "", in.eachDisk(f, killDisk)
	}
	first := slices.DeleteFunc(slices.Clone(f.Nodes), func(n site.Node) bool { return !in.Site.LeadsProcess(n) })
	undos := make([]func(), len(first))
	var group errgroup.Group
	for i, n := range first {
		group.Go(func() (err error) {
			undos[i], err = hit(ctx, f, in.Processes[n])
			for _, served := range in.Site.Process(n) {
				err = errors.Join(err, in.changeDisk(f, served, copies[served]))
			}
			return err
		})
	}
	return func() error {
		for _, undo := range undos {
			undo()
		}
		return nil
	}, "", group.Wait()
}

func hit(ctx context.Context, f Fault, p *supervise.Process) (undo func(), err error) {
	switch f.Do {
	case scenario.Pause:
		return p.Pause(), nil
	case scenario.Slow:
		slowed, stop := context.WithCancel(ctx)
		go slow(slowed, p, f.Factor)
		return stop, nil
	case scenario.FillDisk:
		return p.FillDisk()
	}
	return p.Kill(), nil
}

// changeDisk gives a node that has been killed the disk with which it is to return.
func (in *Injector) changeDisk(f Fault, n site.Node, earlier *snapshot) error {
	if f.Do != scenario.Wipe && f.Do != scenario.Rollback {
		return nil
	}
	dir := in.Site.DiskDir(n)
	err := wipe(dir)
	if err == nil && earlier != nil {
		err = earlier.restore(dir)
	}
	if err == nil && n.Role == site.Store {
		err = format(dir)
	}
	return err
}

func (in *Injector) eachDisk(f Fault, change func(dir string) error) (err error) {
	for _, n := range f.Nodes {
		err = errors.Join(err, change(in.Site.DiskDir(n)))
	}
	return err
}

// slow lets the process run one part in factor, in turns short enough that it
// limps and does not look hung.
func slow(ctx context.Context, p *supervise.Process, factor float64) {
	period := max(50*time.Millisecond, time.Duration(factor*float64(time.Millisecond)))
	running := time.Duration(float64(period) / factor)
	for ctx.Err() == nil {
		resume := p.Pause()
		pace.Sleep(ctx, period-running)
		resume()
		pace.Sleep(ctx, running)
	}
}

func (in *Injector) cut(nodes []site.Node) (undo func() error, err error) {
	var hosts []string
	for _, n := range nodes {
		hosts = append(hosts, n.Host)
	}
	if undo, err = in.Firewall.Cut(slices.Compact(hosts)); err != nil {
		undo = func() error { return nil }
	}
	return undo, err
}

func (in *Injector) corrupt(f Fault) (detail string, err error) {
	random := rand.New(rand.NewPCG(in.Site.Scenario.Seed, uint64(f.Number)))
	total := 0
	for _, n := range f.Nodes {
		files, nodeErr := corrupt(in.Site.DiskDir(n), n.Role, random)
		total, err = total+files, errors.Join(err, nodeErr)
	}
	if total == 0 && err == nil {
		err = errors.New("it damaged nothing, because its nodes had no data files")
	}
	return fmt.Sprintf("%d files", total), err
}

// CheckCuts says why the plan's cuts cannot be made, if they cannot.
func (p Plan) CheckCuts(s *sitefile.File, wall *firewall.Firewall) error {
	cuts := p.Of(scenario.Cut)
	if len(cuts) == 0 {
		return nil
	}
	for _, f := range cuts {
		for _, n := range f.Nodes {
			if _, err := firewall.Address(n.Host); err != nil {
				return fmt.Errorf("cannot `cut` %s: %w", n.Name(), err)
			}
			if len(s.OnHost(n.Host)) > len(s.Process(n)) {
				return fmt.Errorf("cannot `cut` %s: it shares %s with other nodes", n.Name(), n.Host)
			}
		}
	}
	if err := wall.Check(); err != nil {
		return fmt.Errorf("cannot `cut`: %w", err)
	}
	return nil
}

// SleepUntil reports whether t came before ctx ended.
func SleepUntil(ctx context.Context, t time.Time) bool {
	return pace.Sleep(ctx, time.Until(t))
}

// Since returns the seconds since start, to the millisecond.
func Since(start time.Time) float64 { return float64(time.Since(start).Milliseconds()) / 1000 }
