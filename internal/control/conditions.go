package control

// Control records payloads and says where each is valid. It never reads one. Before a payload takes effect, the farm
// *tries* it, by setting up a menu with it. So a malformed payload is refused, and never holds up stage two.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/util/pace"
)

func (l *leader) payloadRanges(c caller, ref userapi.RunRef) ([]model.PayloadRange, error) {
	return durably(l, c, func(lg *ledger.Ledger, _ time.Time) ([]model.PayloadRange, error) { return lg.PayloadRanges(ref.Run) })
}

func (l *leader) lastPayloads(c caller, ref userapi.RunRef) (conditions.Set, error) {
	return durably(l, c, func(lg *ledger.Ledger, _ time.Time) (conditions.Set, error) { return lg.LastPayloads(ref.Run) })
}

func (l *leader) payloadsOf(c caller, ref userapi.MenuRef) (conditions.Sets, error) {
	return durably(l, c, func(lg *ledger.Ledger, _ time.Time) (conditions.Sets, error) { return lg.PayloadsOf(ref.Version) })
}

func (l *leader) firstRun(c caller, ref userapi.RunRef) (rpc.None, error) {
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
		return rpc.None{}, lg.FirstRun(c.who, ref.Run, now)
	})
}

func (l *leader) storePayload(c caller, request userapi.NewRelease) (userapi.ReleaseReceipt, error) {
	sum, isPayload := release.Hash(request.Hash).Payload()
	contents, err := release.Decode(request.Contents, release.Hash(request.Hash))
	switch {
	case err != nil:
		return userapi.ReleaseReceipt{}, rpc.ErrInvalid.With("%v", err)
	case !isPayload || contents[0].Bytes > conditions.MaxPayloadBytes:
		return userapi.ReleaseReceipt{}, rpc.ErrInvalid.With("this call stores only payloads, of up to %d GiB", conditions.MaxPayloadBytes>>30)
	case !areSegmentsOf(contents, request.Segments):
		return userapi.ReleaseReceipt{}, rpc.ErrInvalid.With("the segments are not those of this payload")
	}
	receipt, err := durably(l, c, func(lg *ledger.Ledger, now time.Time) (userapi.ReleaseReceipt, error) {
		return lg.CheckPut(sum, request.Segments, now)
	})
	if err != nil || len(receipt.Missing) > 0 {
		return receipt, err
	}
	if err := l.checkSegments(c.ctx, contents.Hash(), request.Segments); err != nil {
		return userapi.ReleaseReceipt{}, err
	}
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (userapi.ReleaseReceipt, error) {
		return lg.StorePayload(sum, request.Segments, now)
	})
}

func (l *leader) tryPayload(c caller, request userapi.GivePayload) (userapi.FarmProgress, error) {
	progress, _, err := l.runTrials(c, request)
	return progress, err
}

// runTrials has the farm try a request's payloads. It returns the progress of the first trial that has yet to pass.
func (l *leader) runTrials(c caller, request userapi.GivePayload) (progress userapi.FarmProgress, trials [][]string, err error) {
	trials, err = durably(l, c, func(lg *ledger.Ledger, now time.Time) ([][]string, error) { return lg.VersionsToTry(request, now) })
	if err != nil || len(trials) == 0 {
		return userapi.FarmProgress{Enough: true}, nil, err
	}
	if !l.algorithms.trial.await(c.ctx, trials[0][0]) {
		return userapi.FarmProgress{Version: trials[0][0], Summary: "the farm is trying another payload first"}, trials, c.ctx.Err()
	}
	if progress, err = l.awaitTrials(c.ctx, trials, progressPeriod); errors.Is(err, rpc.ErrConflict) {
		l.endTrials(trials)
		err = rpc.ErrConflict.With("the payload is refused, since it cannot be used on %s", describeRefusals(progress.Refusals))
	}
	return progress, trials, err
}

