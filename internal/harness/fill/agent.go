package fill

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/launch/firewall"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/audit"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/signalsums"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// savePeriod bounds the CPU time that a power cut drops from a site's report.
const savePeriod = 5 * time.Second

// agent is what every machine does in a run, the lead included: it applies its
// own faults, measures its own nodes, and answers the lead's questions.
type agent struct {
	*launch.Machine
	// stale lists the metrics files of the processes that ran here before.
	stale    []string
	fill     string // fingerprint of the scenario and the site
	plan     fault.Plan
	firewall *firewall.Firewall
	run      model.Run
	work     sync.WaitGroup // ends with the context given to begin

	mu      sync.Mutex
	seen    measurements
	cpuZero cpuSeconds // what to take from the host's CPU time; nil outside the run and its drain
	before  map[site.Node]telemetry.Snapshot
	leaders map[site.Role]string // control's, and the node that dispatches, as last heard
}

// memo is what a machine of a site keeps on disk during a run, so that the same
// command takes it back into that run after a power cut.
type memo struct {
	Fill string       `json:"fill"`
	Run  model.Run    `json:"run"`
	Seen measurements `json:"seen"`
}

func (a *agent) memoPath() string { return a.File(a.Layout, "fill.json") }

// recall returns the memo of an unfinished run of this fill, if there is one.
func (a *agent) recall() (m memo, found bool) {
	text, err := os.ReadFile(a.memoPath())
	return m, err == nil && json.Unmarshal(text, &m) == nil && m.Fill == a.fill
}

// save writes the memo, and the caller must hold the lock. A machine that has lost its memo still rejoins the run, but
// forgets what it had measured.
func (a *agent) save() {
	if a.Site == nil {
		return
	}
	text, err := json.Marshal(memo{a.fill, a.run, a.seen})
	if err == nil {
		err = renameio.WriteFile(a.memoPath(), text, 0o600)
	}
	if err != nil {
		slog.Warn("cannot save the fill's progress", "err", err)
	}
}

// begin joins a run, perhaps one that is well under way.
func (a *agent) begin(ctx context.Context, run model.Run) {
	a.run = run
	if m, found := a.recall(); found && m.Run.Start.Equal(run.Start) {
		a.seen = m.Seen
	} else {
		for _, path := range a.stale {
			_ = os.Remove(path) // if it stays, it is part of `before`
		}
	}
	if time.Now().Before(run.Start) {
		a.before, _ = a.readMetrics() // the same error comes again at the end
	}
	a.seen.Joined = max(time.Since(run.Start), 0)
	a.seen.TCP, a.cpuZero = readTCPCounts(), a.cpu().plus(-1, a.seen.CPU)
	a.save()
	injector := fault.Injector{
		Site: a.Layout, Processes: a.Processes, Firewall: a.firewall,
		Scratch: a.File(a.Layout, rollbackFolder), Leader: a.askLeader, Control: a.Control, Record: a.record,
	}
	a.work.Go(func() { injector.Run(ctx, a.plan, run.Start) })
	a.work.Go(func() { a.meter(ctx) })
	if len(a.OwnOf(site.Control)) > 0 {
		a.work.Go(func() { a.askLeader(ctx, site.Control) })
	}
}

// meter samples CPU time at the run's start, at the end of its beam, and between.
func (a *agent) meter(ctx context.Context) {
	if time.Now().Before(a.run.Start) && fault.SleepUntil(ctx, a.run.Start) {
		a.mu.Lock()
		a.cpuZero = a.cpu()
		a.mu.Unlock()
	}
	dump := time.After(time.Until(a.beamEnd()))
	for {
		select {
		case <-ctx.Done():
			return
		case <-dump:
			a.sample(false)
		case <-time.After(savePeriod):
			if a.Site != nil {
				a.sample(false)
			}
		}
	}
}

func (a *agent) beamEnd() time.Time { return a.run.Start.Add(a.Layout.Scenario.Length()) }

// sample brings CPU times up to date, for the last time once the run has drained.
func (a *agent) sample(drained bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.cpuZero == nil {
		return
	}
	a.seen.CPU = a.cpu().plus(-1, a.cpuZero)
	if a.seen.BeamCPU == nil && (drained || time.Now().After(a.beamEnd())) {
		a.seen.BeamCPU = a.seen.CPU
	}
	if drained {
		a.cpuZero = nil
	}
	a.save()
}

