package drive

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"valmont.example/kestrel-checker/record"
)

// addMajority plans the loss of one control node, which is the first of the step's nodes. The last is the one whose disk
// may be spoiled in this check.
func (p *planner) addMajority(spoilable record.Node, pause bool) {
	others := slices.DeleteFunc(p.some("control", 3), func(n record.Node) bool { return n == spoilable })
	s := step{
		do: record.KillMember, nodes: append(others, spoilable), lasting: true,
		at: p.between(p.span/10, p.span/3), length: p.between(100*time.Millisecond, 2*time.Second),
	}
	if pause {
		s.do = record.PauseMember
	}
	if p.draw.IntN(2) == 0 {
		s.old = p.age(&s)
	}
	p.steps = append(p.steps, s)
}

// loseMember keeps one control node away until the fill has drained, so the other two must go on alone. If it is paused, one
// of those restarts. If it is killed, both lose power.
func (s *session) loseMember(ctx context.Context, st step) (err error) {
	// After an election without the lost node, each of the other two has every commit. So one old disk loses none.
	const election = 3 * time.Second
	lost, restarted := st.nodes[:1], st.nodes[1:]
	if st.do == record.PauseMember {
		s.cluster.signal(lost, syscall.SIGSTOP)
		restarted = st.nodes[2:]
	} else {
		err = s.cluster.cutPower(lost)
	}
	sleep(ctx, election)
	s.await(ctx, func() error { return s.listRuns(ctx) })
	if err = errors.Join(err, s.cluster.cutPower(restarted)); st.old > 0 {
		err = errors.Join(err, s.cluster.rollBack(st.nodes[2:]))
	}
	err = errors.Join(err, s.restart(ctx, restarted, st.length))
	select {
	case <-s.drained:
	case <-ctx.Done():
	}
	if st.do == record.PauseMember {
		s.cluster.signal(lost, syscall.SIGCONT)
		return err
	}
	return errors.Join(err, s.cluster.startAll(lost))
}
