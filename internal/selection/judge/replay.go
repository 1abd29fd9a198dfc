package judge

import (
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
)

// Replayer judges stored events again, isolated as they are in the farm.
// Calls may be concurrent, and share the workers.
type Replayer struct {
	pipelines *Pipelines
	idle      chan *Pipeline
}

// NewReplayer returns a replayer with that many workers. Twice as many calls at once keep them busy. The host may be nil,
// as in a [PoolConfig].
func NewReplayer(host *engine.Host, workers int) (*Replayer, error) {
	const chunksOfEach = 2
	count := max(min(2*max(workers, 1), 96, engine.LargestArena()/(chunksOfEach*chunkBytes)), 1)
	pipelines, err := NewPipelines(PoolConfig{Host: host, Workers: workers, Quiet: true}, slices.Repeat([]int{chunksOfEach}, count)...)
	if err != nil {
		return nil, err
	}
	r := &Replayer{pipelines, make(chan *Pipeline, len(pipelines.All))}
	for _, p := range pipelines.All {
		p.Isolate = true
		r.idle <- p
	}
	return r, nil
}

// Replay returns a verdict on each event, as a [Judged] has it. An algorithm that
// kills or hangs a fresh worker alone has failed on that event.
func (r *Replayer) Replay(ctx context.Context, cases []Case) ([]parcel.Verdict, error) {
	judged, err := r.JudgeAll(ctx, cases)
	var out []parcel.Verdict
	for _, j := range judged {
		out = append(out, j.Verdict)
	}
	return out, err
}

// JudgeAll is Replay with all that each judgement gives.
func (r *Replayer) JudgeAll(ctx context.Context, cases []Case) ([]Judged, error) {
	out := make([]Judged, 0, len(cases))
	err := r.Judge(ctx, func(add func(Case) error) error {
		for _, c := range cases {
			if err := add(c); err != nil {
				return err
			}
		}
		return nil
	}, func(j Judged) { out = append(out, j) })
	if err != nil {
		return nil, err
	}
	return out, nil
}

// Judge is [Pipeline.Judge] on the first pipeline to be idle.
func (r *Replayer) Judge(ctx context.Context, produce func(add func(Case) error) error, consume func(Judged)) error {
	select {
	case pipeline := <-r.idle:
		defer func() { r.idle <- pipeline }()
		return pipeline.Judge(ctx, produce, consume)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close ends the workers. No call of Replay may be under way.
func (r *Replayer) Close() error { return r.pipelines.Close() }
