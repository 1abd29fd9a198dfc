package ledger

// A command whose answer is lost is sent again. By then a colleague may have undone it, or begun the next run. So the
// ledger remembers the latest commands that it has obeyed, in the commit that has their effect.

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// commandsKept is far more commands than operators give while one of them is being repeated. A program can give
// more, so the latest keptOfEachKind of each kind stay beyond those.
const commandsKept, keptOfEachKind = 256, 16

// obeyed is a command that has had its effect.
type obeyed struct {
	Token string          `json:"token"`
	Reply json.RawMessage `json:"reply"`
	// Confirmed means that its reply is refused while its commit cannot become safe.
	Confirmed bool `json:"confirmed,omitempty"`
	// Idle means that it found nothing to do.
	Idle bool `json:"idle,omitempty"`
	// Call is the path at which it was given.
	Call string `json:"call,omitempty"`
}

// withoutOldCommands leaves out the commands that need not be remembered any more.
func withoutOldCommands(commands []obeyed) (kept []obeyed) {
	type kind struct {
		call string
		idle bool
	}
	newer := map[kind]int{}
	for _, c := range slices.Backward(commands) {
		k := kind{c.Call, c.Idle}
		if newer[k]++; len(kept) < commandsKept || newer[k] <= keptOfEachKind {
			kept = append(kept, c)
		}
	}
	slices.Reverse(kept)
	return kept
}

// Once calls act, unless it has succeeded for this token before. It then returns what act returned that time, which
// must be small. An empty token is never a repeat. The token may be followed by a space and the name of its call.
func Once[Reply any](l *Ledger, token string, act func() (Reply, error)) (reply Reply, err error) {
	hi, an := l.history, l.answers
	token, call, _ := strings.Cut(token, " ")
	if at := slices.IndexFunc(hi.commands, func(c obeyed) bool { return c.Token == token }); at >= 0 {
		if an.awaitAll(); hi.commands[at].Confirmed {
			an.confirm()
		}
		return reply, json.Unmarshal(hi.commands[at].Reply, &reply)
	}
	before := hi.HistoryLen()
	reply, err = act()
	// These errors differ only by identity. A write-off acts even on a ledger that refuses to answer.
	acted := an.refusal == nil || an.refusal == errUnconfirmed || an.refusal != errUnmirrored && hi.HistoryLen() > before //nolint:errorlint // see above
	if err == nil && token != "" && acted {
		command := obeyed{Token: token, Reply: mustJSON(reply), Confirmed: an.confirming, Idle: hi.HistoryLen() == before, Call: call}
		hi.commands = withoutOldCommands(append(hi.commands, command))
		hi.dirty[commandsKey] = &hi.commands
	}
	return reply, err
}

// FoundNothingToDo reports whether Once has obeyed a command, whose effect held already.
func (l *Ledger) FoundNothingToDo(token string) bool {
	token, _, _ = strings.Cut(token, " ")
	return slices.ContainsFunc(l.history.commands, func(c obeyed) bool { return c.Token == token && c.Idle })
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
	r, err := l.answers.findRun(stopped)
	if err != nil {
		return model.Run{}, err
	}
	return r.describe(), nil
}

// RecoverOnce is Recover for a command that repeats its call under one token. The commit that completes a recovery ends
// the leader's term, so only the recovered ledger can tell the command that it has done something.
func (l *Ledger) RecoverOnce(token, who string, request userapi.Recover, now time.Time) (userapi.Recovery, error) {
	r, before := l.recovery, l.HistoryLen()
	if l.Stale() != "" && token != "" && !request.LookOnly && !request.NewSite && !slices.Contains(r.askedBy, token) {
		r.askedBy = append(r.askedBy[max(len(r.askedBy)+1-keptOfEachKind, 0):], token)
	}
	state, err := l.Recover(who, request, now)
	if token != "" && state.Last.Seq > before {
		l.history.rememberRecovery(token)
	}
	token, _, _ = strings.Cut(token, " ")
	state.Recovered = slices.ContainsFunc(l.history.commands, func(c obeyed) bool { return c.Token == token })
	return state, err
}

// rememberRecovery notes that the command with this token has had the ledger rebuilt, or go on without some stores.
func (hi *history) rememberRecovery(token string) {
	token, call, _ := strings.Cut(token, " ")
	hi.commands = withoutOldCommands(append(hi.commands, obeyed{Token: token, Reply: mustJSON(rpc.None{}), Call: call}))
	hi.dirty[commandsKey] = &hi.commands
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
