// Package menutest has a toy detector and toy algorithms, for tests that must
// say exactly what an event holds and what it does to whoever judges it.
package menutest

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/trigger"
)

// Boards is the size of the toy detector.
const Boards = 2

// Fault is what an event makes an algorithm do.
type Fault byte

// The faults.
const (
	Panic Fault = 1 + iota
	Exit
	Spin     // for ever
	Sleep    // for ever
	Scribble // write to the event
	// Spoil makes the instance see nothing in any later event, and panics.
	Spoil
	Exhaust // run out of steps
)

// Event is a toy collision.
type Event struct {
	Pt         []float64
	Fault      Fault
	InStageTwo bool   // where the fault strikes
	InFragile  bool   // it strikes toy_fragile, and neither of the others
	Work       uint32 // claimed in each stage, beyond 100
	Padding    int    // bytes
}

// Bytes is the event's fragments.
func (e Event) Bytes(fill ids.Fill, id uint64) []byte {
	var particles []byte
	for _, pt := range e.Pt {
		particles = binary.LittleEndian.AppendUint64(particles, math.Float64bits(pt))
	}
	orders := make([]byte, 8+e.Padding)
	if orders[0] = byte(e.Fault); e.InStageTwo {
		orders[0], orders[1] = 0, byte(e.Fault)
	}
	if e.InFragile {
		orders[0], orders[1], orders[2] = 0, 0, byte(e.Fault)
	}
	binary.LittleEndian.PutUint32(orders[4:], e.Work)
	return event.AppendFragment(event.AppendFragment(nil, 0, uint32(fill), id, 0, particles), 1, uint32(fill), id, 0, orders)
}

// View is the event as an algorithm sees it.
func (e Event) View(fill ids.Fill, id uint64) *event.Event {
	view, _ := event.Parse(e.Bytes(fill, id), uint32(fill), id, Boards)
	return &view
}

// Text is a menu in which a particle over 10 passes `hard` at stage one and
// over 20 at stage two, and two over 1 pass `soft` and fire it if they add up
// to over 5.
const Text = `name: toy
streams:
  physics: {priority: protected}
  extra: {priority: low, prescales: [1, 2, 8]}
lines:
  - name: hard
    stream: physics
    stage1:
      - {algorithm: toy_particles, cuts: ["pt > 10"]}
    stage2:
      - {algorithm: toy_sum, cuts: ["highest > 20"]}
  - name: soft
    stream: extra
    stage1:
      - {algorithm: toy_particles, count: 2, cuts: ["pt > 1"]}
    stage2:
      - {algorithm: toy_sum, cuts: ["sum > 5"]}
`

// FragileLine can be added to Text. It selects nothing, and no other line needs its algorithm.
const FragileLine = `  - name: fragile
    stream: extra
    stage1:
      - {algorithm: toy_fragile}
`

// Keeping is Text with more keys for the stream extra, such as `keep`, and with both lines feeding that stream.
func Keeping(keep string) string {
	text := strings.Replace(Text, "prescales: [1, 2, 8]", "prescales: [1, 2, 8], "+keep, 1)
	return strings.Replace(text, "stream: physics", "stream: [physics, extra]", 1)
}

// The bits of Text's lines and streams.
const (
	Hard, Soft     parcel.Set = "\x01", "\x02"
	Fragile        parcel.Set = "\x04"
	Extra, Physics parcel.Set = "\x01", "\x02"
)

// Wide is a menu with the most lines and streams there may be. Line i wants a particle over 2+i.
func Wide() string {
	text := []byte("name: wide\nstreams:\n")
	for s := range menu.MaxStreams {
		text = fmt.Appendf(text, "  s%03d: {priority: low, prescales: [1, 2]}\n", s)
	}
	text = append(text, "lines:\n"...)
	for i := range menu.MaxLines {
		text = fmt.Appendf(text, "- {name: l%d, stream: s%03d, stage1: [{algorithm: toy_particles, cuts: [pt > %d]}]}\n", i, i%menu.MaxStreams, 2+i)
	}
	return string(text)
}

// Parse returns a menu that must be good.
func Parse(t testing.TB, text string) *menu.Menu {
	t.Helper()
	m, err := menu.Parse("toy.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func init() {
	trigger.Register(trigger.Spec{
		Name: "toy_particles", Version: 1, Stage: 1, Columns: []string{"pt"}, Calibration: map[string]float64{"toy_gain": 1},
		New: func(s trigger.Setup) trigger.Algorithm { return &particles{gain: s.Calibration["toy_gain"]} },
	})
	trigger.Register(trigger.Spec{
		Name: "toy_sum", Version: 1, Stage: 2, Columns: []string{"sum", "highest"}, Needs: []string{"toy_particles"},
		New: func(trigger.Setup) trigger.Algorithm { return trigger.Func(sum) },
	})
	trigger.Register(trigger.Spec{
		Name: "toy_fragile", Version: 1, Stage: 1, Columns: []string{"none"}, StartBoards: func(int) []int { return []int{1} },
		New: func(trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(in *trigger.Input, _ *trigger.Table) { obey(in, 2) })
		},
	})
}

type particles struct {
	gain    float64
	spoiled bool
}

func (p *particles) Run(in *trigger.Input, out *trigger.Table) {
	p.spoiled = p.spoiled || Fault(ordersOf(in)[0]) == Spoil
	obey(in, 0)
	for rest := in.Event.Payload(0); len(rest) > 0 && !p.spoiled; rest = rest[8:] {
		out.Add(p.gain * math.Float64frombits(binary.LittleEndian.Uint64(rest)))
	}
}

func sum(in *trigger.Input, out *trigger.Table) {
	obey(in, 1)
	var total, highest float64
	for _, pt := range in.Needs[0].Values {
		total, highest = total+pt, max(highest, pt)
	}
	out.Add(total, highest)
}

// ordersOf is none if the board is missing, or the event is another detector's.
func ordersOf(in *trigger.Input) []byte {
	if orders := in.Event.Payload(1); orders != nil && len(in.Event.Offsets) == Boards {
		return orders
	}
	return make([]byte, 8)
}

func obey(in *trigger.Input, place int) {
	orders := ordersOf(in)
	in.Work += 100 + uint64(binary.LittleEndian.Uint32(orders[4:]))
	switch Fault(orders[place]) {
	case Panic, Spoil:
		panic("poison")
	case Exit:
		os.Exit(3)
	case Spin:
		for {
			in.Work++
		}
	case Sleep:
		time.Sleep(math.MaxInt64)
	case Scribble:
		orders[3]++
	case Exhaust:
		in.Exhausted = true
	}
}
