package fill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/web"
	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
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
	s, err := config.layOut()
	if err != nil {
		return err
	}
	if err := checkMemory(s, config.nodes(s), availableMemory()); err != nil {
		return err
	}
	sweeper, err := startJanitor()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, sweeper.Close()) }()
	h, err := startHost(config.Place, s, sweeper)
	if err != nil {
		return err
	}
	defer h.close()
	wait, screen := time.Minute, newScreen(config.Progress)
	if config.Site != nil {
		wait = 365 * 24 * time.Hour // the other machines start when they start
	}
	err = h.retryStart(ctx, screen, wait, h.checkUp)
	screen.clear()
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	line := fmt.Sprintf("ready: %d nodes in %s; control room at %s", len(h.own), s.Dir, web.URL(s.Of(site.Control)[0]))
	if status, err := h.control.Status(ctx); err == nil && isStale(status) {
		line += "; control's ledger is older than the stores, so run `kestrel recover` first"
	}
	config.Ready(line)
	<-ctx.Done()
	return nil
}

func (c UpConfig) layOut() (*sitefile.File, error) {
	switch {
	case c.Scenario != nil:
		return c.Place.layOut(*c.Scenario)
	case c.Site != nil:
		return c.Place.layOut(c.Site.Scenario)
	}
	s, err := sitefile.Load(filepath.Join(c.Dir, site.FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return sitefile.Local(idle(), c.Dir), nil
	}
	return s, err
}

// checkUp is ErrNotReady until this machine's nodes are. The first lead also gives
// a new cluster a menu. Other machines of a site ask only whether control answers,
// since a status lists every node.
func (h *host) checkUp(ctx context.Context) error {
	if h.name() != h.leads()[0] {
		_, err := h.control.Notes(ctx, bulletinTopic)
		return err
	}
	status, err := h.control.Status(ctx)
	if err != nil {
		return err
	}
	if isStale(status) {
		return nil // the nodes get no orders, and so may not be ready, until it is recovered
	}
	if err := checkNodesUp(h.own, status); err != nil || status.Menu != "" {
		return err
	}
	stored, err := h.putMenu(ctx, 0)
	if err == nil {
		_, err = h.control.SwitchMenu(ctx, stored.Version)
	}
	return err
}

func isStale(status api.Status) bool {
	return slices.ContainsFunc(status.Alarms, func(a api.Alarm) bool { return a.Name == "ledger_stale" })
}

// checkNodesUp names the first node that is not up. No run waits for one
// that is absent or retired, so that one only has to be alive.
func checkNodesUp(nodes []site.Node, status api.Status) error {
	up := map[string]bool{}
	for _, n := range status.Nodes {
		up[n.Name] = n.Alive && (n.Ready || n.Standing == api.Absent || n.Standing == api.Retired)
	}
	for _, n := range nodes {
		if !up[n.Name()] {
			return api.ErrNotReady.With("%s is not ready", n.Name())
		}
	}
	return nil
}
