// Package node is what the roles share: a folder, credentials, logs, metrics and heartbeats to control.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"time"

	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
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
	Place       disks.Place // where a store keeps its data
	Credentials *credentials.Set
	Metrics     *telemetry.Set
	Log         *slog.Logger
	Control     *nodeapi.Client
	// Boot differs for each start of the process: it is the start's Unix time in
	// microseconds, which JSON readers can hold exactly.
	Boot uint64
	// Renumber stops a farm node, so that it starts again under the number that control knows it by.
	Renumber func(index int)
	// OnReceipt takes control's replies to samples of the boards. A node whose heartbeats have those must set it.
	OnReceipt func(model.SampleReceipt)

	peers *peers
	notes *versionNotes

	revoked *model.Revocations // as it was on the disk
	close   func() error
}

// Process is what the nodes that run in one process share. Only stores are ever several.
type Process struct {
	site    *site.Site
	first   site.Node
	control *nodeapi.Client // nil unless it is shared
}

// NewProcess prepares this process to be some nodes, until ctx ends.
func NewProcess(ctx context.Context, s *site.Site, nodes []site.Node) (*Process, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, os.NewSyscallError("getrlimit", err)
	}
	if err := checkDescriptors(s, nodes, limit.Cur); err != nil {
		return nil, err
	}
	p := &Process{site: s, first: nodes[0]}
	if len(nodes) > 1 {
		creds, err := credentials.Load(s.Credentials, credentials.Node)
		if err != nil {
			return nil, err
		}
		p.control = nodeapi.NewClient(s, creds, p.first)
		p.control.ShareAmongStores(ctx, len(nodes))
	}
	return p, nil
}

// Start prepares this process to be the one node n. Until Close it writes the node's
// metrics to its folder, and a CPU profile to the folder that KESTREL_PROFILE
// names, if any. KESTREL_LOG may be "json", or a level such as "debug".
func Start(s *site.Site, n site.Node) (Env, error) {
	p, err := NewProcess(context.Background(), s, []site.Node{n})
	if err != nil {
		return Env{}, err
	}
	return p.Start(n, disks.Unnumbered)
}

// Start is like the function Start, for one of the process's nodes. It may be called again after Close. A store runs
// under the given number, or with disks.Unnumbered under that of its folder. Start never touches a disk that the site
// file lists.
func (p *Process) Start(n site.Node, number int) (Env, error) {
	s := p.site
	creds, err := credentials.Load(s.Credentials, credentials.Node) // each node follows the revoked users by itself
	if err != nil {
		return Env{}, err
	}
	lock, err := lockFolders(s)
	if err != nil {
		return Env{}, fmt.Errorf("folder of %s: %w", n.Name(), err)
	}
	defer func() { _ = lock.Close() }() // only locked
	if n, err = Recognize(s, n); err != nil {
		return Env{}, err
	}
	e := Env{
		Site: s, Node: n, Dir: s.NodeDir(n), FormerDir: formerDir(s, n), Credentials: creds,
		Metrics:  telemetry.NewSet(),
		Control:  p.control,
		Renumber: func(int) {},
		peers:    newPeers(s),
		notes:    &versionNotes{},
		Boot:     uint64(time.Now().UnixMicro()),
	}
	if n.Role == site.Store {
		e.Place = disks.PlaceOf(s, n)
	}
	if number != disks.Unnumbered {
		e.Node.Index = number
	}
	if e.Control == nil {
		e.Control = nodeapi.NewClient(s, creds, n)
	}
	e.Log = newLogger(os.Getenv("KESTREL_LOG")).With("node", e.Node.Name())
	if err := durable.MakeDir(e.Dir, 0o750); err != nil {
		return Env{}, fmt.Errorf("folder of %s: %w", n.Name(), err)
	}
	if err := recordOwnAddress(s, n); err != nil { // a full disk must not keep a store down
		e.Log.Warn("cannot record which node runs at this address", "error", err)
	}
	if e.revoked, err = e.loadRevoked(); err != nil { // a bad sector must not keep a store down
		e.Log.Warn("cannot read the list of revoked users; it comes from control", "error", err)
	}
	if e.notes.found, err = siteversion.ReadNote(e.Dir); err != nil {
		e.Log.Warn("cannot read the note of the site's version; it comes from control", "error", err)
	}
	profiles := os.Getenv("KESTREL_PROFILE")
	if !n.SameAddress(p.first) { // a process has one profile
		profiles = ""
	}
	stopProfile, err := e.startProfile(profiles)
	if err != nil {
		return Env{}, fmt.Errorf("KESTREL_PROFILE: %w", err)
	}
	stopMetrics, stopServing := e.startMetricsFile(), e.serveProfiles()
	e.close = sync.OnceValue(func() error {
		if p.control == nil {
			e.Control.Close()
		}
		stopServing()
		return errors.Join(stopMetrics(), stopProfile())
	})
	return e, nil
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
func checkDescriptors(s *site.Site, nodes []site.Node, limit uint64) error {
	const files, perNode = 256, 3
	need := uint64(len(nodes) * (files + perNode*len(s.Nodes)))
	if limit < need {
		return fmt.Errorf("%s needs at least %d open files on this site, and may have %d: raise `ulimit -Hn`, or LimitNOFILE under systemd", nodes[0].Name(), need, limit)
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
