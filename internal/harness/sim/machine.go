package sim

import (
	"context"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// keepAlive is how long an idle connection takes to learn that its other end has lost power.
const keepAlive = 30 * time.Second

// machine is a node's hardware: what outlasts its processes.
type machine struct {
	*world
	node    site.Node
	number  int // among all machines
	skew    time.Duration
	program func(*process)
	running *process // nil while there is none

	downUntil, darkUntil         time.Duration // no process runs; nor does the kernel answer
	slowDiskUntil, slowLinkUntil time.Duration
	badDiskUntil                 time.Duration   // the disk takes no writes
	badStateUntil                time.Duration   // a readout cannot write its state file
	writeWorksOneIn              int             // even so
	cutUntil                     []time.Duration // what it sends, by the receiver's number
	damaged                      bool            // its segments have been spoilt
	destroyed, writtenOff        bool
	givenUpUnheard               bool // it was written off while the leader could not yet rule out later commits
	writtenOffAsDead             bool // the ledger has written it off by itself at some time

	clockStep time.Duration // by how much its wall clock has been set

	crashIn       int // if not 0, the machine is to fail at that many changes to its disk from now
	crashAtChange func()

	stateFile    []byte
	savedStart   model.SavedStart
	readoutDisks map[ids.Fill]*disktest.Memory // by run
	// A readout's ring outlasts its process, but not its power. It has what each run's last buffer had not freed.
	rings              map[ids.Fill]*boards
	ringSince          time.Duration
	feederTroubleUntil time.Duration // one of the readout's feeders is away or late
	// entered is, by fill, the end of the IDs that the readout's present process has taken.
	entered     map[ids.Fill]uint64
	storeDisk   storeDisk
	snapshot    storeDisk // an earlier state of storeDisk
	diskAway    storeDisk // the real disk, while the store runs on another or is written off
	lossUnheard bool      // it has lost data, and has not since finished a round for the ledger
}

// process is one start of a machine's program. Nothing scheduled in it happens once it is dead.
type process struct {
	*machine
	id          uint64
	dead        bool
	ctx         context.Context
	endContext  func()
	pausedUntil time.Duration
	sockets     []*socket
	leaderGuess int
	began       time.Time // by the true clock
	clockSteps  ledger.ClockSteps
	keeper      model.Timekeeper
	// heardOrders means that this control member has had orders. keptStart is the start of a fill that it then saw ordered.
	heardOrders bool
	keptStart   time.Time
	threads

	// What it is, by its machine's role.
	readout  *readoutNode
	builder  *farmNode
	host     *hostNode // a readout's or a farm node's
	listener *listener // a store's
	leader   *leader
}

func (m *machine) boot() {
	if m.running == nil && !m.destroyed && m.now >= m.downUntil {
		m.running = &process{machine: m, id: m.random.Uint64(), began: m.steadyClock()}
		m.noteClock()
		m.running.keeper.Recall(m.savedStart, m.kernelBoot())
		m.running.ctx, m.running.endContext = context.WithCancel(context.Background())
		m.processes = append(m.processes, m.running)
		m.logf("starts")
		m.program(m.running)
	}
}

// crash ends the process, and starts another after a while. A loss of power also
// takes unsynced writes, and closes no connection until keepAlive is over.
func (m *machine) crash(down time.Duration, powerLost bool) {
	defer m.drawFrom(m.delays)() // how much is drawn depends on what the machine was doing
	m.logf("is down for %v; power lost: %v", down, powerLost)
	m.downUntil = max(m.downUntil, m.now+down)
	clear(m.entered)
	if powerLost {
		m.darkUntil, m.ringSince = m.downUntil, m.downUntil
		m.storeDisk = m.afterPowerCut()
		for _, fill := range slices.Sorted(maps.Keys(m.readoutDisks)) {
			m.readoutDisks[fill] = m.readoutDisks[fill].PowerCut(m.random)
		}
	}
	if p := m.running; p != nil {
		for _, s := range p.sockets {
			if !powerLost {
				s.hangUp()
			} else if far := s.peer; !s.closed && !far.closed {
				m.schedule(m.now+keepAlive, far.owner, far.close)
			}
		}
		p.dead, m.running = true, nil
		p.endContext()
		m.after(0, p.endThreads) // one of them may be the caller
	}
	m.after(down, m.boot)
}

func (m *machine) logf(format string, args ...any) {
	if m.trace != nil {
		m.world.logf(m.node.Name()+" "+format, args...)
	}
}

// syncTime is how long an fsync that begins now takes.
func (m *machine) syncTime() time.Duration {
	if m.now < m.slowDiskUntil || m.oneIn(200) && !m.mild() {
		return m.between(10*time.Millisecond, 1200*time.Millisecond)
	}
	return m.between(500*time.Microsecond, 10*time.Millisecond)
}

func (p *process) after(wait time.Duration, do func()) { p.schedule(p.now+wait, p, do) }

// soon is the wait of a goroutine that another has woken.
func (p *process) soon(do func()) { p.after(p.between(0, 2*time.Millisecond), do) }

// every repeats a step for as long as it returns true.
func (p *process) every(period time.Duration, do func() bool) {
	var tick func()
	tick = func() {
		if do() {
			p.after(period, tick)
		}
	}
	p.after(p.between(0, period), tick)
}
