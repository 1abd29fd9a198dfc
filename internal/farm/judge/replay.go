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
func NewReplayer(workers int) (*Replayer, error) {
	pipelines, err := NewPipelines(PoolConfig{Workers: workers, Quiet: true}, slices.Repeat([]int{2}, min(2*max(workers, 1), 96))...)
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
	var pipeline *Pipeline
	select {
	case pipeline = <-r.idle:
		defer func() { r.idle <- pipeline }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	out := make([]parcel.Verdict, 0, len(cases))
	err := pipeline.Judge(ctx, func(add func(Case) error) error {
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

// Close ends the children. No call of Replay may be under way.
func (r *Replayer) Close() error { return r.pipelines.Close() }
