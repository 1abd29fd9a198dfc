package rig

import "testing"

// The kernel reports a start before it has set up the new program's environment, so for a moment a program that has just
// been started has none. This test's program stays in that state.
func TestAProgramWhoseEnvironmentCannotBeReadIsStillAwaited(t *testing.T) {
	s := Scratch{T: t, Dir: t.TempDir()}
	s.Write("late.sh", "/bin/sleep 0.5; echo ready")
	p := s.StartAs("env", "-i /bin/sh late.sh")
	s.Await(p, "ready")
	s.Finish(p, 0)
}

func TestTheLastWordsOfAProgramThatHasEndedAreSeen(t *testing.T) {
	s := Scratch{T: t, Dir: t.TempDir()}
	for range 20 {
		p := s.StartAs("echo", "ready")
		s.Await(p, "ready")
		s.Finish(p, 0)
	}
}
