// Package cost makes judging take the CPU time that a scenario's `cost` asks for: in
// proportion to each event's own work, and that cost at the median.
//
// A farm node's judging processes share one median for each stage, in memory that
// they find through their environment. So a new one is as slow as the rest.
package cost

import (
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	variable = "KESTREL_COST_MEMORY"
	// maxFactor bounds the time of one event, in medians.
	maxFactor = 500
)

type stage struct {
	cost time.Duration
	// typical is the median of the events that every line judged whole. any also counts the other events, and is used
	// by a node that has seen no typical event.
	typical, any median
}

// Start makes the judging processes that this one starts from now on pay these costs.
func Start(stage1, stage2 time.Duration) error {
	if stage1 == 0 && stage2 == 0 {
		return nil
	}
	fd, err := unix.MemfdCreate("kestrel-cost", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	if err := unix.Ftruncate(fd, int64(unsafe.Sizeof([2]stage{}))); err != nil {
		return err
	}
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd)
	stages, err := open(path)
	if err != nil {
		return err
	}
	stages[0].cost, stages[1].cost = stage1, stage2
	return os.Setenv(variable, path)
}

func open(path string) (*[2]stage, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // the mapping outlives it
	memory, err := unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof([2]stage{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*[2]stage)(unsafe.Pointer(&memory[0])), nil
}

var shared = sync.OnceValue(func() *[2]stage {
	path := os.Getenv(variable)
	if path == "" {
		return new([2]stage)
	}
	stages, err := open(path)
	if err != nil {
		panic(fmt.Sprintf("cannot pay the scenario's cost: %v", err))
	}
	return stages
})

// Pay keeps the processor busy until a stage, 1 or 2, has used the time that the given work should cost. It is a
// judge.AfterStage.
func Pay(number int, work uint64, typical bool, used func() time.Duration) {
	s := &shared()[number-1]
	if s.cost == 0 {
		return
	}
	x := work
	for due := s.due(work, typical); used() < due; {
		for range 4096 {
			x = x*6364136223846793005 + 1442695040888963407
		}
	}
	sink.Store(x)
}

var sink atomic.Uint64 // keeps the compiler from dropping the loop

func (s *stage) due(work uint64, typical bool) time.Duration {
	if work == 0 && s.any.value() == 0 {
		return s.cost
	}
	if s.any.add(work); typical {
		s.typical.add(work)
	}
	middle := s.typical.value()
	if middle == 0 {
		middle = s.any.value()
	}
	return time.Duration(float64(s.cost) * min(float64(work)/middle, maxFactor))
}

// median follows a median by stepping toward each value, in ever smaller steps down to
// a fifth of a percent. Two processes that step at once lose a step, which does no harm.
type median struct{ bits, seen atomic.Uint64 }

func (m *median) value() float64 { return math.Float64frombits(m.bits.Load()) }

func (m *median) add(work uint64) {
	now, next, step := m.value(), max(float64(work), 1), 1+max(2/float64(m.seen.Add(1)), 0.002)
	if now > 0 {
		next = min(max(next, now/step), now*step)
	}
	m.bits.Store(math.Float64bits(next))
}
