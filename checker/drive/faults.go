package drive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"valmont.example/kestrel-checker/record"
)

// apply waits for a step's time, applies it, undoes it and records it.
func (s *session) apply(ctx context.Context, st step) error {
	if st.old > 0 {
		sleep(ctx, time.Until(s.start.Add(st.at-st.old)))
		if err := s.cluster.snapshot(st.nodes); err != nil {
			return err
		}
	}
	if !sleep(ctx, time.Until(s.start.Add(st.at))) {
		return nil
	}
	if st.dispatcher {
		st.nodes, st.dispatcher = s.dispatcher(ctx, st.nodes)
	}
	fault := record.Fault{Do: st.do, From: time.Now(), Dispatcher: st.dispatcher}
	for _, n := range slices.Concat(st.nodes, st.then) {
		fault.Nodes = append(fault.Nodes, n.Name())
	}
	s.Log.Info("fault", "step", st.number, "at", st.at, "do", st.do, "nodes", fault.Nodes, "for", st.length, "old", st.old, "lasting", st.lasting)
	var index int
	s.note(func() { index, s.site.Faults = len(s.site.Faults), append(s.site.Faults, fault) })
	defer s.note(func() { s.site.Faults[index].Until = time.Now() })

	switch st.do {
	case record.Pause:
		s.cluster.signal(st.nodes, syscall.SIGSTOP)
		sleep(ctx, st.length)
		s.cluster.signal(st.nodes, syscall.SIGCONT)
	case record.Kill:
		// A readout's machine that lost power would take its ring along, so only its process dies here.
		s.cluster.kill(st.nodes)
		others := slices.DeleteFunc(slices.Clone(st.nodes), func(n record.Node) bool { return n.Role == "readout" })
		return errors.Join(s.cluster.cutPower(others), s.restart(ctx, st.nodes, st.length))
	case record.Wipe, record.Rollback:
		return errors.Join(s.destroy(st), s.restart(ctx, st.nodes, st.length))
	case record.Corrupt:
		s.cluster.corrupt(st.nodes)
	case record.FullDisk:
		s.cluster.limitFiles(st.nodes, 0)
		sleep(ctx, st.length)
		s.cluster.limitFiles(st.nodes, math.MaxUint64)
	case record.Cut, record.CutOneWay:
		heal, err := cut(cutName(index), st.nodes, s.nodes, st.do == record.CutOneWay)
		if err != nil {
			return err
		}
		sleep(ctx, st.length)
		return heal()
	case record.PowerCut:
		err := s.cluster.cutPower(st.nodes)
		sleep(ctx, st.length)
		return errors.Join(err, s.cluster.whileDown(st.nodes, s.forget), s.cluster.startAll(st.nodes))
	case record.HideResults:
		return s.hideResults(ctx, st)
	case record.KillMember, record.PauseMember:
		return s.loseMember(ctx, st)
	case record.Absent:
		return s.without(ctx, st, "node", "absent", "present")
	case record.MaskDead:
		return s.without(ctx, st, "board", "mask", "unmask")
	case record.StrandAbsent:
		return s.strand(ctx, st, cutName(index), "node", "absent", "present")
	case record.StrandMasked:
		return s.strand(ctx, st, cutName(index), "board", "mask", "unmask")
	case record.BadInput:
		for end := time.Now().Add(st.length); time.Now().Before(end) && sleep(ctx, rand.N(time.Second)); {
			select {
			case s.feedersOf(st.nodes...)[0].spoil <- struct{}{}:
			default:
			}
		}
	case record.LoseLedger:
		return s.loseLedger(ctx, st)
	case record.ScrubAndWipe, record.RetireAndWipe:
		return s.wipeAtAllClear(ctx, st)
	case record.Unplug:
		s.unplug(ctx, st)
	default:
		return s.operate(ctx, st)
	}
	return nil
}

func cutName(fault int) string { return fmt.Sprintf("checker_%d_%d", os.Getpid(), fault) }

// dispatcher is the node that dispatches now, or the planned one if control does not say so at once.
func (s *session) dispatcher(ctx context.Context, planned []record.Node) (nodes []record.Node, known bool) {
	ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	type nodeLine struct {
		Name    string
		Alive   bool
		Metrics struct{ Dispatching float64 }
	}
	lines, _ := ask[nodeLine](ctx, s, "status", "--nodes") // control may be down
	for _, n := range s.nodes {
		if slices.ContainsFunc(lines, func(l nodeLine) bool { return l.Name == n.Name() && l.Alive && l.Metrics.Dispatching > 0 }) {
			return []record.Node{n}, true
		}
	}
	return planned, false
}

