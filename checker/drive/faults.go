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
	fault := record.Fault{Do: st.do, From: time.Now()}
	for _, n := range slices.Concat(st.nodes, st.then) {
		fault.Nodes = append(fault.Nodes, n.Name())
	}
	s.Log.Info("fault", "at", st.at, "do", st.do, "nodes", fault.Nodes, "for", st.length, "old", st.old, "lasting", st.lasting)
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
		heal, err := cut(fmt.Sprintf("checker_%d_%d", os.Getpid(), index), st.nodes, s.nodes, st.do == record.CutOneWay)
		if err != nil {
			return err
		}
		sleep(ctx, st.length)
		return heal()
	case record.PowerCut:
		err := s.cluster.cutPower(st.nodes)
		sleep(ctx, st.length)
		return errors.Join(err, s.cluster.whileDown(st.nodes, s.forget), s.cluster.startAll(st.nodes))
	case record.Absent:
		return s.without(ctx, st, "node", "absent", "present")
	case record.MaskDead:
		return s.without(ctx, st, "board", "mask", "unmask")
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
	s.command(ctx, command, do, st.nodes[0].Name())
	if st.lasting {
		select {
		case <-s.drained:
		case <-ctx.Done():
		}
	} else {
		sleep(ctx, st.length/2)
	}
	err := s.cluster.startAll(st.nodes)
	s.command(ctx, command, undo, st.nodes[0].Name())
	return err
}

// loseLedger destroys control's disks and a rack's. The rack stays away until the ledger is rebuilt.
func (s *session) loseLedger(ctx context.Context, st step) error {
	err := errors.Join(s.destroy(st), s.cluster.wipe(st.then), s.restart(ctx, st.nodes, st.length))
	sleep(ctx, st.wait)
	s.insist(ctx, "recover")
	return errors.Join(err, s.cluster.startAll(st.then))
}

// wipeAtAllClear takes the operator's all-clear at its word.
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
