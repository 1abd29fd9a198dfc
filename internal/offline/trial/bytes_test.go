package trial

import (
	"math"
	"strings"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

const keepingText = `name: keeping
streams:
  boards: {priority: protected, keep: {boards: 0}}
  tables: {priority: protected, keep: {tables: [toy_particles]}, whole_one_in: 4}
lines:
  - {name: hard, stream: tables, stage1: ["any(toy_particles, pt > 20)"]}
  - {name: blind, stream: boards, sample: 10}
`

func TestTheBytesOfSummariesWorkedByHand(t *testing.T) {
	m := menutest.Parse(t, keepingText)
	whole := menutest.Parse(t, strings.Replace(keepingText, ", keep: {tables: [toy_particles]}, whole_one_in: 4", "", 1))
	trial, err := New(nil, Menus{Tried: m, Against: whole})
	if err != nil {
		t.Fatal(err)
	}
	c := toyCase(menutest.Event{Pt: []float64{30, 3}})
	trial.Add(t.Context(), Event{Case: c, Weight: 1})
	r, err := trial.Finish()
	if err != nil {
		t.Fatal(err)
	}
	e, _ := event.Parse(c.Data, 1, 1, menutest.Boards)
	const time, head = 8, 3
	all, board, table := float64(len(c.Data)), float64(len(e.Fragment(0))), float64(head+2*8*len(m.KeptTables[0].Columns))
	for what, pair := range map[string][2]float64{
		"the boards' stream": {r.Streams[0].Bytes, (time + board) / 10},
		"the tables' stream": {r.Streams[1].Bytes, time + table + all/4},
		"its line":           {r.Lines[0].Bytes, time + table + all/4},
		"the menu":           {r.Total.Bytes, time + table + all/4 + board/10*3/4},
		"the parked events":  {r.ParkedBytes, all},
		"the change":         {r.Changes.Streams[1].Net.Bytes, time + table + all/4 - all},
	} {
		if math.Abs(pair[0]-pair[1]) > 1e-9 {
			t.Errorf("%s has %v bytes, want %v", what, pair[0], pair[1])
		}
	}
	if !strings.Contains(r.String(), "stream tables") {
		t.Errorf("the comparison does not show that a stream keeps less:\n%s", r)
	}
}