// strand isolates a readout whose boards go on, and has the operator end the fill without it. When the fill has
// drained, the readout returns with IDs that no run has. Without cuts it is paused, and takes them as it wakes.
func (s *session) strand(ctx context.Context, st step, name, command, do, undo string) (err error) {
	heal := func() error { s.cluster.signal(st.nodes, syscall.SIGCONT); return nil }
	if !s.Cuts {
		s.cluster.signal(st.nodes, syscall.SIGSTOP)
	} else if heal, err = cut(name, st.nodes, s.nodes, false); err != nil {
		return err
	}
	readout, r := st.nodes[0].Name(), s.newestRun()
	sleep(ctx, st.length)
	s.order(ctx, command, do, readout)
	select {
	case <-s.drained:
	case <-ctx.Done():
	}
	sleep(ctx, s.block) // so that the readout has a whole block of its own
	err = heal()
	// A feeder whose connection has ended meanwhile is not welcomed again, and so is never told of the end.
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end) && !s.lastStatus(r, readout).HasEnded(); {
		sleep(ctx, pollEvery)
	}
	marked := time.Duration(s.lastStatus(r, readout).TakenNs).Truncate(s.block)
	s.await(ctx, func() error {
		if blocks := s.blocks(ctx, r, record.During); r.Beam.First(len(blocks)) < r.Beam.Next(marked) {
			return fmt.Errorf("%s took marks up to %v, and the fill has %d blocks", readout, marked, len(blocks))
		}
		return nil
	})
	s.order(ctx, command, undo, readout)
	return err
}

func (s *session) lastStatus(r *run, readout string) (last record.Status) {
	s.note(func() {
		for _, status := range r.Statuses {
			if status.Readout == readout {
				last = status
			}
		}
	})
	return last
}

// restart brings the nodes back one by one, in any order, in the last third of a time.
func (s *session) restart(ctx context.Context, nodes []record.Node, within time.Duration) (err error) {
	sleep(ctx, within*2/3)
	for _, i := range rand.Perm(len(nodes)) {
		sleep(ctx, within/3/time.Duration(len(nodes)))
		err = errors.Join(err, s.cluster.startAll(nodes[i:i+1]))
	}
	return err
}

// unplug breaks a feeder's connection again and again. The readout is paused each time, so it is still
// reading one connection when the next comes.
func (s *session) unplug(ctx context.Context, st step) {
	for end := time.Now().Add(st.length); time.Now().Before(end) && sleep(ctx, rand.N(100*time.Millisecond)); {
		s.cluster.signal(st.nodes, syscall.SIGSTOP)
		sleep(ctx, rand.N(100*time.Millisecond))
		select {
		case s.feedersOf(st.nodes...)[0].unplug <- struct{}{}:
		default:
		}
		sleep(ctx, rand.N(100*time.Millisecond))
		s.cluster.signal(st.nodes, syscall.SIGCONT)
	}
}

func (s *session) forget(n record.Node) error {
	for _, f := range s.feedersOf(n) {
		f.forget()
	}
	return nil
}

// destroy kills a step's nodes, and leaves them an empty disk or an old one.
func (s *session) destroy(st step) error {
	for _, f := range s.feedersOf(st.nodes...) {
		defer f.loseSpill()
	}
	if st.old > 0 {
		return s.cluster.rollBack(st.nodes)
	}
	return s.cluster.wipe(st.nodes)
}

// without kills a readout, and has the operator go on without it.
func (s *session) without(ctx context.Context, st step, command, do, undo string) error {
	s.cluster.kill(st.nodes)
	sleep(ctx, st.length/2)
	s.order(ctx, command, do, st.nodes[0].Name())
	if st.lasting {
		select {
		case <-s.drained:
		case <-ctx.Done():
		}
	} else {
		sleep(ctx, st.length/2)
	}
	err := s.cluster.startAll(st.nodes)
	s.order(ctx, command, undo, st.nodes[0].Name())
	return err
}

// loseLedger destroys control's disks and a rack's. The rack stays away until the ledger is rebuilt.
func (s *session) loseLedger(ctx context.Context, st step) error {
	err := errors.Join(s.destroy(st), s.cluster.wipe(st.then), s.restart(ctx, st.nodes, st.length))
	sleep(ctx, st.wait)
	s.insist(ctx, "recover")
	return errors.Join(err, s.cluster.startAll(st.then))
}

// wipeAtAllClear wipes a second rack as soon as the operator's all-clear says that this is safe.
func (s *session) wipeAtAllClear(ctx context.Context, st step) error {
	var err error
	first := st.nodes[0].Name()
	if st.do == record.RetireAndWipe {
		if !s.insist(ctx, "node", "retire", first) {
			return nil
		}
		err = s.cluster.wipe(st.nodes)
		defer s.insist(ctx, "node", "present", first)
	} else {
		err = errors.Join(s.cluster.wipe(st.nodes), s.restart(ctx, st.nodes, st.length/2))
		if !s.insist(ctx, "scrub") {
			return err
		}
	}
	s.Log.Info("all clear", "at", time.Since(s.start).Round(time.Millisecond))
	return errors.Join(err, s.cluster.wipe(st.then), s.restart(ctx, slices.Concat(st.nodes, st.then), st.length/2))
}
