package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
)

var errOtherRelease = errors.New("control runs a program from before there were site versions, so this node follows no orders: install this program on every node")

// HeartbeatPeriod keeps control's load near a thousand heartbeats a second until
// the period reaches its limit.
//
// On a large site, readouts beat a third as often as other nodes. A heartbeat costs a readout as much as several pieces
// do, and all that is urgent goes by the dispatcher's calls: those bring the orders, and show when a readout is silent.
func HeartbeatPeriod(role site.Role, nodes int) time.Duration {
	if role == site.Readout {
		nodes *= 3
	}
	return min(max(time.Duration(nodes)*time.Millisecond, 250*time.Millisecond), 2*time.Second)
}

// Heartbeats reports to control until ctx ends, and calls onOrders, from this
// goroutine, whenever the orders change. Either function may be nil. Control being
// down is not an error: the node carries on under its last orders. Each amend adds a role's own news to a heartbeat.
//
// It returns an error only if this program does not speak the site's version. The node must then stop.
func (e Env) Heartbeats(ctx context.Context, ready func() bool, onOrders func(model.Orders), amend ...func(*nodeapi.Heartbeat)) error {
	period := HeartbeatPeriod(e.Node.Role, len(e.Site.Nodes))
	layout, revoked := nodeapi.LayoutOf(e.Site), revokedList{Env: e, ask: e.Control.Revoked, own: e.revoked}
	readoutsSum := nodeapi.SumOfReadouts(e.Site.Of(site.Readout))
	_, listed := e.Site.At(e.Node)
	dir, _ := filepath.Abs(e.Site.Dir) // empty if the working folder is gone
	keeper := e.newTimekeeper()
	defer keeper.close()
	var seen uint64
	var failed error
	var otherRelease, refused bool
	for {
		beat := nodeapi.Heartbeat{
			Node: e.Node, Boot: e.Boot, Program: program.ID(), Ready: ready == nil || ready(), Metrics: e.Metrics.Report(), Seen: seen,
			Layout: layout, ReadoutsSum: readoutsSum, Revocations: revoked.own, Heeds: revoked.heeds, Refused: refused, Spare: !listed, Dir: dir,
			SiteVersion: e.knownVersion(), TrustsList: revoked.trusted(),
		}
		if errors.Is(failed, rpc.ErrUnavailable) {
			beat.PutOffLosses(e.Metrics)
		}
		sent := time.Now()
		beat.ClockNs, beat.KeptTime = sent.UnixNano(), keeper.Tell(sent)
		for _, add := range amend {
			add(&beat)
		}
		beat.Ready = beat.Ready && !otherRelease
		orders, err := e.Control.Heartbeat(ctx, beat)
		if ctx.Err() != nil {
			return nil
		}
		if mismatch := e.followNotice(err == nil); mismatch != nil {
			return mismatch
		}
		if err == nil {
			if otherRelease = orders != nil && orders.Protocol != nodeapi.Protocol; otherRelease {
				err, seen = errOtherRelease, 0
			}
		}
		e.logReply(failed, err, listed)
		failed, refused = err, errors.Is(err, rpc.ErrConflict) || refused && err != nil
		if err == nil && orders != nil && orders.Renumber != nil {
			e.Renumber(*orders.Renumber)
		} else if err == nil && orders != nil && orders.Receipt != nil {
			e.OnReceipt(*orders.Receipt)
		} else if err == nil && orders != nil {
			if revoked.own = e.followRevoked(revoked.own, orders.Revocations); orders.Version != 0 {
				e.peers.learn(orders.ReadoutAddrs)
				keeper.note(orders)
				if seen = orders.Version; onOrders != nil {
					onOrders(*orders)
				}
			}
		}
		if !errors.Is(err, rpc.ErrUnavailable) {
			revoked.confirm(ctx, sent, err != nil)
		}
		// The jitter spreads out nodes that a power cut or an election lined up.
		clock, pause := pace.Unhurried, period*3/4+rand.N(period/4)
		if e.Control.Shared() {
			clock, pause = pace.System, pace.UntilBeat(period)
		}
		if !clock.Wait(ctx, pause, nil) {
			return nil
		}
	}
}

// logReply logs the outcome of a heartbeat, if it is of another kind than the last.
func (e Env) logReply(last, err error, listed bool) {
	refusal := func(err error) bool { return err != nil && !errors.Is(err, rpc.ErrUnavailable) }
	switch {
	case errors.Is(err, rpc.ErrConflict) && !refusal(last) && e.Node.Role == site.Readout && !listed:
		e.Log.Info("this spare is not in use", "reason", err)
	case refusal(err) && !refusal(last):
		e.Log.Error("control and this node do not fit together", "err", err)
	case err != nil && last == nil:
		e.Log.Warn("control takes no heartbeat; carrying on", "err", err)
	case err == nil && last != nil:
		e.Log.Info("control is back")
	}
}
