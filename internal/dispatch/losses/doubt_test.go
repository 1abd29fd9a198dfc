package losses

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestEventsThatAnEarlierDispatcherMayHaveReleasedAreNotReported(t *testing.T) {
	b, all := Book{UnsureBelow: 70}, ids.Range{End: 100}
	b.Begin(wire.Assign{Attempt: 1, Range: all})
	b.Finish(wire.Result{Attempt: 1, Ending: wire.Durable, Incomplete: ids.Of(ids.Range{End: 50}), DeadTime: ids.Of(ids.Range{First: 50, End: 100})}, nil)
	news := b.Take(nil, nil, ids.Of(all), func(uint64) (uint64, ids.Range) { return 0, all })
	if len(news) != 1 || !slices.Equal(news[0].Dead, ids.Of(ids.Range{First: 70, End: 100})) {
		t.Errorf("the losses are %+v", news)
	}
}
