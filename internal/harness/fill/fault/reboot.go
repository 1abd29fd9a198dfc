package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// resumePatience is how long rebooted nodes may take to be back in use.
	resumePatience = time.Minute
	askPeriod      = 250 * time.Millisecond
)

// Maintainer is the part of control that takes nodes out of use and puts them back.
type Maintainer interface {
	Drain(context.Context, userapi.DrainNodes) (userapi.StopVerdict, error)
	OKToStop(context.Context, userapi.NodeSelection) (userapi.StopVerdict, error)
	Resume(context.Context, userapi.ResumeNodes) (userapi.NodeNames, error)
}

// reboot does to this machine's nodes what docs/maintenance.md tells an operator to do. The drain counts towards the
// fault's time, so that the nodes return when the plan says.
func (in *Injector) reboot(ctx context.Context, f Fault, start time.Time, applied Applied) {
	nodes, back := userapi.NodeSelection{Nodes: applied.Nodes}, start.Add(f.At+f.For)
	in.record(&applied, nil)
	if err := in.drain(ctx, nodes, back); err != nil {
		_, resumeErr := in.Control.Resume(ctx, userapi.ResumeNodes{NodeSelection: nodes, Force: true})
		in.record(&applied, errors.Join(fmt.Errorf("the site could not spare the nodes: %w", err), resumeErr))
		return
	}
	applied.Detail = fmt.Sprintf("stopped at %.1f s", Since(start))
	restart, _, err := in.apply(ctx, f, nil)
	if in.record(&applied, err); !SleepUntil(ctx, back) {
		return
	}
	err = errors.Join(restart(), askUntil(ctx, back.Add(resumePatience), func(ctx context.Context) error {
		_, err := in.Control.Resume(ctx, userapi.ResumeNodes{NodeSelection: nodes, Restarted: true})
		return err
	}))
	applied.UndoneS = Since(start)
	in.record(&applied, err)
}

// drain returns once the nodes are drained, have no duties left, and are ok to stop.
func (in *Injector) drain(ctx context.Context, nodes userapi.NodeSelection, deadline time.Time) error {
	request := userapi.DrainNodes{NodeSelection: nodes, For: min(time.Until(deadline)+resumePatience, userapi.LongestDrain)}
	var verdict userapi.StopVerdict
	return askUntil(ctx, deadline, func(ctx context.Context) (err error) {
		if verdict.DrainedUntil.IsZero() {
			verdict, err = in.Control.Drain(ctx, request)
		} else {
			verdict, err = in.Control.OKToStop(ctx, nodes)
		}
		if err == nil && (!verdict.OK || verdict.DrainedUntil.IsZero() || len(verdict.Duties) > 0) {
			err = errors.New(strings.Join(slices.Concat(verdict.Obstacles, verdict.Duties), "; "))
		}
		return err
	})
}

// askUntil repeats a call until it succeeds. At the deadline it returns the last answer that the deadline did not cut short.
func askUntil(ctx context.Context, deadline time.Time, call func(context.Context) error) (last error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for {
		if err := call(ctx); err == nil || last == nil || ctx.Err() == nil {
			last = err
		}
		if last == nil || !pace.Sleep(ctx, askPeriod) {
			return last
		}
	}
}
