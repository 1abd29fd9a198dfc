package cli

import (
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

func TestTheHistoryKeepsItsOrderAfterAStepBackOfControlsClock(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(1_800_000_000+second, 0) }
	changes := []model.Change{{Seq: 1, Time: at(100), Action: "mask"}, {Seq: 2, Time: at(110), Action: "hold"}, {Seq: 3, Time: at(50), Action: "resume"}, {Seq: 4, Time: at(200), Action: "stop"}}
	alarm := model.AlarmRecord{Alarm: model.Alarm{Name: "stage2_held", Since: at(111)}, Ended: at(51), Acknowledgements: []model.Acknowledgement{{Time: at(49)}}}
	var got []string
	for _, row := range historyRows(changes, []model.AlarmRecord{alarm}) {
		if got = append(got, row.Action); row.Seq == 3 && !row.Time.Equal(at(50)) {
			t.Errorf("a change is given the time %v", row.Time)
		}
	}
	if want := "mask, hold, resume, alarm start, acknowledge, alarm end, stop"; strings.Join(got, ", ") != want {
		t.Errorf("the history is %v, want %s", got, want)
	}
}
