package readout

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/readout/feed"
	"valmont.example/kestrel/internal/readout/feed/merge"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/pace"
)

// intake has a buffer for each run that is open, and the boards that feed them.
type intake struct {
	node.Env
	boards  *feed.Server
	program *boardProgram
	swept   ids.Fill // the files of the runs up to this one have been deleted
	// mayHaveFiles reports whether an earlier process may have left files of a fill.
	mayHaveFiles func(ids.Fill) bool
	// mayJournal, if set, is MayJournal in buffer.Config.
	mayJournal func(ids.Fill) bool
	// cleaning deletes finished runs' files, so that the next run never waits for a disk that hangs.
	cleaning  sync.WaitGroup
	discarded follower.WrongHead // the last for which a run was taken afresh

	taking   atomic.Pointer[[]taking] // oldest first
	ordered  atomic.Bool              // taking has been set from the orders at least once
	releases follower.Releases
	lacked   *lacked
	// masked holds the boards that the next run does not need. Only the heartbeats' goroutine uses it.
	masked parcel.Set
	door   door
}

// taking is a fill that is open.
type taking struct {
	model.Fill
	buffer *buffer.Buffer
}

func newIntake(env node.Env) *intake {
	in := &intake{Env: env, lacked: loadLacked(env.Dir), boards: feed.NewServer(feed.Config{
		FirstBoard: env.Node.FirstBoard, Boards: env.Node.Boards, MemoryBytes: env.Site.MemoryBytes(env.Node), Dir: env.Dir, Metrics: env.Metrics,
		MarkEvery: timing.MarkEvery(len(env.Site.Of(site.Readout)), env.Site.ReadoutBuffer),
	})}
	in.program = &boardProgram{Env: env, feeders: in.boards, hindrance: &model.Obstacle{Cause: "its board program is being checked"}}
	in.taking.Store(new([]taking))
	found, err := os.ReadDir(env.Dir)
	in.mayHaveFiles = func(fill ids.Fill) bool {
		return err != nil || slices.ContainsFunc(found, func(e os.DirEntry) bool { return e.Name() == fmt.Sprintf(fillFolder, fill) })
	}
	return in
}

// serve takes feeders, and keeps the board program running, until ctx ends.
func (in *intake) serve(ctx context.Context) error {
	command, err := in.program.command()
	if err != nil {
		return err
	}
	remote, err := link.ListenUnless(in.Node.ExtraAddr(), in.Credentials.BoardKey, in.door.isShut)
	if err != nil {
		return err
	}
	listeners := []net.Listener{remote}
	if local, err := feed.ListenForRings(in.Dir); err != nil { // a failed disk must not stop feeders on TCP
		in.Log.Error("cannot take rings", "error", err)
	} else {
		listeners = append(listeners, local)
	}
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		in.program.keep(ctx, command, func() bool { return !in.ordered.Load() || len(*in.taking.Load()) > 0 })
	})
	running.Go(func() { in.program.boundLog(ctx) })
	in.boards.Serve(ctx, listeners...)
	return nil
}

func (in *intake) heed(regard wire.Regard, recent bool) {
	in.boards.Heed(merge.RegardOf(regard, recent))
}

// amend says in a heartbeat whether there is a feeder, and which events are held or were lacked. It marks the heartbeat as
// not ready, with the reason, if the boards could not take a run.
func (in *intake) amend(beat *nodeapi.Heartbeat) {
	beat.Fed, beat.Lacked = in.door.hadFeeder() || in.boards.FedOverTCP(), in.lacked.all()
	beat.Opening = !in.ordered.Load()
	for _, t := range *in.taking.Load() {
		beat.Backlog += t.buffer.Backlog()
	}
	if obstacle := in.program.obstacle(in.masked); obstacle != nil {
		beat.Ready, beat.Obstacle = false, obstacle
	}
}

// standBy sends feeders away from a readout that has no place.
func (in *intake) standBy(ousted bool, now time.Time) {
	if in.door.step(ousted, ousted && in.boards.FedOverTCP(), now) {
		in.boards.HangUp()
	}
}

