package feed

import (
	"testing"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/buffer"
)

// pausingLink runs a function when it is disconnected, which holds up the Take that does so.
type pausingLink func()

func (pausingLink) Peer() string          { return "the test" }
func (l pausingLink) Disconnect(error)    { l() }
func (pausingLink) Err() error            { return nil }
func (pausingLink) Notify(*board.Refusal) {}

func TestAFeederIsNotWelcomedAgainToAFillThatIsBeingGivenUp(t *testing.T) {
	f := startFed(t)
	later := f.fill
	later.Number, later.External = 4, false
	first, afresh := f.open(later), f.open(later)
	defer func() { must(t, first.Close()); must(t, afresh.Close()) }()
	f.server.Take([]model.Fill{f.fill, later}, []*buffer.Buffer{f.Buffer, first})

	c := f.dial(hello2(0, 0, 0, 1), mark2(3, 0, 7))
	c.await(board.Status{NextBlock: 1, TakenID: 7, ReleasedBelow: 7})
	// The first fill is over by then, and is still listed.
	hearOfTheEnd := pausingLink(func() { c.await(board.Status{NextBlock: 1, TakenID: 7, ReleasedBelow: 7, Ended: board.Over}) })
	f.server.feed.Connect(hearOfTheEnd, 0, board.Hello{FirstBoard: 4, Boards: 2, Lanes: 1}, nil).Join(f.server.feed.Fills()[1], nil)
	f.server.Take([]model.Fill{later}, []*buffer.Buffer{afresh})

	next := f.fill
	next.Number = 5
	taken := f.open(next)
	defer func() { f.server.Take(nil, nil); must(t, taken.Close()) }()
	f.server.Take([]model.Fill{next}, []*buffer.Buffer{taken})
	if refusal := c.receive(); refusal != nil || c.welcome.Fill != 5 {
		t.Errorf("after the end of fill 3 comes a welcome to fill %d, or the refusal %v", c.welcome.Fill, refusal)
	}
}
