package cli

import (
	"path/filepath"
	"testing"

	"valmont.example/kestrel/internal/site/scenario"
)

func TestExampleScenariosLoad(t *testing.T) {
	paths, _ := filepath.Glob("../examples/scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("there are none")
	}
	for _, path := range paths {
		if _, err := scenario.Load(path); err != nil {
			t.Error(err)
		}
	}
}