// take makes exactly these runs open, oldest first. It deletes the files of any run that leaves the list, and begins a
// run afresh if wrong names its head. Calls must not overlap.
func (in *intake) take(orders []model.Fill, wrong *follower.WrongHead) error {
	if wrong != nil && *wrong == in.discarded && slices.ContainsFunc(orders, func(o model.Fill) bool { return o.Number == wrong.Fill && o.StopBlock != 0 }) {
		wrong = nil // the feeder only repeats its mistake, which must not keep the run from ending
	}
	was := slices.DeleteFunc(slices.Clone(*in.taking.Load()), func(t taking) bool { return in.discard(t, wrong) })
	var open []taking
	var buffers []*buffer.Buffer
	for _, o := range orders {
		at := slices.IndexFunc(was, func(t taking) bool { return t.Number == o.Number && t.Start.Equal(o.Start) })
		t := taking{Fill: o}
		if at >= 0 {
			t.buffer = was[at].buffer
		} else if err := in.open(&t); err != nil {
			return fmt.Errorf("run %d: %w", o.Number, err)
		}
		open, buffers = append(open, t), append(buffers, t.buffer)
	}
	in.taking.Store(&open)
	in.ordered.Store(true)
	in.door.open() // new orders may have brought the place, and its feeder should not wait for the next step
	in.boards.Take(orders, buffers)
	for _, t := range was {
		if !slices.Contains(buffers, t.buffer) {
			t.buffer.Abandon()
			replaced := slices.ContainsFunc(orders, func(o model.Fill) bool { return o.Number == t.Number })
			in.cleaning.Go(func() {
				if _ = t.buffer.Close(); !replaced { // a journal that could not be saved is about to be deleted
					in.remove(t.Number)
				}
			})
		}
	}
	return nil
}

// discard closes a run's buffer and deletes its files, if its head is the one that wrong names. IDs never go back in a
// buffer, so only a new buffer can accept a feeder whose event counter has been corrected.
func (in *intake) discard(t taking, wrong *follower.WrongHead) bool {
	if head := t.buffer.Newest(); wrong == nil || t.Number != wrong.Fill || head.NextID != wrong.NextID || head.Ended {
		return false
	}
	in.Log.Warn("the marks ran ahead of the other readouts', and have stopped: taking the run afresh", "run", t.Number, "id", wrong.NextID)
	in.discarded = *wrong
	_ = t.buffer.Close() // its journal is about to be deleted
	in.remove(t.Number)
	return true
}

func (in *intake) open(t *taking) (err error) {
	in.Log.Info("taking a run", "run", t.Number)
	fill := wire.FillIDOf(&t.Fill)
	in.lacked.begin(fill)
	t.buffer, err = buffer.Open(buffer.Config{
		Disk: disk.Uncached{Folder: disk.Folder(in.fillDir(t.Number))}, Fill: t.Number, Start: t.StartOn(time.Now()), Block: t.Block,
		Depth: in.Site.ReadoutBuffer, SpillBytes: in.Site.SpillBytes, Spare: spillRoom(in.Env, disk.Folder(in.Dir).Space), Metrics: in.Metrics,
		OnLack: func(r ids.Range) { in.lacked.add(fill, r) }, CheckClock: pace.Unhurried, New: !in.mayHaveFiles(t.Number), SiteVersion: in.SiteVersion,
		Readout: in.Node.Index, MayJournal: func() bool { return in.mayJournal == nil || in.mayJournal(fill.Number) },
	})
	return err
}

// fillFolder is the format of the name of a fill's folder.
const fillFolder = "run-%d"

func (in *intake) fillDir(fill ids.Fill) string {
	return filepath.Join(in.Dir, fmt.Sprintf(fillFolder, fill))
}

// sweep deletes the files of fills that ended while this readout was away, except those that it still takes.
func (in *intake) sweep(over ids.Fill) {
	after, taken := in.swept, *in.taking.Load()
	if over <= after {
		return
	}
	in.swept = over
	in.cleaning.Go(func() {
		folders, _ := os.ReadDir(in.Dir) // the numbers can have gaps of millions, so it would not do to try each
		for _, folder := range folders {
			var fill ids.Fill
			_, err := fmt.Sscanf(folder.Name(), fillFolder, &fill)
			if err == nil && fill > after && fill <= over && !slices.ContainsFunc(taken, func(t taking) bool { return t.Number == fill }) {
				in.remove(fill)
			}
		}
	})
}

func (in *intake) remove(fill ids.Fill) {
	if err := os.RemoveAll(in.fillDir(fill)); err != nil {
		in.Log.Warn("cannot delete a finished run's files", "error", err)
	}
}

// close saves the open runs' journals, and leaves their events in the rings and the spill.
func (in *intake) close() {
	defer in.cleaning.Wait()
	in.boards.Freeze()
	for _, t := range *in.taking.Load() {
		if err := t.buffer.Close(); err != nil {
			in.Log.Warn("cannot write the run's journal", "run", t.Number, "error", err)
		}
	}
}
