package judge

import (
	"context"
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
)

// Replayer judges stored events again, isolated as they are in the farm.
// Calls may be concurrent, and share the workers.
type Replayer struct {
	pipelines *Pipelines
	idle      chan *Pipeline
}

// NewReplayer starts that many children.
func NewReplayer(workers int) (*Replayer, error) { return newReplayer(PoolConfig{Workers: workers}, 2) }

// newReplayer gives each of its pipelines that many chunks.
func newReplayer(config PoolConfig, chunks int) (*Replayer, error) {
	config.Quiet = true
	pipelines, err := NewPipelines(config, slices.Repeat([]int{chunks}, min(2*max(config.Workers, 1), 96))...)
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
// kills or hangs a fresh child alone has failed on that event.
func (r *Replayer) Replay(ctx context.Context, cases []Case) ([]parcel.Verdict, error) {
	out := make([]parcel.Verdict, 0, len(cases))
	err := r.judge(ctx, func(add func(Case) error) error {
		for _, c := range cases {
			if err := add(c); err != nil {
				return err
			}
		}
		return nil
	}, func(j Judged) { out = append(out, j.Verdict) })
	if err != nil {
		return nil, err
	}
	return out, nil
}

// judge is [Pipeline.Judge] on the first pipeline to be idle.
func (r *Replayer) judge(ctx context.Context, produce func(add func(Case) error) error, consume func(Judged)) error {
	select {
	case pipeline := <-r.idle:
		defer func() { r.idle <- pipeline }()
		return pipeline.Judge(ctx, produce, consume)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close ends the children. No call of Replay may be under way.
func (r *Replayer) Close() error { return r.pipelines.Close() }
