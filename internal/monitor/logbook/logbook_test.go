package logbook

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// rig is a logbook with its stored records and its clock.
type rig struct {
	*testing.T
	*Logbook
	stored map[string][]byte
	now    time.Time
}

func newRig(t *testing.T) *rig {
	r := &rig{T: t, stored: map[string][]byte{}, now: time.Unix(1_800_000_000, 0)}
	r.elect()
	return r
}

func (r *rig) get(key string) ([]byte, error) { return r.stored[key], nil }

func (r *rig) elect() {
	var err error
	if r.Logbook, err = Open(r.get, r.now); err != nil {
		r.Fatal(err)
	}
}

// raise has the alarms raised for so many seconds, and returns them as they were last shown.
func (r *rig) raise(seconds int, alarms ...model.Alarm) []model.Alarm {
	for range seconds {
		r.now = r.now.Add(time.Second)
		r.Alarms(alarms, r.now)
		maps.Copy(r.stored, r.Changes())
	}
	return alarms
}

func TestTwelveHoursOutliveLeadersInAFixedRoom(t *testing.T) {
	r := newRig(t)
	var bytes [3]int
	for day := range bytes {
		for s := 0; s < 24*3600; s += 5 {
			r.now = r.now.Add(5 * time.Second)
			live := 1.0
			if s == 18*3600 {
				live = 0.25
			}
			r.Sample(map[string]float64{"live": live}, r.now)
			r.Alarms([]model.Alarm{{Name: fmt.Sprintf("flapping_%05d", s)}}, r.now)
			maps.Copy(r.stored, r.Changes())
			if s%7000 == 0 {
				r.elect()
			}
		}
		for _, value := range r.stored {
			bytes[day] += len(value)
		}
	}
	if bytes[2] > bytes[0]*101/100 || len(r.stored) != 275 {
		t.Errorf("each day ends with %v bytes, and the last with %d keys", bytes, len(r.stored))
	}
	r.elect()
	points, step := r.Trends(model.MaxPast, r.now)
	var dips []time.Duration
	for _, p := range points {
		if p.Figures["live"] != (model.Extent{1, 1}) {
			dips = append(dips, r.now.Sub(p.Time).Round(10*time.Minute))
		}
	}
	if back := r.now.Sub(points[0].Time); back < model.MaxPast-step || len(points) > mostPoints+1 || !reflect.DeepEqual(dips, []time.Duration{6 * time.Hour}) {
		t.Errorf("%d points go back %v, with dips %v ago", len(points), back, dips)
	}
	if n := len(r.AlarmsSince(time.Time{})); n < 2000 {
		t.Errorf("%d alarms are kept", n)
	}
}

func TestAnAlarmIsOneRecordFromStartToEnd(t *testing.T) {
	r := newRig(t)
	at := func(severity model.Severity, message, node string) model.Alarm {
		return model.Alarm{Name: "a", Severity: severity, Message: message, Parties: model.Parties(model.PartyNode, node)}
	}
	start := r.now.Add(time.Second)
	r.raise(20, at(model.Warning, "begins", "farm-0"))
	r.raise(3)
	r.raise(2, at(model.Critical, "worst", "farm-1"))
	r.elect()
	r.raise(5) // a new leader does not know yet
	r.raise(2, at(model.Warning, "fades", "farm-1"))
	end := r.now
	r.raise(30)
	r.elect()
	got := r.AlarmsSince(start)
	if len(got) != 1 || !got[0].Since.Equal(start) || !got[0].Ended.Equal(end) || got[0].Message != "worst" || len(got[0].Parties) != 2 {
		t.Fatalf("the records are %+v", got)
	}
	if got = r.AlarmsSince(r.now); len(got) != 0 {
		t.Fatalf("since its end there are %+v", got)
	}
}

func TestARecordHasTheHighestRateThatItsAlarmCost(t *testing.T) {
	r := newRig(t)
	for _, rate := range []float64{300, 2000, 40} {
		r.raise(2, model.Alarm{Name: "a", Severity: model.Critical, Message: fmt.Sprint(rate), EventsPerS: rate})
	}
	if got := r.AlarmsSince(time.Time{}); len(got) != 1 || got[0].Message != "2000" {
		t.Errorf("the records are %+v", got)
	}
}

func TestAnAcknowledgementHoldsUntilTheAlarmEndsOrGetsWorse(t *testing.T) {
	one := model.Alarm{Name: "a", Severity: model.Warning, Parties: model.Parties(model.PartyBoard, 1)}
	for name, c := range map[string]struct {
		between func(*rig)
		then    model.Alarm
		want    string
	}{
		"same":        {func(*rig) {}, one, "ada"},
		"election":    {func(r *rig) { r.elect(); r.raise(5) }, one, "ada"},
		"ended":       {func(r *rig) { r.raise(1) }, one, ""},
		"other party": {func(*rig) {}, model.Alarm{Name: "a", Severity: model.Warning, Parties: model.Parties(model.PartyBoard, 2)}, ""},
		"critical":    {func(*rig) {}, model.Alarm{Name: "a", Severity: model.Critical, Parties: one.Parties}, ""},
	} {
		r := newRig(t)
		if r.raise(20, one); r.Acknowledge("b", "ada", r.now) || !r.Acknowledge("a", "ada", r.now) {
			t.Fatal("only a raised alarm can be acknowledged")
		}
		r.raise(1, one)
		c.between(r)
		if got := r.raise(1, c.then)[0].AcknowledgedBy; got != c.want {
			t.Errorf("%s: acknowledged by %q, want %q", name, got, c.want)
		}
	}
}

func TestVersion1IsRead(t *testing.T) {
	r := newRig(t)
	var records map[string]json.RawMessage
	text, err := os.ReadFile("testdata/v1.json")
	if err = errors.Join(err, json.Unmarshal(text, &records)); err != nil {
		t.Fatal(err)
	}
	for key, record := range records {
		r.stored[key] = record
	}
	r.elect()
	points, _ := r.Trends(time.Hour, r.now)
	alarms := r.AlarmsSince(time.Time{})
	if len(points) != 1 || points[0].Figures["live"] != (model.Extent{0.5, 1}) ||
		len(alarms) != 2 || alarms[0].Ended.Sub(alarms[0].Since) != time.Minute || alarms[1].AcknowledgedBy != "ada" {
		t.Errorf("read %+v and %+v", points, alarms)
	}
}

func TestOtherRecordsAreUnreadable(t *testing.T) {
	for _, head := range []string{`{`, `{"version":3}`, `{"version":1,"points":5}`} {
		r := newRig(t)
		r.stored[headKey] = []byte(head)
		if _, err := Open(r.get, r.now); !errors.Is(err, ErrUnreadable) {
			t.Errorf("%s: %v", head, err)
		}
	}
}
