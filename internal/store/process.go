package store

// One process serves all the disks of an entry in the site file. Each disk is a store of its own, with its own ports,
// goroutines and metrics. They share only the connection to control, so a disk that fails or hangs holds up no other.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// labelPeriod is how often a store checks that its disk is still in its place.
	labelPeriod = 500 * time.Millisecond
	// openPatience is how long listing a disk's files may take before the disk is reported as hung.
	openPatience = 30 * time.Second
	// stopPatience is how long a process that is asked to end waits for a disk that hangs.
	stopPatience = 10 * time.Second
)

// errStartAgain ends one life of a store. The process then looks at the store's place afresh.
var errStartAgain = errors.New("the store starts again")

// Run is the process of a store, and of the other disks of its entry in the site file. It returns when ctx ends, with
// the open segments sealed.
func Run(ctx context.Context, s *site.Site, n site.Node) error {
	running, ctx := errgroup.WithContext(ctx)
	stores := s.Process(n)
	process, err := node.NewProcess(ctx, s, stores)
	if err != nil {
		return err
	}
	for _, entry := range stores { // a second process for these stores must not touch their folders
		probe, err := link.ListenTCP(entry.DataAddr())
		if err != nil {
			return err
		}
		_ = probe.Close() // it has accepted nothing
	}
	for _, entry := range stores {
		running.Go(func() error { return keepServing(ctx, process, entry) })
	}
	ended := make(chan error, 1)
	go func() { ended <- running.Wait() }()
	<-ctx.Done()
	select {
	case err := <-ended:
		return err
	case <-time.After(stopPatience):
		return errors.New("a disk does not answer, so the process ends without closing it")
	}
}

// keepServing serves whatever disk is in one place, until ctx ends.
func keepServing(ctx context.Context, process *node.Process, entry site.Node) error {
	memory := placeMemory{number: disks.Unnumbered}
	for {
		env, err := process.Start(entry, memory.number)
		if err != nil {
			return err
		}
		if !env.Control.Shared() {
			slog.SetDefault(env.Log)
		}
		l := &life{Env: env, placeMemory: memory, looked: make(chan struct{})}
		if err = l.runOrAbandon(ctx); errors.Is(err, errAbandoned) {
			err, memory = errStartAgain, placeMemory{number: disks.Unnumbered, served: true}
		} else {
			memory = l.placeMemory
		}
		closing := env.Close()
		switch {
		case ctx.Err() != nil:
			return closing
		case !errors.Is(err, errStartAgain):
			return errors.Join(err, closing)
		case memory.number != disks.Unnumbered && !l.refused: // under another name the folder would lack the notes that speak against it
			env.RenameFolder(memory.number)
		}
	}
}

// placeMemory is what a process remembers of a place from one life of its store to the next.
type placeMemory struct {
	number int  // under which the store is to run, if the label or control has given one
	served bool // this process has had a disk there
	// unwritten is the label that control has given a disk which cannot be written.
	unwritten disks.Label
}

// numberOf returns the number under which a disk is to run. Control knows a disk by its ID, so a read-only disk can give
// back its files with an old number on its label.
func (m placeMemory) numberOf(label disks.Label) int {
	if label.ID != "" && label.ID == m.unwritten.ID {
		return m.unwritten.Store
	}
	return label.Store
}

// relabel gives a disk another number, and perhaps a new ID. Only a new ID has to be written.
func (m *placeMemory) relabel(folder string, label disks.Label, number int, newID bool) (err error) {
	m.unwritten = disks.Label{}
	if newID {
		_, err = label.Replace(folder, number)
	} else if _, err = label.Renumber(folder, number); err != nil && label.ID != "" {
		m.unwritten, err = disks.Label{ID: label.ID, Store: number}, nil
	}
	return err
}

// life is a store from a start until its disk or its number changes. Control sees each life as a new process.
type life struct {
	node.Env
	placeMemory

	refused bool // at the last look, the place had files that may not be served

	store   atomic.Pointer[Store]  // nil until the disk is open
	missing atomic.Pointer[string] // why there is no disk to serve, or nil
	// looked is closed once it is known whether there is a disk, and so whether the store's number is right.
	looked    chan struct{}
	closeOnce sync.Once

	mounts    atomic.Pointer[disks.Mounts] // under which it last looked for a disk
	abandoned atomic.Bool                  // see hungdisk.go
}

func (l *life) hasLooked() { l.closeOnce.Do(func() { close(l.looked) }) }

func (l *life) run(ctx context.Context) error {
	if err := l.CheckVersion(ctx); err != nil {
		return err
	}
	running, ctx := errgroup.WithContext(ctx)
	running.Go(func() error {
		if !pace.System.Wait(ctx, time.Second, l.looked) {
			return nil
		}
		return l.Heartbeats(ctx, nil, nil, l.amend)
	})
	running.Go(func() error { return l.servePlace(ctx) })
	return running.Wait()
}

