package sandbox

import (
	"os"
	"testing"
)

func TestMain(m *testing.M) {
	Main()
	m.Run()
}

// referred starts a confined program that sends no signal, and returns its referrals and a function that ends it.
func referred(t testing.TB) (_ *Referrals, end func()) {
	r, err := NewReferrals()
	if err != nil {
		t.Fatal(err)
	}
	cmd, err := Command(t.Context(), Access{Folders: []string{"/"}, Signals: Signals{Referrals: r}}, "/bin/sleep", "600")
	if err != nil {
		t.Skip(err)
	} else if err = cmd.Start(); err != nil {
		t.Fatal(err)
	}
	return r, func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
}

func TestReferralsEndWithoutATraceBeforeOrAfterTheirProgram(t *testing.T) {
	var files [2]int
	for i := range 20 {
		r, end := referred(t)
		if r.Interrupted(); i%2 == 0 { // an older kernel behaves as if the program always lived on
			r.Close()
			end()
		} else {
			end()
			r.Close()
		}
		if r.Interrupted() {
			t.Fatal("a program that sent no signal counts as interrupted")
		}
		open, _ := os.ReadDir("/proc/self/fd")
		files[min(i, 1)] = len(open)
	}
	if files[1] > files[0] {
		t.Errorf("the open files grew from %d to %d", files[0], files[1])
	}
}

func BenchmarkAskingWhetherASignalWasInterrupted(b *testing.B) {
	r, end := referred(b)
	defer r.Close()
	defer end()
	for r.Interrupted(); b.Loop(); {
		r.Interrupted()
	}
}
