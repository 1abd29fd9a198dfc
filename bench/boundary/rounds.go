package main

import (
	"os"
	"os/exec"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/trigger"
)

// release is Kestrel's side of a process that only computes tables.
type release struct {
	shared
	pid                    int
	orders, replies        int
	roundCount, batchCount int
}

func startRelease(memory shared) *release {
	var orders, replies [2]int
	must(0, unix.Pipe2(orders[:], unix.O_CLOEXEC))
	must(0, unix.Pipe2(replies[:], unix.O_CLOEXEC))
	cmd := exec.Command("/proc/self/exe", "-server", "-menu", *menuFile)
	cmd.Stderr = os.Stderr
	cmd.ExtraFiles = []*os.File{memory.file, os.NewFile(uintptr(orders[0]), "orders"), os.NewFile(uintptr(replies[1]), "replies")}
	must(0, cmd.Start())
	return &release{shared: memory, pid: cmd.Process.Pid, orders: orders[1], replies: replies[0]}
}

// pass writes or reads one byte with a raw system call, as the judging processes do.
func pass(call uintptr, fd int) bool {
	var b byte
	for {
		if n, _, errno := unix.RawSyscall(call, uintptr(fd), uintptr(unsafe.Pointer(&b)), 1); errno != unix.EINTR {
			return n == 1
		}
	}
}

// rounds judges each event of a batch with the tables that it has so far. A line that needs a missing table asks for
// it and stops. The release computes all that was asked for, and the events that asked are judged again.
func (r *release) rounds(batch int, byAlgorithm bool) func([]event.Event, bool, []parcel.Outcome) {
	m := *readMenu()
	m.Algorithms = slices.Clone(m.Algorithms)
	for i := range m.Algorithms {
		fetch := func(in *trigger.Input, out *trigger.Table) {
			place := int(in.Event.ID) - r.first
			if ref := r.tables[place][i]; ref.done {
				out.Values = r.values[ref.from:ref.to]
				return
			}
			r.requests[r.requestCount], in.Exhausted = request{uint16(place), uint16(i)}, true
			r.requestCount++
		}
		m.Algorithms[i].Needs, m.Algorithms[i].New = nil, func(trigger.Setup) trigger.Algorithm { return trigger.Func(fetch) }
	}
	ev := menu.NewEvaluator(&m, boards)
	var waiting []int
	var starting []request // what an event asks for when it has no tables
	return func(events []event.Event, full bool, outcomes []parcel.Outcome) {
		for r.first = 0; r.first < len(events); r.first += batch {
			r.count, r.fresh = batch, true
			r.batchCount++
			clear(r.tables[:batch])
			for i := range batch {
				waiting = append(waiting, r.first+i)
			}
			for len(waiting) > 0 {
				r.requestCount = 0
				waiting = slices.DeleteFunc(waiting, func(i int) bool {
					before := r.requestCount
					if *eager && r.fresh && starting != nil {
						for _, q := range starting {
							r.requests[r.requestCount] = request{uint16(i - r.first), q.algorithm}
							r.requestCount++
						}
						return false
					}
					result := judgeOne(ev, &events[i], full)
					if starting == nil {
						starting = slices.Clone(r.requests[:r.requestCount])
					}
					if r.requestCount == before {
						outcomes[i] = result.Outcome()
					}
					return r.requestCount == before
				})
				if r.requestCount == 0 {
					break
				}
				if byAlgorithm {
					groupByAlgorithm(r.requests[:r.requestCount])
				}
				pass(unix.SYS_WRITE, r.orders)
				pass(unix.SYS_READ, r.replies)
				r.fresh = false
				r.roundCount++
			}
		}
	}
}

var groups [mostAlgorithms][]request

func groupByAlgorithm(requests []request) {
	for _, q := range requests {
		groups[q.algorithm] = append(groups[q.algorithm], q)
	}
	for i, group := range groups {
		requests, groups[i] = requests[copy(requests, group):], group[:0]
	}
}

// serve is the release's process. It reads the menu only for the list of algorithms and their constants.
func serve() {
	s, m := mapShared(os.NewFile(3, "shared")), readMenu()
	prefetcher := menu.NewEvaluator(m, boards)
	type instance struct {
		trigger.Algorithm
		needs []int
		in    trigger.Input
		out   trigger.Table
	}
	instances := make([]instance, len(m.Algorithms))
	for i, spec := range m.Algorithms {
		a := &instances[i]
		a.Algorithm, a.out.Width = spec.New(trigger.Setup{Boards: boards, Calibration: spec.Calibration}), len(spec.Columns)
		for _, name := range spec.Needs {
			need := slices.IndexFunc(m.Algorithms, func(s trigger.Spec) bool { return s.Name == name })
			columns := m.Algorithms[need].Columns
			a.needs, a.in.Needs = append(a.needs, need), append(a.in.Needs, &trigger.Table{Width: len(columns), Columns: columns})
		}
	}
	var e event.Event
	var used uint32
	var compute func(place, algorithm int) tableRef
	compute = func(place, algorithm int) tableRef {
		ref, a := &s.tables[place][algorithm], &instances[algorithm]
		if !ref.done {
			for i, need := range a.needs {
				given := compute(place, need)
				a.in.Needs[i].Values = s.values[given.from:given.to]
			}
			a.in.Event, a.in.Work = &e, 0
			a.out.Reset()
			a.Run(&a.in, &a.out)
			*ref = tableRef{true, used, used + uint32(copy(s.values[used:], a.out.Values))}
			used = ref.to
		}
		return *ref
	}
	for pass(unix.SYS_READ, 4) {
		if s.fresh {
			used = 0
		}
		last := -1
		for _, q := range s.requests[:s.requestCount] {
			if id := s.first + int(q.event); id != last {
				if e, last = s.event(id), id; s.fresh {
					next := s.event(id + 1)
					prefetcher.Prefetch(&next, s.event(id+2).Offsets)
				}
			}
			compute(int(q.event), int(q.algorithm))
		}
		pass(unix.SYS_WRITE, 5)
	}
}
