package sealing

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/release"
)

func TestFaultsInABatchCostOnlyTheirOwnEvents(t *testing.T) {
	r := newRig(t)
	r.put("c", compile(t))
	m, inGo := r.menu(menutest.Text+"release: c"), menutest.NewEvaluator(menutest.Parse(t, menutest.Text), menutest.Boards)
	events, want := make([]toy, 500), make([]parcel.Outcome, 500)
	faults := []menutest.Fault{menutest.Panic, menutest.Exhaust, menutest.Exit, menutest.Scribble, menutest.Spoil}
	for id := range events {
		e := &events[id]
		if e.Pt = []float64{float64(id % 31), float64(id % 4)}; id%31 == 30 {
			e.Fault, e.InStageTwo = faults[id/31%len(faults)], id%2 == 0
		}
		if id == 400 {
			e.Fault = menutest.Spin
		}
		if want[id].Reason = parcel.Suspect; e.Fault == 0 || e.Fault == menutest.Panic || e.Fault == menutest.Exhaust {
			want[id] = inGo.Full(e.View(1, uint64(id)), parcel.Setting{})
		}
	}
	got, err := r.judge(r.load(m, events...))
	must(t, err)
	for id := range want {
		if got[id] != want[id] {
			t.Fatalf("event %d is %+v, want %+v", id, got[id], want[id])
		}
	}
}

func TestABoardThatIsNotFetchedNeverLooksEmpty(t *testing.T) {
	r := newRig(t)
	r.put("c", compile(t))
	b := r.load(r.menu(menutest.Text+"release: c"), toy{}, toy{Pt: []float64{30}})
	b.Full, b.Partly, b.Asked = false, true, make([]parcel.Set, 2)
	r.arena.Offsets(0, 2*menutest.Boards)[menutest.Boards] = event.Unfetched
	if got, err := r.judge(b); err != nil || got[0].Reason != parcel.Stage1 || got[1].Reason != parcel.Unjudged || b.Asked[1] != parcel.SetOf(0) {
		t.Errorf("got %+v and %v, and the boards %q", got, err, b.Asked)
	}
}

func TestACrashedWorkerIsReplacedWithoutAnotherSetUp(t *testing.T) {
	r, marker := newRig(t), filepath.Join(t.TempDir(), "no more set-ups")
	r.put("c", compile(t, fmt.Sprintf(`-DON_SET_UP=if (exists("%s")) kestrel_refuse(setup, "set up again")`, marker)))
	m := r.menu(menutest.Text + "release: c")
	must(t, r.pool.Prepare(t.Context(), m, menutest.Boards))
	must(t, os.WriteFile(marker, nil, 0o600))
	for range 10 {
		if got, err := r.judge(r.load(m, toy{Fault: menutest.Exit}, toy{Pt: []float64{30}})); err != nil || got[1].Reason != parcel.Saved {
			t.Fatalf("got %+v and %v", got, err)
		}
	}
}

func TestAMachineWithOtherArithmeticDecidesNothing(t *testing.T) {
	r, marker := newRig(t), filepath.Join(t.TempDir(), "other processor")
	r.put("c", compile(t, fmt.Sprintf(`-DEXTRA=1e-12*exists("%s")`, marker)))
	must(t, os.WriteFile(marker, nil, 0o600))
	for _, constants := range []string{"", "calibration: {toy_gain: 2}"} {
		got, err := r.judge(r.load(r.menu(menutest.Text+"release: c\n"+constants), toy{}))
		if got[0].Reason != parcel.Unjudged || !errors.Is(err, engine.ErrOtherArithmetic) || !errors.As(err, new(judge.CannotRunError)) {
			t.Errorf("got %+v and %v", got, err)
		}
	}
}

func TestACopyThatChangesUnderItsWorkersIsFetchedAgain(t *testing.T) {
	r := newRig(t)
	r.put("c", compile(t))
	m := r.menu(menutest.Text + "release: c")
	r.decide(m, 30)
	r.mu.Lock()
	var damaged *release.Copy
	for damaged = range r.copies {
		must(t, os.WriteFile(filepath.Join(damaged.Folder, "model"), nil, 0o600))
	}
	r.mu.Unlock()
	for inUse, began := true, time.Now(); inUse; time.Sleep(10 * time.Millisecond) {
		r.mu.Lock()
		inUse = r.copies[damaged]
		if r.mu.Unlock(); time.Since(began) > time.Minute {
			t.Fatal("the damaged copy is still in use")
		}
	}
	if got, err := r.judge(r.load(m, toy{})); got[0].Reason != parcel.Unjudged || !errors.Is(err, release.ErrDamaged) {
		t.Errorf("got %+v and %v", got, err)
	}
	if got := r.decide(m, 30); got != parcel.Saved {
		t.Errorf("a new copy gave %v", got)
	}
}

func TestEachMenuJudgesWithItsOwnReleasesAndConstants(t *testing.T) {
	r := newRig(t)
	r.put("old", compile(t))
	r.put("new", compile(t, "-DEXTRA=-6", "-DSUM_OFFSET=100"))
	// A particle of 15 passes stage one, unless the new release takes 6 off. Only the new release's stage two saves it.
	old, mended := r.menu(menutest.Text+"release: old"), r.menu(menutest.Text+"release: old\nstage2_release: new")
	versions := map[string]bool{}
	for text, want := range map[string]parcel.Reason{
		"release: old": parcel.Stage2, "release: new": parcel.Stage1, "release: old\nstage2_release: new": parcel.Saved,
		"release: built-in\nstage2_release: new":                                     parcel.Saved,
		"release: old\nstage2_calibration: {toy_gain: {default: 1, boards: {0: 2}}}": parcel.Saved,
	} {
		m := r.menu(menutest.Text + text)
		if got := r.decide(m, 15); got != want || versions[m.Version] {
			t.Errorf("with %q, version %s gave %v", text, m.Version, got)
		}
		if versions[m.Version] = true; r.menu(string(m.Text)).Version != m.Version {
			t.Errorf("with %q, a copy of the stored menu has another version", text)
		}
	}
	if moved, err := r.menu(menutest.Text + "release: new").Deciding(old); err != nil || moved.Version != mended.Version {
		t.Errorf("a move to the new release gave %v", err)
	}
	if back, err := r.menu(menutest.Text + "release: new\nstage2_release: old").Deciding(mended); err != nil || back.Version != old.Version {
		t.Errorf("a move back gave %v", err)
	}
}

func TestWorkersShareNoPositionInAFile(t *testing.T) {
	// Each particle gains 100 if a worker finds the file where another worker has left it.
	r := newRig(t)
	r.put("c", compile(t, `-DON_SET_UP=dup2(open("toy", O_RDONLY), 50)`, "-DEXTRA=({ static long at; 100 * (lseek(50, 1, SEEK_CUR) != ++at); })"))
	m := r.menu(menutest.Text + "release: c")
	for range 5 { // each crash brings in another worker
		if got, err := r.judge(r.load(m, toy{Pt: []float64{0.5}}, toy{Fault: menutest.Exit})); err != nil || got[0].Reason != parcel.Stage1 {
			t.Fatalf("got %+v and %v", got, err)
		}
	}
}
