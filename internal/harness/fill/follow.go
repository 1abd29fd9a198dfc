package fill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// errLeadSilent tells a machine that it is its turn to lead.
var errLeadSilent = errors.New("the lead is silent")

// awaitBulletin waits until a lead announces a run that is not over.
func (f *fill) awaitBulletin(ctx context.Context) (*bulletin, error) {
	f.screen.Say("Waiting for %s to start the run.", f.Leads()[0])
	period, checked := f.PollPeriod(), false
	for deadline := time.Now().Add(f.config.StartWait); ; {
		if f.config.Turn > 0 {
			_ = f.post(ctx, turnTopic, f.config.Turn) // repeated until the run starts
		}
		b, err := f.readBulletin(ctx)
		switch {
		case b != nil && b.Verdict == nil && b.Fill != f.fill:
			return nil, fmt.Errorf("%s runs another scenario, rate, seed or site than this machine", b.Lead)
		case b != nil && b.Verdict == nil:
			return b, nil
		case time.Now().After(deadline):
			return nil, errors.Join(fmt.Errorf("%s started no run within %v", f.Leads()[0], f.config.StartWait), err)
		}
		if err == nil && !checked {
			if err = f.refuseRealRuns(ctx); errors.Is(err, errRealRun) {
				return nil, err
			}
			checked = err == nil
		}
		pace.Sleep(ctx, jitter(period))
		if err := errors.Join(f.CheckStarts(), ctx.Err()); err != nil {
			return nil, err
		}
	}
}

// follow answers the lead's questions until it gives its verdict.
func (f *fill) follow(ctx context.Context) (verdict, error) {
	if !fault.SleepUntil(ctx, f.beamEnd()) {
		return verdict{}, ctx.Err()
	}
	var (
		period   = f.PollPeriod()
		rank     = slices.Index(f.Leads(), f.Name())
		last     bulletin
		heard    = time.Now() // from the lead
		reached  = time.Now() // control, without a break since
		reply    answer
		finished chan answer
	)
	for pace.Sleep(ctx, jitter(period)) {
		b, err := f.readBulletin(ctx)
		if err != nil {
			reached = time.Now()
		}
		if b != nil && b.Run.Number == f.run.Number && !b.Posted.Equal(last.Posted) {
			last, heard = *b, time.Now()
		}
		switch silence := min(time.Since(heard), time.Since(reached)); {
		case last.Verdict != nil:
			f.linger(ctx)
			return *last.Verdict, nil
		case rank > slices.Index(f.Leads(), last.Lead) && silence > time.Duration(rank+1)*f.config.Patience/4:
			return verdict{}, errLeadSilent
		case time.Since(heard) > 2*f.config.Patience:
			return verdict{}, errors.Join(fmt.Errorf("no word from the lead for %v", 2*f.config.Patience), err)
		case last.Drained:
			f.sample(true)
		}
		if q := last.Question; q.asks(f.Name()) {
			if reply.Question != q.ID {
				reply, finished = answer{Question: q.ID}, f.startAnswer(ctx, *q)
			}
			select {
			case reply = <-finished:
			case <-time.After(period):
			}
			reply.Posted = time.Now()
			_ = f.post(ctx, answerTopic, reply) // repeated until the lead stops asking
		}
	}
	return verdict{}, ctx.Err()
}

// linger keeps this machine's control nodes up until all have heard the verdict.
func (f *fill) linger(ctx context.Context) {
	if len(f.OwnOf(site.Control)) > 0 {
		pace.Sleep(ctx, 2*time.Second+3*f.PollPeriod())
	}
}

func (q *question) asks(host string) bool {
	if q == nil {
		return false
	}
	_, asked := q.Hosts[host]
	return asked
}

func (f *fill) startAnswer(ctx context.Context, q question) chan answer {
	finished := make(chan answer, 1)
	f.work.Go(func() { finished <- f.answer(ctx, q) })
	return finished
}

// jitter keeps machines that started together from polling together.
func jitter(period time.Duration) time.Duration { return period*3/4 + rand.N(period/4) }
