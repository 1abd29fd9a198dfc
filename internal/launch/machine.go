// Package launch starts one machine's nodes as supervised processes, and restarts those that die.
// It is what `kestrel up` runs, on a real site too. A fill uses it to start its nodes.
package launch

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

	"valmont.example/kestrel/internal/launch/janitor"
	"valmont.example/kestrel/internal/launch/supervise"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/transport/credentials"
)

// LogName is the file in a node's folder that holds its output.
const LogName = "node.log"

// stopGrace is how long a node may take to end. It needs none to keep its data.
const stopGrace = 3 * time.Second

// Machine is this machine's nodes, each a supervised process.
type Machine struct {
	Place
	Layout      *sitefile.File // the whole site, as the nodes read it
	Credentials *credentials.Set
	Control     *userapi.Client
	Own         []site.Node
	Processes   map[site.Node]*supervise.Process // the stores of one process share theirs
	// Boards is the readouts' board programs. They end with a local cluster. On a site the
	// other machines go on, and this one may be back in time, so they are left to end by themselves.
	Boards supervise.Detached

	janitor  *janitor.Janitor
	locked   *os.File
	movers   chan struct{} // closed once the movers may start
	saving   sync.Mutex    // of the nodes' copy of the site file
	followed []site.Node   // control's nodes in the operator's file, when that copy was made
}

// Start starts this machine's nodes of s, by running this program again. The movers wait for StartMovers.
func Start(place Place, s *sitefile.File, sweeper *janitor.Janitor) (_ *Machine, err error) {
	m := &Machine{Place: place, Layout: s, janitor: sweeper, Own: place.Nodes(s), followed: s.Of(site.Control), Processes: map[site.Node]*supervise.Process{}}
	m.movers = make(chan struct{})
	if m.locked, err = place.lock(s); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			m.Close()
		}
	}()
	if place.Site == nil {
		if err := credentials.Create(s.Credentials); err != nil {
			return nil, err
		}
	}
	m.Credentials, err = credentials.Load(s.Credentials, credentials.Operator)
	if err != nil && place.Site != nil { // a machine may hold only its nodes' credentials
		m.Credentials, err = credentials.Load(s.Credentials, credentials.Node)
	}
	if err != nil {
		return nil, err
	}
	m.Control = userapi.NewClient(s.Site, m.Credentials)
	if err := s.Save(place.File(s, site.FileName)); err != nil {
		return nil, err
	}
	for _, n := range m.FirstOfEachProcess() {
		if err := m.startNode(n); err != nil {
			return nil, fmt.Errorf("start %s: %w", n.Name(), err)
		}
		if n.Role == site.Readout {
			m.Boards.Add(s.NodeDir(n))
			sweeper.Set(janitor.Item{Boards: s.NodeDir(n)}, place.Site == nil)
		}
	}
	return m, nil
}

// StartMovers starts the nodes that copy runs and free them. Call it once.
func (m *Machine) StartMovers() { close(m.movers) }

func (m *Machine) startNode(n site.Node) error {
	dir := m.Layout.NodeDir(n)
	_ = os.MkdirAll(dir, 0o750) // for the log; the node itself says so if it cannot have its folder
	program, err := os.Executable()
	if err != nil {
		return err
	}
	args := []string{program, string(n.Role), "--index", strconv.Itoa(n.Index), "--dir", m.Layout.Dir}
	if n.Role == site.Store { // whose number need not be its place in the file
		args = append(args, "--host", n.Host, "--port", strconv.Itoa(n.Port))
	}
	if m.Site != nil {
		args = append(args, "--site", m.File(m.Layout, site.FileName))
	}
	var after chan struct{}
	if n.Role == site.Mover {
		after = m.movers
	}
	process, err := supervise.Start(supervise.Config{
		After: after, Path: program, Args: args, Env: m.environment(n.Role), Log: filepath.Join(dir, LogName),
		TimerSlack: timerSlack(Cores(), m.Own), Nice: niceness(n.Role, Cores(), m.Own),
		Watch: func(group int, alive bool) {
			if m.janitor.Set(janitor.Item{Group: group}, alive); !alive {
				m.beforeRestart()
			}
		},
	})
	if err == nil {
		for _, served := range m.Layout.Process(n) {
			m.Processes[served] = process
		}
	}
	return err
}

// environment is ours, less what would send a node to another cluster, and with
// the role's share of the cores.
func (m *Machine) environment(role site.Role) []string {
	env := slices.DeleteFunc(os.Environ(), func(setting string) bool {
		name, _, _ := strings.Cut(setting, "=")
		return name == "KESTREL_SITE" || name == "KESTREL_DIR" || name == "GOMAXPROCS"
	})
	return append(env, "GOMAXPROCS="+strconv.Itoa(shareOfCores(role, Cores(), m.FirstOfEachProcess())))
}

// FirstOfEachProcess returns one node for each of this machine's processes. Its folder has the process's log.
func (m *Machine) FirstOfEachProcess() []site.Node {
	return slices.DeleteFunc(slices.Clone(m.Own), func(n site.Node) bool { return !m.Layout.LeadsProcess(n) })
}

// OwnOf returns this machine's nodes of one role.
func (m *Machine) OwnOf(role site.Role) []site.Node {
	return slices.DeleteFunc(slices.Clone(m.Own), func(n site.Node) bool { return n.Role != role })
}

// Close stops the nodes, and returns when all their processes are gone. Control goes last, since it takes the farm's last counts.
func (m *Machine) Close() {
	for _, control := range []bool{false, true} {
		var wg sync.WaitGroup
		for n, process := range m.Processes {
			if (n.Role == site.Control) == control {
				wg.Go(func() { process.Close(stopGrace) })
			}
		}
		wg.Wait()
	}
	if m.Site == nil {
		m.Boards.Kill()
	}
	if m.Control != nil {
		m.Control.Close()
	}
	_ = m.locked.Close() // nothing was written to it
}

// CheckStarts fails once a node has died so often that it is not going to start.
func (m *Machine) CheckStarts() error {
	const tries, tailBytes = 4, 1500
	for _, n := range m.Own {
		if deaths := m.Processes[n].Deaths(); len(deaths) >= tries {
			path := filepath.Join(m.Layout.NodeDir(n), LogName)
			log, err := os.ReadFile(path)
			return errors.Join(fmt.Errorf("%s does not start: it %s. The end of %s:\n%s",
				n.Name(), deaths[len(deaths)-1], path, log[max(0, len(log)-tailBytes):]), err)
		}
	}
	return nil
}

// StartJanitor starts the process that cleans up after this one.
func StartJanitor() (*janitor.Janitor, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return janitor.Start(program)
}