func (l *leader) givePayload(c caller, request userapi.GivePayload) (userapi.PayloadGiven, error) {
	progress, tried, untried := l.runTrials(c, request)
	if untried == nil && !progress.Enough {
		untried = rpc.ErrNotReady.With("%s; try again", progress.Summary)
	} else if untried == nil {
		defer l.endTrials(tried)
	}
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) (userapi.PayloadGiven, error) {
		if untried != nil { // only here, since a repeat gets its first reply whatever has happened since
			return userapi.PayloadGiven{}, untried
		}
		// The payload may have become safe, or been given a reader, since the check above found nothing to try.
		if trials, _ := lg.VersionsToTry(request, now); len(trials) > len(tried) {
			return userapi.PayloadGiven{}, rpc.ErrNotReady.With("the farm has yet to try the payload; try again")
		}
		return lg.GivePayload(c.who, request, now)
	})
}

func (l *leader) endTrials(trials [][]string) {
	for _, version := range slices.Concat(trials...) {
		l.algorithms.farm.stopAsking(version)
		l.algorithms.trial.end(version)
	}
}

// checkStillNewest fails if a fill would start with other payloads in stage one than its first block now has. That happens if
// a payload is given while the farm sets the menu up.
func checkStillNewest(lg *ledger.Ledger, request userapi.StartRun, now time.Time) error {
	if m, _ := lg.Menu(request.Menu); len(m.Releases) > 0 && lg.WithPayloadsFor(m.Version, request.Number, now) != m.Version {
		return rpc.ErrNotReady.With("the run has been given a payload that the farm has yet to set up; try again")
	}
	return nil
}

// stopAsking lets the farm put a version away, unless it is in force.
func (f *farmMenus) stopAsking(version string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.asked = slices.DeleteFunc(f.asked, func(asked string) bool { return asked == version && asked != f.inForce })
}

// payloadTrial lets the farm try one payload at a time. A node keeps only a few menus set up, so many trials at once
// would push each other out, and none might end.
type payloadTrial struct {
	mu      sync.Mutex
	version string
	askedAt time.Time
}

// await reports whether it is a version's turn, after waiting for at most progressPeriod. A turn ends by itself if its
// caller stops asking.
func (t *payloadTrial) await(ctx context.Context, version string) bool {
	const poll, abandonedAfter = 10 * time.Millisecond, 3 * progressPeriod
	for began := time.Now(); ; {
		t.mu.Lock()
		free := t.version == "" || t.version == version || time.Since(t.askedAt) > abandonedAfter
		if free {
			t.version, t.askedAt = version, time.Now()
		}
		t.mu.Unlock()
		if free || time.Since(began) > progressPeriod || !pace.Sleep(ctx, poll) {
			return free
		}
	}
}

func (t *payloadTrial) end(version string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.version == version {
		t.version = ""
	}
}

// stageOneRest is the least time between two changes of stage one's payloads. Each change sends new orders to every node.
const stageOneRest = 5 * time.Second

// supplyStageOne gives stage one its newest payloads whenever there are any, until ctx ends. As with a new menu, enough of
// the farm must first have set them up, and the old payloads go on judging meanwhile.
func (l *leader) supplyStageOne(ctx context.Context) {
	for pace.Sleep(ctx, ledger.TickPeriod) {
		taken, obstacle := l.takeDuePayloads(ctx)
		if l.algorithms.payloadsNotTaken.Store(obstacle); taken {
			pace.Sleep(ctx, stageOneRest)
		}
	}
}

// takeDuePayloads returns an obstacle if the farm refuses the payloads. After any other failure, the next call tries again.
func (l *leader) takeDuePayloads(ctx context.Context) (taken bool, obstacle string) {
	var due string
	if l.apply(func(lg *ledger.Ledger, now time.Time) { due = lg.PayloadsDue(now) }); due == "" {
		return false, ""
	}
	progress, err := l.awaitSetUp(ctx, due, progressPeriod)
	if errors.Is(err, rpc.ErrConflict) {
		return false, "they cannot be used on " + describeRefusals(progress.Refusals)
	} else if err != nil || !progress.Enough {
		return false, ""
	}
	_, err = durably(l, caller{ctx: ctx}, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
		return rpc.None{}, lg.TakePayloads(due, now)
	})
	return err == nil, ""
}
