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
	state.Recovered = slices.ContainsFunc(l.history.Commands, func(c bulletin.Obeyed) bool { return c.Token == token })
	return state, err
}

var errStillFreeing = errors.New("the blocks still take up room")

// FreeOnce is Free, which counts as obeyed once no block waits. A repeat must not undo a later move of the blocks.
func (l *Ledger) FreeOnce(token, who string, request userapi.Free, now time.Time) (waiting int, err error) {
	_, err = Once(l, token, func() (_ rpc.None, err error) {
		if waiting, err = l.Free(who, request, now); waiting > 0 {
			err = errStillFreeing
		}
		return rpc.None{}, err
	})
	if errors.Is(err, errStillFreeing) {
		err = nil
	}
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
