package logbook

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// Each step lasts a second, and loses 1,000 events if it has boards. An alarm shows a loss a second after the counts do.
func TestEachBoardsLossHasARecordOfItsOwn(t *testing.T) {
	type spell struct {
		seconds int
		boards  []int
	}
	for name, c := range map[string]struct {
		spells []spell
		want   string
	}{
		"after a gap":       {[]spell{{8, []int{3}}, {4, nil}, {5, []int{7}}}, "[board 3] 8000; [board 7] 5000; "},
		"the same again":    {[]spell{{8, []int{3}}, {4, nil}, {5, []int{3}}}, "[board 3] 13000; "},
		"one joins":         {[]spell{{12, []int{3}}, {5, []int{3, 7}}, {5, []int{7}}}, "[board 3 board 7] 22000; "},
		"boards take turns": {[]spell{{1, []int{3}}, {1, []int{7}}, {1, []int{9}}}, "[board 3 board 7 board 9] 3000; "},
	} {
		now := time.Unix(1e9, 0)
		b := New(now)
		var shown []int
		for _, s := range append(c.spells, spell{30, nil}) {
			for range s.seconds {
				var raised []model.Alarm
				var costs []Cost
				if now = now.Add(time.Second); shown != nil {
					raised = []model.Alarm{{Name: "incomplete", Parties: model.Parties(model.PartyBoard, shown...)}}
				}
				if shown = s.boards; shown != nil {
					costs = []Cost{{Alarm: "incomplete", Lost: 1000, From: now.Add(-time.Second), To: now}}
				}
				b.Alarms(raised, now, costs...)
			}
		}
		got := ""
		for _, r := range b.AlarmsSince(time.Time{}) {
			got += fmt.Sprintf("%v %d; ", r.Parties, r.Lost)
		}
		if got != c.want {
			t.Errorf("%s: the records are %s", name, got)
		}
	}
}