func (a *agent) record(applied fault.Applied) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.seen.Faults = slices.DeleteFunc(a.seen.Faults, func(f fault.Applied) bool { return f.Number == applied.Number })
	a.seen.Faults = append(a.seen.Faults, applied)
	a.save()
}

// status returns control's status, and records which control node leads. Its Run covers the whole fill, because an
// operator may give `run next` while a scenario is running.
func (a *agent) status(ctx context.Context) (model.Status, error) {
	status, err := a.Control.Status(ctx)
	if err == nil {
		a.mu.Lock()
		silentS := 0.0
		a.leaders = map[site.Role]string{site.Control: status.Leader}
		for _, n := range status.Nodes {
			if n.Alive && n.Metrics["dispatching"] > 0 && (a.leaders[n.Role] == "" || n.SilentS < silentS) {
				a.leaders[n.Role], silentS = n.Name, n.SilentS // one that has just died still seems to dispatch
			}
		}
		a.mu.Unlock()
	}
	if run := status.Run; run != nil && (run.Number != run.Fill.FirstRun() || run.Ended) { // a late run follows only one that has ended
		runs, err := a.runsOf(ctx, run.Fill)
		if err != nil {
			return status, err
		}
		status.Run = new(model.JoinRuns(runs))
	}
	return status, err
}

func (a *agent) runsOf(ctx context.Context, fill ids.Fill) ([]model.RunInfo, error) {
	runs, err := a.Control.Runs(ctx)
	if runs = model.RunsOfFill(runs, fill); err == nil && len(runs) == 0 {
		err = rpc.ErrNotFound.With("control no longer knows of run %d", fill)
	}
	return runs, err
}

func (a *agent) askLeader(ctx context.Context, role site.Role) string {
	_, _ = a.status(ctx) // with no leader now, the last one known is hit
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.leaders[role]
}

// answer does this machine's part of a question.
func (a *agent) answer(ctx context.Context, q question) answer {
	reply := answer{Question: q.ID, Done: true}
	var err error
	if q.Shards == 0 {
		reply.Seen, err = a.collect(ctx)
	} else {
		reply.Audit, err = a.audit(ctx, q)
	}
	if err != nil {
		reply.Error = err.Error()
	}
	return reply
}

func (a *agent) collect(ctx context.Context) (*measurements, error) {
	a.sample(true)
	for _, process := range a.Processes {
		process.FreeDisk() // or its last metrics would stay unwritten
	}
	pace.Sleep(ctx, metricsAge(len(a.Layout.Nodes)))
	a.mu.Lock()
	defer a.mu.Unlock()
	seen, tcp := a.seen, readTCPCounts()
	seen.Faults = slices.Clone(seen.Faults)
	seen.TCP.Retransmits, seen.TCP.Timeouts = tcp.Retransmits-seen.TCP.Retransmits, tcp.Timeouts-seen.TCP.Timeouts
	return &seen, seen.addNodes(a, a.run.Start, a.before)
}

func (a *agent) audit(ctx context.Context, q question) (*audit.Result, error) {
	// An audit shows no progress, so it gets far longer than it should ever need.
	ctx, cancel := context.WithTimeout(ctx, 10*(time.Minute+a.Layout.Scenario.Length()))
	defer cancel()
	reader, err := archive.NewReader(ctx, a.Layout.Site, userapi.NewClient(a.Layout.Site, a.Credentials), storeclient.ForReader(a.Layout.Site, a.Credentials))
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	runs, err := a.runsOf(ctx, ids.Fill(a.run.Number))
	if err != nil {
		return nil, err
	}
	sc := a.Layout.Scenario
	sc.SignalSums = signalsums.In(a.run.Scenario)
	source, err := beam.NewSource(sc, 0, sc.Detector.Boards)
	if err != nil {
		return nil, err
	}
	total := audit.Result{Violations: []string{}}
	for _, run := range runs {
		result, err := audit.Run(ctx, audit.Config{
			Reader: reader, Scenario: &sc, Source: source, Run: run.Number,
			Shard: q.Hosts[a.Name()], Shards: q.Shards, ReadoutLost: q.ReadoutLost,
		})
		if total.Add(result); err != nil {
			return &total, err
		}
	}
	return &total, nil
}
