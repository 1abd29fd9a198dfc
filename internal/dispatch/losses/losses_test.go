package losses

import (
	"fmt"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestDeadTimeIsReportedOnceNoAttemptCanMakeItWhole(t *testing.T) {
	first, all := ids.Range{End: 40}, ids.Range{End: 150}
	const unheld = "0 [[40,100)]1 [[100,150)]"
	for name, c := range map[string]struct {
		end  func(*Book)
		want string
	}{
		"the attempt wins after all":    {func(b *Book) { b.Finish(wire.Result{Attempt: 1, Ending: wire.Durable}, ids.Of(all)) }, ""},
		"the readouts refuse it":        {func(b *Book) { b.Finish(wire.Result{Attempt: 1, Ending: wire.Dropped}, ids.Of(all)) }, "0 [[0,40)]"},
		"it is dropped while it writes": {func(b *Book) { b.Finish(wire.Result{Attempt: 1, Ending: wire.Dropped, Judging: 1}, ids.Of(all)) }, ""},
		"its builder dies":              {func(b *Book) { b.Abandon(1) }, ""},
	} {
		var b Book
		take := func(givenUp, released ids.Set) (text string) {
			for _, loss := range b.Take(nil, givenUp, released, func(id uint64) (uint64, ids.Range) {
				return id / 100, ids.Range{First: id / 100 * 100, End: id/100*100 + 100}
			}) {
				text += fmt.Sprint(loss.Block, loss.Dead)
			}
			return text
		}
		b.Begin(wire.Assign{Attempt: 1, Range: first})
		if got := take(ids.Of(all), nil) + take(ids.Of(all), nil); got != unheld {
			t.Fatalf("with the farm stuck, %q is reported and not %q", got, unheld)
		}
		b.Begin(wire.Assign{Attempt: 2, Range: all, Dead: true})
		b.Finish(wire.Result{Attempt: 2, Ending: wire.Durable, DeadTime: ids.Of(all)}, nil)
		if got := take(nil, ids.Of(all)); got != "" {
			t.Fatalf("the record adds %q", got)
		}
		c.end(&b)
		if got := take(nil, ids.Of(all)) + take(nil, ids.Of(all)); got != c.want {
			t.Errorf("%s: %q is reported, want %q", name, got, c.want)
		}
	}
}

func TestMaskedEventsCountOnceAndApartFromOtherLosses(t *testing.T) {
	var b Book
	slice := ids.Range{End: 100}
	for attempt, released := range []ids.Set{nil, ids.Of(slice)} { // the second attempt is a hedge that lost
		b.Begin(wire.Assign{Attempt: uint64(attempt), Range: slice, Block: 3})
		b.Finish(wire.Result{Attempt: uint64(attempt), Masked: true, Incomplete: ids.Of(ids.Range{End: 10}), DeadTime: ids.Of(ids.One(99))}, released)
	}
	news := b.Take(nil, nil, ids.Of(slice), func(uint64) (uint64, ids.Range) { return 3, slice })
	if got := news[0]; len(news) != 2 || got.Block != 3 || got.Incomplete != 10 || got.Masked != 89 {
		t.Errorf("the losses are %+v", news)
	}
}
