package transfer_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// A run is at both destinations of a policy, and has been freed into the first. Each then gets empty storage in turn.
func TestAReplacedFirstDestinationIsRefilledFromTheSecond(t *testing.T) {
	first := newRig(t)
	second := first
	second.to = t.TempDir()
	second.want(false, 3, 0, 0)
	first.want(true, 3, 0, 3)
	run := first.manifest().Run
	policy := &model.TransferStatus{Destinations: []model.DestinationStatus{{URL: "file://" + first.to}, {URL: "file://" + second.to}}}
	for block := range 3 {
		for which := range 2 {
			first.must(os.Remove(first.Path(block, which)))
		}
	}
	replaceAndRefill := func(r rig) (transfer.Result, error) {
		r.must(os.RemoveAll(r.path("")))
		c := r.config(false)
		c.Policy, c.Supervisor = policy, supervisor{run: run}
		return transfer.Run(r.Context(), c)
	}

	if got, err := replaceAndRefill(second); err != nil || got.Copied != 3 {
		t.Fatalf("the second destination is not refilled from the first: %+v, %v", got, err)
	}
	if got, err := replaceAndRefill(first); err != nil || got.Copied != 3 || !first.manifest().Complete {
		t.Fatalf("the first destination is not refilled from the second: %+v, %v", got, err)
	}
	second.spoil(1)
	if got, err := replaceAndRefill(first); got.Copied != 2 || err == nil || !strings.Contains(err.Error(), "the stores no longer have its events") {
		t.Errorf("with one file spoiled at the second: %+v, %v", got, err)
	}
}

// threeCopies is a run that is at three destinations of a policy, and has been freed into the first.
type threeCopies struct {
	at     [3]rig
	run    model.RunInfo
	policy *model.TransferStatus
}

func newThreeCopies(t *testing.T) (c threeCopies) {
	first := newRig(t)
	c.at, c.policy = [3]rig{first, first, first}, &model.TransferStatus{}
	for i := range c.at {
		c.at[i].to = t.TempDir()
		c.at[i].want(false, 3, 0, 0)
		c.policy.Destinations = append(c.policy.Destinations, c.at[i].marked(c.at[i].config(false)).Policy.Destinations...)
	}
	c.at[0].want(true, 0, 3, 3)
	c.run = c.at[0].manifest().Run
	return c
}

// refill empties a destination, and transfers the run there. It does so as a command if s is nil.
func (c threeCopies) refill(r rig, s transfer.Supervisor) {
	r.Helper()
	r.must(os.RemoveAll(r.path("")))
	config := r.config(false)
	config.Policy, config.Supervisor = c.policy, s
	if got, err := transfer.Run(r.Context(), config); err != nil || got.Copied != 3 || !r.manifest().Complete {
		r.Fatalf("the destination is not refilled: %+v, %v", got, err)
	}
}

func TestAFirstDestinationWithANewURLIsFilledFromTheOthers(t *testing.T) {
	c := newThreeCopies(t)
	r := c.at[0]
	r.must(os.RemoveAll(r.to))
	r.to = t.TempDir()
	c.policy.Destinations[0] = r.marked(r.config(false)).Policy.Destinations[0]
	c.refill(r, supervisor{run: c.run})
}

// hang takes a lease on each file. That makes others wait to open it, as a hung mount does. The kernel breaks it after 45 s.
func (r rig) hang() (end func()) {
	var files []*os.File
	for _, e := range r.manifest().Blocks[:3] {
		file, err := os.Open(r.path(e.File))
		r.must(err)
		files = append(files, file)
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		r.must(err)
	}
	return func() {
		for _, file := range files {
			_ = file.Close() // only read
		}
	}
}

func TestARefillTakesTheFirstSilentSourceThatAnswers(t *testing.T) {
	c := newThreeCopies(t)
	defer c.at[0].hang()()
	began := time.Now()
	time.AfterFunc(12*time.Second, c.at[1].hang()) // by when both count as silent
	if c.refill(c.at[2], supervisor{run: c.run}); time.Since(began) > 40*time.Second {
		t.Error("it has waited for the source that is still hung")
	}
}

func TestARefillDoesNotWaitForAHungSourceWhileAnotherIsSound(t *testing.T) {
	for name, role := range map[string]struct{ emptied, hung int }{"of the first": {0, 1}, "of the second": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			c := newThreeCopies(t)
			defer c.at[role.hung].hang()()
			began := time.Now()
			if c.refill(c.at[role.emptied], supervisor{run: c.run}); time.Since(began) > 40*time.Second {
				t.Error("it has waited for the hung source")
			}
		})
	}
}

// lossList is a supervisor that keeps the losses at one destination.
type lossList struct {
	supervisor
	at    string
	found chan *verify.LossError
}

func (l lossList) Lost(_ context.Context, loss *verify.LossError) {
	if loss.To == l.at {
		l.found <- loss
	}
}

func TestASpoiledSourceHasALossOfItsOwn(t *testing.T) {
	c := newThreeCopies(t)
	c.at[1].spoil(2)
	mover := lossList{supervisor{run: c.run}, c.policy.Destinations[1].URL, make(chan *verify.LossError, 10)}
	if c.refill(c.at[0], mover); len(mover.found) != 1 || !(<-mover.found).Blocks.Has(2) {
		t.Error("a mover does not report the loss")
	}
	c.refill(c.at[0], nil)
	if notes, err := verify.LossNotes(t.Context(), mover.at); err != nil || len(notes) != 1 || !notes[0].Blocks.Has(2) {
		t.Errorf("a command leaves the notes %v, %v", notes, err)
	}
}

func TestACommandRestoresNothingIntoABareMountPoint(t *testing.T) {
	c := newThreeCopies(t)
	r := c.at[0]
	config := r.config(false)
	config.Policy = c.policy
	r.unmount()
	_, err := transfer.Run(r.Context(), config)
	if names, _ := os.ReadDir(r.to); !errors.Is(err, destination.ErrStrange) || len(names) > 0 {
		t.Errorf("it ends with %v, and leaves %v", err, names)
	}
}
