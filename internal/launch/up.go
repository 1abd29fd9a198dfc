package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"valmont.example/kestrel/internal/monitor/web"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/util/pace"
)

// UpConfig describes a cluster that runs with no fill.
type UpConfig struct {
	Place
	// Scenario, if set, gives the sizes and the generator's mix. Its beam's peak
	// sizes the readout buffers, and its steps are not used.
	Scenario *scenario.Scenario
	Progress io.Writer
	// Ready is called once, with a line for the user, when a run can be started.
	Ready func(line string)
}

// Up runs this machine's nodes until ctx ends, and restarts any that die.
func Up(ctx context.Context, config UpConfig) (err error) {
	s, err := config.LayOut()
	if err != nil {
		return err
	}
	if err := config.Recognize(s); err != nil {
		return err
	}
	s.GivesScenario = s.GivesScenario || config.Scenario != nil || config.Site != nil && config.Site.GivesScenario
	if err := CheckMemory(s, config.Nodes(s), AvailableMemory()); err != nil {
		return err
	}
	_, missing := os.Stat(s.Credentials)
	used := config.Site != nil || missing == nil
	sweeper, err := StartJanitor()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, sweeper.Close()) }()
	m, err := Start(config.Place, s, sweeper)
	if err != nil {
		return err
	}
	defer m.Close()
	m.StartMovers()
	own, err := credentials.Load(s.Credentials, credentials.Node) // any user's may be revoked
	if err != nil {
		return err
	}
	m.Control = userapi.NewClient(s.Site, own)
	wait, screen := time.Minute, NewScreen(config.Progress)
	if config.Site != nil {
		wait = 365 * 24 * time.Hour // the other machines start when they start
	}
	err = m.RetryStart(ctx, screen, wait, m.checkUp)
	if err != nil && ctx.Err() == nil && used && m.anyRuns() { // the nodes that are well may be taking beam
		screen.Say("the other nodes run on, but %v", err)
		for err != nil && pace.Sleep(ctx, time.Second) {
			err = m.checkUp(ctx)
		}
	}
	screen.Clear()
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	line := fmt.Sprintf("ready: %d nodes in %s; control room at %s", len(m.Own), s.Dir, web.URL(s.Of(site.Control)[0]))
	if status, err := m.Control.Status(ctx); err == nil && isStale(status) {
		line += "; control's ledger is older than the stores, so run `kestrel recover` first"
	} else if at := slices.IndexFunc(status.Nodes, refuses); at >= 0 {
		refusal := userapi.RefuseStart(status.Nodes[at].Name, status.Nodes[at].Obstacle)
		if config.Site == nil && status.Run == nil { // a new cluster, which could never take a run
			return refusal
		}
		line += fmt.Sprintf("; but %v", refusal)
	}
	config.Ready(line)
	<-ctx.Done()
	return nil
}

func (c UpConfig) LayOut() (*sitefile.File, error) {
	switch {
	case c.Scenario != nil:
		return c.Place.LayOut(*c.Scenario)
	case c.Site != nil:
		return c.Place.LayOut(c.Site.Scenario)
	}
	s, err := sitefile.Load(filepath.Join(c.Dir, site.FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return sitefile.Local(idle(), c.Dir), nil
	} else if err == nil && hasPolicyOfPastFill(s) { // the policy has ended with its fill
		s.Scenario.Transfer = nil
		return withScenario(*s, s.Scenario)
	}
	return s, err
}

// checkUp returns ErrNotReady until this machine's nodes are up. The machine that leads also gives a new cluster its
// menu. The other machines of a site ask only whether control answers, since a status lists every node.
func (m *Machine) checkUp(ctx context.Context) error {
	if m.Name() != m.Leads()[0] {
		_, err := m.Control.Notes(ctx, "")
		return err
	}
	status, err := m.Control.Status(ctx)
	if err != nil {
		return err
	}
	if isStale(status) {
		return nil // the nodes get no orders, and so may not be ready, until it is recovered
	}
	if err := checkNodesUp(m.Own, status); err != nil || status.Menu != "" {
		return err
	}
	return OfferMenu(ctx, m.Control, m.Layout)
}

// anyRuns reports whether some node of this machine has been running since it was started.
func (m *Machine) anyRuns() bool {
	return slices.ContainsFunc(m.Own, func(n site.Node) bool { return len(m.Processes[n].Deaths()) == 0 })
}

func isStale(status model.Status) bool {
	return slices.ContainsFunc(status.Alarms, func(a model.Alarm) bool { return a.Name == "ledger_stale" })
}

// refuses reports whether a node has started fully, but cannot take a run.
func refuses(n model.NodeStatus) bool { return n.Obstacle != nil && n.Obstacle.Lasting }

// checkNodesUp returns an error that names the first node that is not up. No run waits for an absent or retired node,
// so such a node only has to be alive. So has a store, which is unready only because of its disk, and has an alarm for that.
func checkNodesUp(nodes []site.Node, status model.Status) error {
	type place struct {
		role site.Role
		host string
	}
	up := map[string]bool{}
	upAt := map[place]int{} // since control may know a store or a farm node by another number
	for _, n := range status.Nodes {
		up[n.Name] = n.Alive && (n.Ready || refuses(n) || n.Role == site.Store || n.Drain.InForce() || n.Standing == model.Absent || n.Standing == model.Retired)
		if up[n.Name] {
			upAt[place{n.Role, n.Host}]++
		}
	}
	for _, n := range nodes {
		if at := (place{n.Role, n.Host}); n.Role == site.Store || n.Role == site.Farm {
			upAt[at]--
			up[n.Name()] = up[n.Name()] || upAt[at] >= 0
		}
		if !up[n.Name()] {
			return rpc.ErrNotReady.With("%s is not ready", n.Name())
		}
	}
	return nil
}
