package mover

import (
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

func TestBlocksAreFreedByAgeAndForNoMoreRoomThanIsShort(t *testing.T) {
	var run model.RunInfo
	run.Start, run.Block = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), time.Hour
	for name, c := range map[string]struct {
		demand
		want []uint64
	}{
		"nothing is due": {demand{after: new(72 * time.Hour)}, nil},
		"at once":        {demand{after: new(time.Duration)}, []uint64{0, 1, 2, 3, 4, 5}},
		"by age":         {demand{after: new(4 * time.Hour)}, []uint64{0, 1}},
		"by room":        {demand{excess: map[string]int64{"odd": 150}}, []uint64{1, 3}},
		"by both":        {demand{after: new(4 * time.Hour), excess: map[string]int64{"odd": 150}}, []uint64{0, 1, 3}},
	} {
		c.now = run.Start.Add(6 * time.Hour)
		var freed []uint64
		for number := range uint64(6) {
			b := model.Block{Closed: run.Start.Add(time.Duration(number+1) * time.Hour)}
			b.Archive = &model.Source{Segment: segment.ID{Bytes: 100}, Stores: []string{"all", []string{"even", "odd"}[number%2]}}
			if c.horizon(run).Has(number) && c.take(b) {
				freed = append(freed, number)
			}
		}
		if !slices.Equal(freed, c.want) {
			t.Errorf("%s: blocks %v are freed, want %v", name, freed, c.want)
		}
	}
}

func TestAHookThatHangsOrFloodsItsOutputGivesAShortError(t *testing.T) {
	for _, c := range []struct {
		script, want string
		limit        time.Duration
	}{
		{"sleep 1000 & wait", "it took more than", 100 * time.Millisecond},
		{"seq 1000000; echo no such data set; exit 3", "no such data set", time.Minute},
	} {
		err := runProgram(t.Context(), []string{"sh", "-c", c.script}, nil, c.limit)
		if err == nil || !strings.Contains(err.Error(), c.want) || len(err.Error()) > 2*hookOutputBytes {
			t.Errorf("%s gives %v", c.script, err)
		}
	}
}
