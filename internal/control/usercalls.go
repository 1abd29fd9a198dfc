package control

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/yamlfile"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/transport/credentials"
)

const (
	maxTokenBytes = 128
	maxPhases     = 4096
	// mostOverload is the factor by which a run's rate may exceed the rate that sized the readouts' memory. It leaves
	// room for overload drills, but refuses a typing mistake whose dead time would take the farm hours to record.
	mostOverload = 10
)

var errNoMenuChosen = rpc.ErrConflict.With("nobody has chosen a menu for these boards, and the reference menu is the toy detector's. " +
	"Name one with `kestrel run start --menu FILE`, or with `--menu reference` if the boards send the toy's payloads")

func (l *leader) runs(c caller, _ rpc.None) ([]model.RunInfo, error) {
	runs, err := read(l, c, (*ledger.Ledger).Runs)
	if !l.takesEndedAsFinal(c) {
		for i := range runs {
			runs[i] = runs[i].ForRunControl()
		}
	}
	if c.speaks.Newest >= siteversion.Fourth {
		model.AbridgeRuns(runs)
	}
	return runs, err
}

// takesEndedAsFinal reports whether a caller is an earlier program that reads runs. It knows nothing of runs that await their
// feeders, so it would export a part of one as the whole. While such a program may still stop runs, its operator is excepted.
func (l *leader) takesEndedAsFinal(c caller) bool {
	return c.speaksSiteVersion() && c.speaks.Newest < siteversion.Fourth && (!c.canOperate || l.siteVersion() >= siteversion.Fourth)
}

func (l *leader) menus(c caller, _ rpc.None) ([]model.Menu, error) {
	return read(l, c, (*ledger.Ledger).Menus)
}

func (l *leader) stores(c caller, _ rpc.None) (userapi.StoreList, error) {
	return read(l, c, func(lg *ledger.Ledger) userapi.StoreList { return userapi.StoreList(lg.Orders().AllStores) })
}

func (l *leader) history(c caller, query userapi.HistoryQuery) ([]model.Change, error) {
	return read(l, c, func(lg *ledger.Ledger) []model.Change { return lg.SafeHistory(query.After) })
}

func (l *leader) blocks(c caller, query userapi.BlockQuery) (userapi.BlockPage, error) {
	return durably(l, c, func(lg *ledger.Ledger, _ time.Time) (userapi.BlockPage, error) { return lg.Blocks(query) })
}

func (l *leader) menu(c caller, ref userapi.MenuRef) (model.Menu, error) {
	return durably(l, c, func(lg *ledger.Ledger, _ time.Time) (model.Menu, error) { return lg.Menu(ref.Version) })
}