// servePlace serves the disk in the store's place, once there is one. It always returns an error, which says why this life has ended.
func (l *life) servePlace(ctx context.Context) error {
	for {
		held, err := l.awaitDisk(ctx)
		if err != nil {
			return err
		}
		err = l.serve(ctx, held)
		_ = held.lock.Close() // only locked
		if _, unreadable := errors.AsType[openError](err); !unreadable || !l.Site.ListsDisk(l.Node) {
			return err
		}
		for retry := time.Now().Add(model.SilentAfter); time.Now().Before(retry); {
			if err := l.reportMissing(ctx, err); err != nil {
				return err
			}
		}
	}
}

// amend gives a heartbeat the state of the disk.
func (l *life) amend(beat *nodeapi.Heartbeat) {
	s, cause := l.store.Load(), l.missing.Load()
	beat.Ready = s != nil && s.Ready()
	if s != nil {
		beat.Ledger = s.ledger()
	} else if cause != nil {
		beat.Obstacle = &model.Obstacle{Cause: *cause}
	}
}

// openError means that a disk is in its place, and cannot be read.
type openError struct{ error }

func (e openError) Unwrap() error { return e.error }

// serve runs the store on a disk, until ctx ends, the disk leaves its place, or control gives it another number.
func (l *life) serve(ctx context.Context, held heldDisk) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	peers := storeclient.New(storeclient.ForCopies(l.Env))
	defer peers.Close()
	renumber, isClone := disks.Unnumbered, false
	config := l.config(held.label, peers)
	config.Placement = held.placement
	config.Renumber = func(number int, newID bool) {
		if renumber, isClone = number, newID; isClone {
			l.Log.Warn("another disk has this disk's label, so this one takes a new ID and becomes a store of its own", "disk", held.label.ID, "number", number)
		}
		stop()
	}
	config.Dismissed = sync.OnceFunc(func() {
		if l.GiveWay() {
			stop()
		}
	})
	answered := l.watchForHang(openPatience)
	s, err := Open(config)
	answered()
	if l.abandoned.Load() { // the next life has the ports
		return errAbandoned
	} else if err != nil {
		return openError{fmt.Errorf("%s cannot be opened: %w", l.Place.Folder, err)}
	}
	data, users, err := l.listen()
	if err != nil {
		return err
	}
	l.store.Store(s)
	l.setMissing(nil)
	go func() { // nothing waits for it, since it may hang with the disk
		var noted siteversion.Notice
		for pace.Sleep(ctx, pace.UntilBeat(labelPeriod)) {
			if held.label.GoneFrom(l.Place.Folder, held.lock) && ctx.Err() == nil {
				l.store.Store(nil)
				l.setMissing(fmt.Errorf("disk %s has left %s", held.label.ID, l.Place.Folder))
				stop()
			} else if ctx.Err() == nil {
				l.KeepNote(l.Place.Folder, &noted) // the disk may be taken to a machine with an older program
			}
		}
	}()
	s.Serve(ctx, data, users)
	l.number = disks.Unnumbered
	if renumber != disks.Unnumbered {
		if err := l.relabel(l.Place.Folder, held.label, renumber, isClone); err != nil {
			l.store.Store(nil)
			return openError{fmt.Errorf("%s must be labelled as store-%d: %w", l.Place.Folder, renumber, err)}
		}
		return l.startAs(renumber)
	}
	return errStartAgain
}

// startAs ends this life, so that the next has another number.
func (l *life) startAs(number int) error {
	l.Log.Info("starting again under another number", "folder", l.Place.Folder, "number", number)
	l.number = number
	return errStartAgain
}

func (l *life) config(label disks.Label, peers *storeclient.Client) Config {
	return Config{
		Node: l.Node, Boot: l.Boot, FS: revocableFS{disk.Folder(l.Place.Folder), &l.abandoned}, Disk: label.ID, OnRoot: l.Place.OnRoot(), BufferBytes: l.Site.BufferOf(l.Node),
		RepairShare: site.RepairShare(l.Site.Of(site.Store), l.Node.Rack), StoresOnDisk: l.Place.Sharers, Elsewhere: l.Place.DisksElsewhere(), ScrubPeriod: l.Site.ScrubPeriod,
		Ledger: l.Control, CallsInStep: l.Control.Shared(), Peers: peers, ListStores: l.Control.Stores, Metrics: l.Metrics, Log: l.Log,
	}
}

func (l *life) listen() (data, users net.Listener, err error) {
	if data, err = link.Listen(l.Node.DataAddr(), l.Credentials.DataKey); err != nil {
		return nil, nil, err
	}
	if users, err = link.ListenTLS(l.Node.TLSAddr(), l.Credentials.ServerTLS()); err != nil {
		return nil, nil, errors.Join(err, data.Close())
	}
	return data, l.Credentials.Admitting(users), nil
}
