// Package node is what the four roles share: a folder, credentials, logs, metrics and heartbeats to control.
package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/durable"
	"valmont.example/kestrel/internal/util/logout"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Env is what a role is given to run with.
type Env struct {
	Site *site.Site
	Node site.Node
	Dir  string // the node's own folder, which exists
	// FormerDir is the folder that a readout at this address had under another number, if no other has taken it.
	FormerDir   string
	Mount       nodeapi.Mount // of a store's folder, at its start
	Credentials *credentials.Set
	Metrics     *telemetry.Set
	Log         *slog.Logger
	Control     *nodeapi.Client
	// Boot differs for each start of the process: it is the start's Unix time in
	// microseconds, which JSON readers can hold exactly.
	Boot uint64
	// Renumber stops the node, so that it starts again under the number that control knows it by.
	Renumber func(index int)

	peers *peers

	revoked *model.Revocations // as it was on the disk
	close   func() error
}

// Start prepares this process to be node n, under the number that its disk has. Until Close it writes the node's
// metrics to its folder, and a CPU profile to the folder that KESTREL_PROFILE
// names, if any. KESTREL_LOG may be "json", or a level such as "debug".
func Start(s *site.Site, n site.Node) (_ Env, err error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return Env{}, os.NewSyscallError("getrlimit", err)
	}
	if err := checkDescriptors(s, n, limit.Cur); err != nil {
		return Env{}, err
	}
	creds, err := credentials.Load(s.Credentials, credentials.Node)
	if err != nil {
		return Env{}, err
	}
	lock, err := lockDisks(s)
	if err != nil {
		return Env{}, fmt.Errorf("folder of %s: %w", n.Name(), err)
	}
	defer func() { _ = lock.Close() }() // only locked
	if n, err = Recognize(s, n); err != nil {
		return Env{}, err
	}
	e := Env{
		Site: s, Node: n, Dir: s.NodeDir(n), Credentials: creds,
		Metrics:  telemetry.NewSet(),
		Log:      newLogger(os.Getenv("KESTREL_LOG")).With("node", n.Name()),
		Control:  nodeapi.NewClient(s, creds, n),
		Renumber: func(int) {},
		peers:    newPeers(s),
		Boot:     uint64(time.Now().UnixMicro()),
	}
	e.FormerDir = formerDir(s, n)
	leave, err := e.enterFolder()
	if err != nil {
		return Env{}, err
	}
	defer func() {
		if err != nil {
			leave()
		}
	}()
	if err := recordOwnAddress(s, n); err != nil { // a full disk must not keep a store down
		e.Log.Warn("cannot record which node runs at this address", "error", err)
	}
	if e.revoked, err = e.loadRevoked(); err != nil { // a bad sector must not keep a store down
		e.Log.Warn("cannot read the list of revoked users; it comes from control", "error", err)
	}
	stopProfile, err := e.startProfile(os.Getenv("KESTREL_PROFILE"))
	if err != nil {
		return Env{}, fmt.Errorf("KESTREL_PROFILE: %w", err)
	}
	stopMetrics, stopServing := e.startMetricsFile(), e.serveProfiles()
	e.close = sync.OnceValue(func() error {
		defer leave()
		e.Control.Close()
		stopServing()
		return errors.Join(stopMetrics(), stopProfile())
	})
	return e, nil
}

// enterFolder makes the node's folder. A store takes it only with its disk mounted, and keeps others out until it leaves.
func (e *Env) enterFolder() (leave func(), _ error) {
	var mounts []mount
	if e.Node.Role == site.Store {
		var err error
		if mounts, err = readMounts(); err != nil {
			e.Log.Warn("cannot tell whether the store's disk is mounted", "error", err)
		} else if err := cmp.Or(checkMounted(e.Site, e.Node, pointsOf(mounts)), checkBound(e.Site, e.Node, mounts)); err != nil {
			return nil, err
		}
	}
	if err := durable.MakeDir(e.Dir, 0o750); err != nil {
		return nil, fmt.Errorf("folder of %s: %w", e.Node.Name(), err)
	}
	if e.Node.Role != site.Store {
		return func() {}, nil
	}
	lock, err := lockFolder(e.Dir, unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s is already in use by a running store; stop that one first", e.Dir)
	} else if err != nil {
		return nil, fmt.Errorf("folder of %s: %w", e.Node.Name(), err)
	}
	if points := pointsOf(mounts); points != nil {
		e.Mount = points.mountOf(e.Dir)
		if err := errors.Join(noteMount(e.Site, e.Node, points), noteBound(e.Site, e.Node, mounts)); err != nil { // credentials may well be read-only
			e.Log.Info("cannot note in every place where the store's disk is mounted", "error", err)
		}
	}
	return func() { _ = lock.Close() }, nil // only locked
}

// Close writes the last metrics and finishes the profile.
func (e Env) Close() error {
	if e.close == nil {
		return nil
	}
	return e.close()
}

// checkDescriptors refuses a limit on open files that the site's connections would
// use up, since the node could then open no spill file or segment. Strangers and users get only what is left. Go has already
// raised the soft limit to the hard one.
//
// Any two nodes have up to three connections between them.
func checkDescriptors(s *site.Site, n site.Node, limit uint64) error {
	const files, perNode = 256, 3
	need := uint64(files + perNode*len(s.Nodes))
	if limit < need {
		return fmt.Errorf("%s needs at least %d open files on this site, and may have %d: raise `ulimit -Hn`, or LimitNOFILE under systemd", n.Name(), need, limit)
	}
	link.Spare(limit - need + files/2)
	return nil
}

func newLogger(setting string) *slog.Logger {
	if setting == "json" {
		return slog.New(slog.NewJSONHandler(logout.Stderr, nil))
	}
	var level slog.Level
	_ = level.UnmarshalText([]byte(setting)) // anything else leaves it at info
	return slog.New(slog.NewTextHandler(logout.Stderr, &slog.HandlerOptions{Level: level}))
}
