package feeder

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/harness/boardtest"
	"valmont.example/kestrel/internal/proto/model"
)

// call is one step of a driver, for either library.
type call struct {
	kind rune
	ns   int64
	id   uint64
}

const (
	setClock   = 'c'
	writeMark  = 'm'
	writeEvent = 'e'
	endRun     = 'x'
	leaveRun   = 'l'
)

const callsBlock = 100 * time.Millisecond

// lateDriver draws the calls of a driver that marks by its clock, although its last events are still in the electronics.
// That mark may be behind the clock, ahead of it, or at a block's boundary.
func lateDriver(random *rand.Rand) (calls []call, events uint64) {
	var ns int64
	write := func(count int) {
		for range count {
			ns += 1 + random.Int64N(ms)
			calls, events = append(calls, call{writeEvent, ns, events}), events+1
		}
	}
	calls = append(calls, call{writeMark, 0, 0}, call{setClock, 20 * ms, 0})
	write(1 + random.IntN(10))
	lateNs := []int64{25 * ms, 60 * ms, int64(callsBlock)}[random.IntN(3)]
	calls = append(calls, call{setClock, []int64{22 * ms, lateNs, 150 * ms}[random.IntN(3)], 0}, call{writeMark, lateNs, events})
	write(random.IntN(10))
	return append(calls, call{kind: []rune{endRun, leaveRun}[random.IntN(2)]}), events
}

// playInGo returns what testdata/calls.c prints, for this package.
func playInGo(t *testing.T, calls []call) (got string) {
	synctest.Test(t, func(t *testing.T) {
		readout, served := &boardtest.Readout{TB: t}, make(chan error, 1)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			served <- Serve(ctx, Config{Boards: 1, RingBytes: 1, Lanes: 1, Dial: readout.Dial}, func(_ context.Context, run *Run) (err error) {
				for _, c := range calls {
					switch c.kind {
					case setClock:
						time.Sleep(time.Duration(c.ns - run.Now()))
					case writeMark:
						err = errors.Join(err, run.Mark(c.ns, c.id))
					case writeEvent:
						err = errors.Join(err, run.Event(c.id, c.ns, []byte("payload")))
					case leaveRun:
						return errors.Join(err, io.EOF)
					}
				}
				return errors.Join(err, ErrLastRun)
			})
		}()
		readout.Welcome(model.Fill{Number: 3, Period: model.Period{Start: time.Now(), Block: callsBlock}}, board.Status{})
		time.Sleep(time.Second)
		sent := readout.Got()
		cancel()
		for _, p := range sent.Packets {
			for id := p.First; id < p.End; id++ {
				got += fmt.Sprint(id, " ")
			}
		}
		marks, confirmed := append(sent.Marks, sent.Ends...), 1
		if errors.Is(<-served, ErrUndelivered) {
			confirmed = 0
		}
		got += fmt.Sprintf("below %d, ended %d, confirmed %d", marks[len(marks)-1].NextID, len(sent.Ends), confirmed)
	})
	return got
}

func playInC(t *testing.T, program string, calls []call) string {
	var list strings.Builder
	for _, c := range calls {
		fmt.Fprintf(&list, "%c %d %d\n", c.kind, c.ns, c.id)
	}
	cmd := exec.Command(program)
	cmd.Env, cmd.Stdin = headerSettings, strings.NewReader(list.String())
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v, after\n%s", err, &list)
	}
	return string(out)
}

func TestBothLibrariesSendAndMarkADriversLastEvents(t *testing.T) {
	program := compile(t, "calls")
	for seed := range uint64(100) {
		calls, events := lateDriver(rand.New(rand.NewPCG(seed, 0)))
		want, ended := "", 0
		for id := range events {
			want += fmt.Sprint(id, " ")
		}
		if calls[len(calls)-1].kind == endRun {
			ended = 1
		}
		want += fmt.Sprintf("below %d, ended %d, confirmed 0", events, ended)
		for library, got := range map[string]string{"Go": playInGo(t, calls), "C": playInC(t, program, calls)} {
			if got != want {
				t.Errorf("seed %d in %s: %s; want %s", seed, library, got, want)
			}
		}
	}
}
