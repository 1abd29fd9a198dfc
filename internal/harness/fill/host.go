package fill

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/harness/fill/janitor"
	"valmont.example/kestrel/internal/harness/fill/supervise"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/proto/credentials"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
)

// stopGrace is how long a node may take to end. It needs none to keep its data.
const stopGrace = 3 * time.Second

// host is this machine's nodes, each a supervised process.
type host struct {
	Place
	site      *sitefile.File
	creds     *credentials.Set
	control   *api.Client
	janitor   *janitor.Janitor
	locked    *os.File
	own       []site.Node
	processes map[site.Node]*supervise.Process
	// boards is the readouts' board programs. They end with a local cluster. On a site the
	// other machines go on, and this one may be back in time, so they are left to end by themselves.
	boards supervise.Detached
	// stale is the metrics files of the processes that ran here before.
	stale []string
}

// startHost starts this machine's nodes of s, by running this program again.
func startHost(place Place, s *sitefile.File, sweeper *janitor.Janitor) (_ *host, err error) {
	h := &host{Place: place, site: s, janitor: sweeper, own: place.nodes(s), processes: map[site.Node]*supervise.Process{}}
	if h.locked, err = place.lock(s); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			h.close()
		}
	}()
	if place.Site == nil {
		if err := credentials.Create(s.Credentials); err != nil {
			return nil, err
		}
	}
	h.creds, err = credentials.Load(s.Credentials, credentials.Operator)
	if err != nil && place.Site != nil { // a machine may hold only its nodes' credentials
		h.creds, err = credentials.Load(s.Credentials, credentials.Node)
	}
	if err != nil {
		return nil, err
	}
	h.control = api.NewClient(s.Site, h.creds, site.Node{})
	if err := s.Save(place.file(s, site.FileName)); err != nil {
		return nil, err
	}
	for _, n := range h.own {
		if err := h.startNode(n); err != nil {
			return nil, fmt.Errorf("start %s: %w", n.Name(), err)
		}
		if n.Role == site.Readout {
			h.boards.Add(s.NodeDir(n))
			sweeper.Set(janitor.Item{Boards: s.NodeDir(n)}, place.Site == nil)
		}
	}
	return h, nil
}

func (h *host) startNode(n site.Node) error {
	dir := h.site.NodeDir(n)
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	h.stale = append(h.stale, metricsFiles(dir)...)
	program, err := os.Executable()
	if err != nil {
		return err
	}
	args := []string{program, string(n.Role), "--index", strconv.Itoa(n.Index), "--dir", h.site.Dir}
	if h.Site != nil {
		args = append(args, "--site", h.file(h.site, site.FileName))
	}
	process, err := supervise.Start(supervise.Config{
		Path: program, Args: args, Env: h.environment(n.Role), Log: filepath.Join(dir, fault.LogName),
		Watch: func(group int, alive bool) { h.janitor.Set(janitor.Item{Group: group}, alive) },
	})
	if err == nil {
		h.processes[n] = process
	}
	return err
}

// environment is ours, less what would send a node to another cluster, and with
// the role's share of the cores.
func (h *host) environment(role site.Role) []string {
	env := slices.DeleteFunc(os.Environ(), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		return name == "KESTREL_SITE" || name == "KESTREL_DIR" || name == "GOMAXPROCS"
	})
	return append(env, "GOMAXPROCS="+strconv.Itoa(shareOfCores(role, cores(), h.own)))
}

func (h *host) ownOf(role site.Role) []site.Node {
	return slices.DeleteFunc(slices.Clone(h.own), func(n site.Node) bool { return n.Role != role })
}

// close stops the nodes, and returns when all their processes are gone.
func (h *host) close() {
	var wg sync.WaitGroup
	for _, process := range h.processes {
		wg.Go(func() { process.Close(stopGrace) })
	}
	wg.Wait()
	if h.Site == nil {
		h.boards.Kill()
	}
	if h.control != nil {
		h.control.Close()
	}
	_ = h.locked.Close() // nothing was written to it
}

// checkStarts fails once a node has died so often that it is not going to start.
func (h *host) checkStarts() error {
	const tries, tailBytes = 4, 1500
	for _, n := range h.own {
		if deaths := h.processes[n].Deaths(); len(deaths) >= tries {
			path := filepath.Join(h.site.NodeDir(n), fault.LogName)
			log, err := os.ReadFile(path)
			return errors.Join(fmt.Errorf("%s does not start: it %s. The end of %s:\n%s",
				n.Name(), deaths[len(deaths)-1], path, log[max(0, len(log)-tailBytes):]), err)
		}
	}
	return nil
}
