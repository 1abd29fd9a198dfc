package ledger

// A command whose answer is lost is sent again. By then a colleague may have undone it, or begun the next run. So the
// ledger remembers the latest commands that it has obeyed, in the commit that has their effect.

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/steering"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// Once calls act, unless it has succeeded for this token before. It then returns what act returned that time, which
// must be small. An empty token is never a repeat. The token may be followed by a space and the name of its call.
func Once[Reply any](l *Ledger, token string, act func() (Reply, error)) (reply Reply, err error) {
	hi, an := l.history, l.answers
	token, call, _ := strings.Cut(token, " ")
	if at := slices.IndexFunc(hi.Commands, func(c bulletin.Obeyed) bool { return c.Token == token }); at >= 0 {
		if an.AwaitAll(); hi.Commands[at].Confirmed {
			an.Confirm()
		}
		return reply, json.Unmarshal(hi.Commands[at].Reply, &reply)
	}
	before := hi.HistoryLen()
	reply, err = act()
	// These errors differ only by identity. A write-off acts even on a ledger that refuses to answer.
	acted := an.Refusal == nil || an.Refusal == bulletin.ErrUnconfirmed || an.Refusal != bulletin.ErrUnmirrored && hi.HistoryLen() > before //nolint:errorlint // see above
	if err == nil && token != "" && acted {
		command := bulletin.Obeyed{Token: token, Reply: persist.MustJSON(reply), Confirmed: an.Confirming, Idle: hi.HistoryLen() == before, Call: call}
		hi.Commands = bulletin.WithoutOldCommands(append(hi.Commands, command))
		hi.Dirty[persist.CommandsKey] = &hi.Commands
	}
	return reply, err
}

// HasObeyed reports whether Once has obeyed a command.
func (l *Ledger) HasObeyed(token string) bool {
	return slices.ContainsFunc(l.history.Commands, func(c bulletin.Obeyed) bool { return c.Token == token })
}

// FoundNothingToDo reports whether Once has obeyed a command, whose effect held already.
func (l *Ledger) FoundNothingToDo(token string) bool {
	token, _, _ = strings.Cut(token, " ")
	return slices.ContainsFunc(l.history.Commands, func(c bulletin.Obeyed) bool { return c.Token == token && c.Idle })
}

// StopOnce is StopRun or ForceStop under Once. Only the run's number is remembered, since its beam profile can be large.
func (l *Ledger) StopOnce(token, who string, request userapi.StopRun, now time.Time) (model.Run, error) {
	stop := l.StopRun
	if request.Force {
		stop = l.ForceStop
	}
	stopped, err := Once(l, token, func() (ids.Run, error) {
		run, err := stop(who, request.Run, now)
		return run.Number, err
	})
	if err != nil {
		return model.Run{}, err
	}
	r, err := l.answers.FindRun(stopped)
	if err != nil {
		return model.Run{}, err
	}
	return r.Describe(), nil
}

// RecoverOnce is Recover for a command that repeats its call under one token. The commit that completes a recovery ends
// the leader's term, so only the recovered ledger can tell the command that it has done something.
func (l *Ledger) RecoverOnce(token, who string, request userapi.Recover, now time.Time) (userapi.Recovery, error) {
	r, before := l.recovery, l.HistoryLen()
	if l.Stale() != "" && token != "" && !request.LookOnly && !request.NewSite && !slices.Contains(r.askedBy, token) {
		r.askedBy = append(r.askedBy[max(len(r.askedBy)+1-bulletin.KeptOfEachKind, 0):], token)
	}
	state, err := l.Recover(who, request, now)
	if token != "" && state.Last.Seq > before {
		l.history.RememberRecovery(token)
	}
	token, _, _ = strings.Cut(token, " ")
	state.Recovered = l.HasObeyed(token)
	return state, err
}

var errUnfinished = errors.New("the command must be called again")

// onceFinished is Once for a command that is called until its reply says that it has finished. Only that reply is remembered.
func onceFinished[Reply any](l *Ledger, token string, act func() (Reply, error), finished func(Reply) bool) (Reply, error) {
	reply, err := Once(l, token, func() (Reply, error) {
		reply, err := act()
		if err == nil && !finished(reply) {
			err = errUnfinished
		}
		return reply, err
	})
	if errors.Is(err, errUnfinished) {
		err = nil
	}
	return reply, err
}

// PutReleaseOnce is CheckPut and PutRelease, which count as obeyed once the release is stored. A repeat must not take the
// name back from a later release.
func (l *Ledger) PutReleaseOnce(token, who string, release model.Release, now time.Time) (userapi.ReleaseReceipt, error) {
	return onceFinished(l, token, func() (userapi.ReleaseReceipt, error) {
		if receipt, err := l.CheckPut(release.Hash, release.Segments, now); err != nil || len(receipt.Missing) > 0 {
			return receipt, err
		}
		return l.PutRelease(who, release, now)
	}, func(receipt userapi.ReleaseReceipt) bool { return receipt.Stored != nil })
}

// FreeOnce is Free, which counts as obeyed once no block waits. A repeat must not undo a later move of the blocks.
func (l *Ledger) FreeOnce(token, who string, request userapi.Free, now time.Time) (waiting int, err error) {
	_, err = onceFinished(l, token, func() (_ rpc.None, err error) {
		waiting, err = l.Free(who, request, now)
		return rpc.None{}, err
	}, func(rpc.None) bool { return waiting == 0 })
	return waiting, err
}

// MaskOnce is AwaitFront and MaskBoards under Once.
func (l *Ledger) MaskOnce(token, who string, request userapi.MaskBoards, boards int, now time.Time) (steering.MaskOrder, error) {
	return Once(l, token, func() (order steering.MaskOrder, err error) {
		if err := l.AwaitFront(now); err != nil {
			return order, err
		}
		order.Mask, err = l.MaskBoards(who, request, boards, now)
		for _, f := range l.fills.Open() {
			if masks := f.Schedule.Masks; len(masks) > 0 {
				order.GivenNs = masks[len(masks)-1].GivenNs
			}
		}
		return order, err
	})
}