func (l *leader) startRun(c caller, request userapi.StartRun) (model.Run, error) {
	request.Detector, request.Token = model.DetectorOf(l.site), cmp.Or(request.Token, c.token)
	request.Rate, request.Block = cmp.Or(request.Rate, l.site.Rate), cmp.Or(request.Block, l.site.Block)
	if len(request.Token) > maxTokenBytes || max(len(request.Beam), len(request.Faults)) > maxPhases {
		return model.Run{}, rpc.ErrInvalid.With("a run may have a token of %d bytes, and %d phases of beam and as many board faults", maxTokenBytes, maxPhases)
	}
	request.External = request.External || !l.site.Synthetic() // a site with its own boards has no other beam
	if !request.External {
		request.Scenario = l.site.ScenarioText
	}
	var limits yamlfile.Checker
	if profile.Check(&limits, request.Rate, request.Block, request.Beam); limits.Err != nil {
		return model.Run{}, rpc.ErrInvalid.With("%v", limits.Err)
	}
	if peak, sized := request.Rate*max(1, profile.Peak(request.Beam)), l.site.PeakRate; peak > mostOverload*max(sized, l.site.Rate) {
		return model.Run{}, rpc.ErrInvalid.With("a rate of %.0f is over %d times the %.0f events/s that the readouts have memory for; "+
			"start the cluster with a scenario of a higher rate", peak, mostOverload, sized)
	}
	edit, err := l.prepareEdit(c, request.Menu, request.Histograms)
	if err != nil {
		return model.Run{}, err
	}
	named := request.Menu != ""
	checked, _ := l.menu(c, userapi.MenuRef{}) // a menu that replaces this one meanwhile has been checked by its own switch
	var version string
	var unrunnable error
	var bufferFull bool
	recordScenario := pinScenario(request)
	if !request.Next { // which keeps its fill's menu, and so must not wait for a node that is setting that up
		u := inForce(request.Number)
		u.blockEvents = l.blockEvents(request.Rate, request.Beam, request.Block, request.External)
		version, unrunnable = l.runnable(c, request.Menu, u)
		bufferFull = l.look().Buffer.Stopped
		// A fill is dated now, and nodes hear of it only once it is safe. A refusal comes again below.
		_, _ = read(l, c, func(lg *ledger.Ledger) rpc.None { lg.ProbeMirrors(); return rpc.None{} })
	}
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (model.Run, error) {
		request, notReady := request, unrunnable
		notReady = cmp.Or(notReady, recordScenario(lg, &request))
		inForce, _ := lg.Menu("") // StartRun reports that there is none
		switch {
		case request.Next:
			if err := lg.AwaitClock(now); err != nil {
				return model.Run{}, err
			}
		case !named && request.External && (!request.DefaultMenu || !l.site.GivesScenario) && !lg.MenuChosen():
			return model.Run{}, errNoMenuChosen
		case named || inForce.Version == checked.Version && version != checked.Version: // in the second case runnable has stored the menu again, under a new version
			request.Menu = cmp.Or(version, request.Menu)
		}
		if !request.Next { // `run next` needs no more nodes than the run before it
			needed := slices.DeleteFunc(lg.Members(), func(m ledger.Member) bool { return model.AllMasked(m.Node, lg.Orders().Masked) })
			if request.External && l.site.ScenarioCabling != nil {
				notReady = cmp.Or(notReady, l.checkCabling(lg.Runs(), request.Detector))
			}
			question := startQuestion{request: request, needs: l.site.StartNeeds, demand: lg.Demand().At(request.Rate), first: lg.Orders().Fill == nil, bufferFull: bufferFull}
			outdated := checkStillNewest(lg, request, now)
			needed = l.withoutMaskable(lg, needed, question, cmp.Or(notReady, outdated) == nil && lacksOnlyNodes(lg, c.who, request, now), now)
			notReady = cmp.Or(notReady, l.roster.checkReady(needed, question, now), outdated)
		}
		before := lg.HistoryLen()
		run, err := lg.StartRun(c.who, request, notReady, now)
		if err != nil || lg.HistoryLen() == before { // a repeat must not undo a later edit
			return run, err
		}
		return run, edit(lg, now)
	})
}

func (l *leader) stopRun(c caller, request userapi.StopRun) (model.Run, error) {
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (model.Run, error) {
		if err := lg.AwaitBoundary(request.Run, now); err != nil {
			return model.Run{}, err
		}
		return lg.StopOnce(c.command, c.who, request, now)
	})
}

func (l *leader) holdStageTwo(c caller, hold userapi.Hold) (rpc.None, error) {
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
		switch {
		case hold.Recovered && (hold.Held || hold.Run != 0):
			return rpc.None{}, rpc.ErrInvalid.With("a recovery's hold can only be ended, and only for all runs at once")
		case hold.DecideAgain && !hold.Recovered:
			return rpc.None{}, rpc.ErrInvalid.With("--decide-again goes only with --recovered")
		case hold.DecideAgain:
			return rpc.None{}, lg.DecideAgain(c.who, now)
		case hold.Recovered:
			return rpc.None{}, lg.EndRecoveryHold(c.who, now)
		case hold.Run != 0:
			return rpc.None{}, lg.HoldRun(c.who, hold.Run, hold.Held, now)
		}
		lg.HoldStageTwo(c.who, hold.Held, now)
		return rpc.None{}, nil
	})
}

