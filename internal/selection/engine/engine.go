// Package engine starts and supervises the processes in which algorithms run.
//
// An [Engine] is one release with some of its algorithms set up. A [Worker] is one of an engine's processes, which
// computes tables for batches of events. A worker's death or hang affects only the events of one call, and the worker
// says which those were. The running program's own algorithms are an engine too, with an empty hash for their release.
package engine

import (
	"context"
	"debug/buildinfo"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"k8s.io/utils/lru"

	"valmont.example/kestrel/internal/selection/boundary"
	"valmont.example/kestrel/internal/selection/release"
)

// Host keeps a node's engines. Stage one and stage two share it, so that a release is set up only once for both.
type Host struct {
	source     release.Source
	reproduced *lru.Cache // of each checkedAlgorithm's error

	mu      sync.Mutex
	engines []*Engine
}

// NewHost returns a host that gets its releases from source. If source is nil, the host runs only this program's own
// algorithms.
func NewHost(source release.Source) *Host {
	return &Host{source: source, reproduced: lru.New(4 * release.MaxAlgorithms)}
}

// Engine is safe for concurrent use.
type Engine struct {
	host      *Host
	release   release.Hash
	boards    int
	instances []*boundary.Instance // each after those that it needs
	numbers   map[boundary.Key]int // places in instances
	users     int                  // guarded by the host's lock

	life      context.Context // its cause says why the engine has ended
	end       context.CancelCauseFunc
	running   sync.WaitGroup
	processes sync.RWMutex // is shared by each process that is alive

	loaded     chan struct{} // closed once the next five are set
	copy       *release.Copy // nil for the running program
	limits     release.Limits
	inGo       bool
	calls      []call     // by instance
	setUpFiles []*os.File // by instance, for those that read conditions

	forking   chan struct{} // a lock on the next two
	parent    *process      // has been set up, and is forked for each worker
	separate  bool          // the program has threads, so each worker is set up by itself
	started   atomic.Bool   // a worker has been set up
	reproduce func() error

	copying  chan struct{} // a lock on the next two
	original *process      // has been set up, and is forked by StartCopy
	noCopies bool

	referSignals atomic.Bool // the program can be forked, but does not give its forks scopes
	interrupted  atomic.Bool // see signals.go
}

// Get returns an engine that has at least the given instances, for a detector with that many boards. It does not wait
// for the release to arrive. The caller must Close the engine.
func (h *Host) Get(hash release.Hash, boards int, instances []*boundary.Instance) *Engine {
	instances = boundary.WithNeeds(instances...)
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range h.engines {
		if e.release == hash && e.boards == boards && e.life.Err() == nil && e.serves(instances) {
			e.users++
			return e
		}
	}
	e := &Engine{
		host: h, release: hash, boards: boards, instances: instances, numbers: map[boundary.Key]int{}, users: 1,
		loaded: make(chan struct{}), forking: make(chan struct{}, 1), copying: make(chan struct{}, 1), separate: hash == "",
	}
	for number, instance := range e.instances {
		e.numbers[instance.Key()] = number
	}
	e.life, e.end = context.WithCancelCause(context.Background())
	e.reproduce = sync.OnceValue(e.checkSample)
	e.running.Go(func() { e.end(e.keepLoaded()) })
	h.engines = append(h.engines, e)
	return e
}

// serves reports whether the engine can stand in for one that has just the given instances. Its other instances must be
// of other algorithms, and must be known not to hold up a set-up.
func (e *Engine) serves(instances []*boundary.Instance) bool {
	names := map[string]bool{}
	for _, instance := range instances {
		if _, has := e.numbers[instance.Key()]; !has {
			return false
		}
		names[instance.Name] = true
	}
	others := slices.DeleteFunc(slices.Clone(e.instances), func(i *boundary.Instance) bool { return names[i.Name] })
	return len(instances)+len(others) == len(e.instances) && (len(others) == 0 || e.started.Load())
}

// Number is what workers call one of the engine's instances.
func (e *Engine) Number(instance *boundary.Instance) int { return e.numbers[instance.Key()] }

// Close gives the engine back. The last user's Close ends the engine's processes.
func (e *Engine) Close() {
	e.host.mu.Lock()
	e.users--
	last := e.users == 0
	if last {
		e.host.engines = slices.DeleteFunc(e.host.engines, func(other *Engine) bool { return other == e })
	}
	e.host.mu.Unlock()
	if last {
		e.end(errors.New("the engine is closed"))
		e.running.Wait()
	}
}

// Err says why the engine can start no more workers, or is nil.
func (e *Engine) Err() error { return context.Cause(e.life) }

// Sound fails if the release's files have changed. What a worker has computed counts only if Sound passes afterwards.
func (e *Engine) Sound() error {
	select {
	case <-e.loaded:
	default:
		return nil // no worker has started
	}
	if e.copy == nil {
		return nil
	}
	err := e.copy.StillUntouched()
	if err != nil {
		e.end(err)
	}
	return err
}

// keepLoaded fetches the release and the payloads, and returns when the engine ends or the release's files change.
func (e *Engine) keepLoaded() (err error) {
	if e.limits, e.inGo = release.DefaultLimits, true; e.release != "" {
		if e.copy, err = e.fetch(e.release); err != nil {
			return err
		}
		_, notGo := buildinfo.ReadFile(filepath.Join(e.copy.Folder, e.copy.Manifest.Program))
		e.inGo = notGo == nil
		if e.limits = e.copy.Manifest.Limits; e.copy.Done != nil {
			defer e.copy.Done()
		}
		letGo, err := e.copy.Hold(e.life)
		if err != nil {
			return err
		}
		defer letGo()
	}
	if e.calls, err = e.planCalls(); err != nil {
		return err
	}
	defer func() { closeFiles(e.setUpFiles...) }()
	if err := e.loadPayloads(); err != nil {
		return err
	}
	if close(e.loaded); e.copy == nil {
		<-e.life.Done()
		return nil
	}
	err = e.copy.Watch(e.life)
	e.end(err)
	e.processes.Lock() // the copy is given back only once they have all ended
	defer e.processes.Unlock()
	return err
}

func (e *Engine) awaitLoaded(ctx context.Context) error {
	select {
	case <-e.loaded:
	case <-e.life.Done():
	case <-ctx.Done():
		return ctx.Err()
	}
	return e.Err()
}
