package menu_test

import (
	"fmt"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
)

func TestADeepFormulaIsRefusedOnTheWayDown(t *testing.T) {
	var chain strings.Builder
	for i := range 60 {
		fmt.Fprintf(&chain, "  d%d: '%sd%d'\n", i, strings.Repeat("-", 4000), i+1)
	}
	_, err := menu.Parse("m", []byte(oneRequirement("define:\n"+chain.String()+"  d60: count(toy_particles)\n", "d0 > 1")))
	if err == nil || !strings.Contains(err.Error(), "in d0: it has more than 512 terms") {
		t.Errorf("got %.200v", err)
	}
}