func (l *leader) setStanding(c caller, request userapi.SetStanding) (rpc.None, error) {
	if request.Standing == model.Absent && !request.LoseData {
		status := l.look()
		if err := cmp.Or(checkWriteOff(status, request.Node), l.refuseLiveReadout(c.ctx, status, request.Node)); err != nil {
			return rpc.None{}, err
		}
	}
	return l.changeStanding(c, request)
}

// checkWriteOff refuses to record a store as absent while that could destroy data
// which bringing it back would save.
func checkWriteOff(status model.Status, name string) error {
	if slices.ContainsFunc(status.Nodes, func(n model.NodeStatus) bool { return n.Name == name && n.Standing == model.Absent }) {
		return nil // a repeat
	}
	if slices.Contains(status.Backlog.Awaited, name) {
		return rpc.ErrConflict.With("%s is awaited, since it may hold the only copy of some results or of the ledger; "+
			"bring it back, or add --lose-data (`lose_data` in the API) if its disk is really gone", name)
	}
	holdsData := slices.ContainsFunc(status.Nodes, func(n model.NodeStatus) bool { return n.Name == name && n.Segments > 0 })
	switch {
	case holdsData && status.Storage.Unreachable > 0:
		return rpc.ErrConflict.With("%d segments are only on silent stores, so %s may hold a last copy; "+
			"bring a store back, or add --lose-data (`lose_data` in the API) if its disk is really gone", status.Storage.Unreachable, name)
	case holdsData && status.Storage.Unchecked > 0:
		return rpc.ErrConflict.With("control has yet to check %d older segments, so %s may hold a last copy; "+
			"wait for the repair, or add --lose-data (`lose_data` in the API) if its disk is really gone", status.Storage.Unchecked, name)
	}
	return nil
}

func (l *leader) maskBoards(c caller, request userapi.MaskBoards) (model.Mask, error) {
	order, err := durably(l, c, func(lg *ledger.Ledger, now time.Time) (ledger.MaskOrder, error) {
		return lg.MaskOnce(c.command, c.who, request, l.site.Boards(), now)
	})
	if err != nil {
		return model.Mask{}, err
	}
	if mask, err := durably(l, c, func(lg *ledger.Ledger, now time.Time) (model.Mask, error) { return lg.AwaitMask(order, now) }); err == nil {
		return mask, nil
	}
	return order.Mask, nil // the change is confirmed, whatever has happened to this leader since
}

func (l *leader) scrub(c caller, _ rpc.None) (uint64, error) {
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) (uint64, error) { return lg.Scrub(c.who, now), nil })
}

func (l *leader) recover(c caller, request userapi.Recover) (userapi.Recovery, error) {
	return onceCommitted(l, c, func(lg *ledger.Ledger, now time.Time) (userapi.Recovery, error) {
		if request.NewSite && !l.roster.looksNew(lg.Members(), now) {
			return userapi.Recovery{}, nil
		}
		if err := l.checkMayRecover(c, lg, request); err != nil {
			return userapi.Recovery{}, err
		}
		return lg.RecoverOnce(c.command, c.who, request, now)
	})
}

func (l *leader) closeBlock(c caller, request userapi.CloseBlock) (rpc.None, error) {
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) (rpc.None, error) {
		return rpc.None{}, lg.CloseBlock(c.who, request, now)
	})
}

func (l *leader) flagBlocks(c caller, request userapi.FlagBlocks) (userapi.BlocksFlagged, error) {
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) (userapi.BlocksFlagged, error) {
		return lg.FlagBlocks(c.who, request, l.site.Boards(), now)
	})
}

func (l *leader) free(c caller, request userapi.Free) (int, error) {
	return durably(l, c, func(lg *ledger.Ledger, now time.Time) (int, error) {
		return lg.FreeOnce(c.command, c.who, request, now)
	})
}

func (l *leader) revoke(c caller, request userapi.Revocation) ([]string, error) {
	if err := credentials.CheckUserName(request.User); err != nil {
		return nil, rpc.ErrInvalid.With("%v", err)
	}
	return obey(l, c, func(lg *ledger.Ledger, now time.Time) ([]string, error) { return lg.Revoke(c.who, request, now) })
}
