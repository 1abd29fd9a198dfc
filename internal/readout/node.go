// Package readout is the readout node. It holds its boards' fragments, and sends them when builders grant it. Its
// invariant is that a fragment is freed only once its event has a result on two racks, or has been named as dead time.
// It hosts the dispatcher only while no farm node can.
package readout

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/dispatch/host"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/rawio"
)

// callTimeout bounds a write to a peer, and the wait for an answer that needs no work.
const callTimeout = 2 * time.Second

type readout struct {
	node.Env
	intake     *intake
	duty       *duty
	packing    *packing
	turns      *turns
	former     *formerHolder
	chores     chores
	spillReads buffer.DiskReads

	builders int // in the site file
}

// Run is one readout node, until ctx ends.
func Run(ctx context.Context, env node.Env) error {
	r := &readout{Env: env, intake: newIntake(env), packing: newPacking(), turns: newTurns(), builders: len(env.Site.Of(site.Farm))}
	defer r.intake.close()
	r.spillReads.Patience = env.Site.ReadoutBuffer / 8
	r.duty = newDuty(env, Buffers(r.intake.bufferOf))
	r.former = newFormerHolder(env, r.intake.bufferOf, &r.duty.state)
	r.intake.boards.StopOf = r.duty.stopOf
	r.intake.boards.MayDrop = r.duty.mayDrop
	r.intake.boards.Barred = r.duty.barred
	r.intake.boards.BeamTime = r.duty.beamTime
	r.intake.boards.Resumable, r.intake.boards.Resume = r.duty.resumable, r.duty.resume
	r.intake.boards.NoteOutage, r.intake.boards.SaveOutages = r.duty.noteOutage, r.duty.awaitSave
	r.intake.mayJournal = r.duty.outagesSaved
	r.intake.boards.MasksOf = func(fill ids.Fill) []model.MaskChange {
		return r.duty.state.Load().MasksOf(fill)
	}
	r.intake.boards.Finished = func(fill ids.Fill) (uint64, bool) { return r.duty.state.Load().Finished(fill) }
	peers, err := link.Listen(env.Node.DataAddr(), env.Credentials.DataKey)
	if err != nil {
		return err
	}
	if r.chores.alarm, err = rawio.NewClock(); err != nil {
		return errors.Join(err, peers.Close())
	}
	r.chores.do, r.intake.boards.BeforeMark = r.doChores, r.chores.offer

	group, ctx := errgroup.WithContext(ctx)
	dispatcher := host.NewServer(env, r.answer)
	dispatcher.Adopt(r.duty.state.Load().Orders)
	obey := func(orders model.Orders) {
		r.intake.masked = orders.Masked
		r.duty.obey(orders)
		dispatcher.Obey(orders)
	}
	group.Go(func() error { return r.intake.serve(ctx) })
	group.Go(func() error { return r.follow(ctx) })
	group.Go(func() error { r.chores.run(ctx); return nil })
	group.Go(func() error { dispatcher.Run(ctx); return nil })
	group.Go(func() error { return r.duty.strain.Run(ctx) })
	group.Go(func() error { r.duty.save(ctx); return nil })
	group.Go(func() error { r.former.watch(ctx); return nil })
	group.Go(func() error { r.intake.lacked.keep(ctx); return nil })
	group.Go(func() error {
		return env.Heartbeats(ctx, r.duty.ready, obey, r.intake.amend, r.duty.nameLeftovers, r.duty.holdUpStart, r.duty.noteRefusal, dispatcher.Amend)
	})
	group.Go(func() error {
		wire.Serve(ctx, peers, env.Node, env.Log, map[wire.Purpose]wire.Handler{
			wire.ForGrants: r.serveGrants, wire.ForCalls: r.answerCalls, wire.ForMenus: r.serveMenu, wire.ForBacklog: r.serveBacklog,
			wire.ForSlices: dispatcher.ServeBuilder, wire.ForStandby: dispatcher.ServeStandby,
		}, env.AdmitPeer)
		return nil
	})
	return group.Wait()
}
