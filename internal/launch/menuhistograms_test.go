package launch

import (
	"testing"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site/scenario"
)

func TestAScenariosHistogramsAreHalfOfEachStage(t *testing.T) {
	for _, count := range []int{200, histogram.MaxHistograms} {
		sc := scenario.Scenario{Menu: scenario.Mix{Summaries: count > 200}}
		plain := menutest.Parse(t, string(MenuText(sc, 1)))
		sc.Menu.Histograms = count
		m := menutest.Parse(t, string(MenuText(sc, 1)))
		text, _ := m.WatchText()
		watch, err := menu.ParseWatch(text)
		if err != nil {
			t.Fatal(err)
		}
		var inStage [3]int
		for _, s := range watch.Specs {
			inStage[s.Stage]++
		}
		if m.Version != plain.Version || inStage != [3]int{0, count / 2, count / 2} {
			t.Errorf("the version is %s for %s, and the stages have %v", m.Version, plain.Version, inStage[1:])
		}
	}
}
