package view

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

func TestTheLogKeepsItsChangesInOrderAfterAStepBackOfControlsClock(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(1_800_000_000+second, 0) }
	past := PastOf(model.Past{Time: at(120), Span: time.Hour, Changes: []model.Change{{Time: at(110), Action: "hold"}, {Time: at(10), Action: "resume"}}})
	var got []string
	for _, e := range past.Log {
		got = append(got, e.Title)
	}
	if !slices.Equal(got, []string{"resume", "hold"}) || past.Log[0].From != unix(at(10)) || past.From != unix(at(10)) {
		t.Errorf("the past is %+v", past)
	}
}
