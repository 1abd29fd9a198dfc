package trial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
)

const (
	// judgedAtOnce is how many events are judged together, so that algorithms which take batches get them.
	judgedAtOnce = 64
	listedEvents = 10
)

// Comparison is what two menus with the same lines decide on one sample.
type Comparison struct {
	// Sample is "parked", "saved", or the name of a stream that has an unbiased line.
	Sample string `json:"sample"`
	Events int    `json:"events"`
	// Different counts the events on which any line answers differently, and Examples has the lowest of their IDs.
	Different int      `json:"different"`
	Examples  []uint64 `json:"examples"`
	// Yields has an entry for debug, and one for each stage of each line.
	Yields []Yield `json:"yields"`
}

// Compare judges samples of a run's events under two menus that have the same lines. Each sample has up to limit events.
// Parked and saved events show what the second menu would lose. Only unbiased events can show what its stage one would gain.
func Compare(ctx context.Context, before, after *menu.Menu, reader *archive.Reader, run ids.Run, limit int) (all []Comparison, err error) {
	replayer, err := judge.NewReplayer(engine.NewHost(reader.Releases), runtime.GOMAXPROCS(0))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, replayer.Close()) }()
	streams := []string{archive.ParkedSample, ""}
	for _, l := range before.Lines {
		if stream := before.Streams[l.Streams[0]].Name; l.Blind && !slices.Contains(streams, stream) {
			streams = append(streams, stream)
		}
	}
	for _, stream := range streams {
		c := &comparing{menus: [2]*menu.Menu{before, after}, replayer: replayer}
		c.Sample, c.Examples, c.Yields = cmp.Or(strings.Trim(stream, "()"), "saved"), []uint64{}, []Yield{{Of: "debug"}}
		for _, l := range before.Lines {
			c.Yields = append(c.Yields, Yield{Of: l.Name + ", stage one"}, Yield{Of: l.Name + ", both stages"})
		}
		if err := c.read(ctx, reader, run, stream, limit); err != nil && !errors.Is(err, errFailing) {
			return nil, err
		}
		all = append(all, c.Comparison)
	}
	if !slices.ContainsFunc(all, func(c Comparison) bool { return c.Events > 0 }) {
		return nil, fmt.Errorf("run %d has no parked or saved events to compare on", run)
	}
	return all, nil
}

// comparing is a Comparison while it is being made.
type comparing struct {
	menus    [2]*menu.Menu
	replayer *judge.Replayer

	mu      sync.Mutex
	waiting []judge.Case
	Comparison
}

func (c *comparing) read(ctx context.Context, reader *archive.Reader, run ids.Run, stream string, limit int) error {
	judging, ctx := errgroup.WithContext(ctx)
	judging.SetLimit(2 * runtime.GOMAXPROCS(0))
	send := func(least int, more ...judge.Case) {
		var cases []judge.Case
		c.mu.Lock()
		if c.waiting = append(c.waiting, more...); len(c.waiting) >= least {
			cases, c.waiting = c.waiting, nil
		}
		if c.mu.Unlock(); cases != nil {
			judging.Go(func() error { return c.judge(ctx, cases) })
		}
	}
	s := &sample{left: uint64(limit), take: func(next judge.Case, _ parcel.Verdict, _ streams) error {
		next.Data, next.Setting = slices.Clone(next.Data), parcel.Setting{Masked: next.Setting.Masked} // with no prescales
		send(judgedAtOnce, next)
		return nil
	}}
	err := s.readRun(ctx, reader, run, stream)
	send(1)
	return cmp.Or(judging.Wait(), err)
}

func (c *comparing) judge(ctx context.Context, cases []judge.Case) (err error) {
	var verdicts [2][]parcel.Verdict
	for which, m := range c.menus {
		for i := range cases {
			cases[i].Menu = m
		}
		if verdicts[which], err = c.replayer.Replay(ctx, cases); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range cases {
		c.count(verdicts[0][i], verdicts[1][i])
	}
	if (Shift{Debug: c.Yields[0]}).failing() {
		return errFailing
	}
	return nil
}

func (c *Comparison) count(was, is parcel.Verdict) {
	if c.Events++; was.Outcome != is.Outcome {
		c.Different, c.Examples = c.Different+1, append(c.Examples, was.First)
		slices.Sort(c.Examples)
		c.Examples = c.Examples[:min(len(c.Examples), listedEvents)]
	}
	c.Yields[0].add(was.Reason == parcel.Debug, is.Reason == parcel.Debug)
	for line := range was.Passed.Union(is.Passed).All() {
		c.Yields[1+2*line].add(was.Passed.Has(line), is.Passed.Has(line))
		c.Yields[2+2*line].add(was.Fired.Has(line), is.Fired.Has(line))
	}
}
