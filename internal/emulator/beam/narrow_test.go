package beam

import (
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/site/scenario"
)

func TestOneBoardCanBeGeneratedWithNoMenu(t *testing.T) {
	sc := scenario.Default()
	sc.Menu.None = true
	sc.Detector = scenario.Detector{Boards: 1, EventBytes: 250, HotBoards: scenario.HotBoards{Factor: 1}}
	src, err := NewSource(sc, 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	if _, whole := event.Parse(src.Append(nil, 1, 7, 0), 1, 7, 1); !whole || src.MeanBytes() < 225 || src.MeanBytes() > 275 {
		t.Errorf("whole: %v; the mean record has %.0f bytes", whole, src.MeanBytes())
	}
}
