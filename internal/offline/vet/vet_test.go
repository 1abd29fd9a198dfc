package vet

import (
	"os"
	"strings"
	"testing"
)

func TestEachBreachIsFoundAndNothingElse(t *testing.T) {
	source, err := os.ReadFile("testdata/algorithm/algorithm.go")
	if err != nil {
		t.Fatal(err)
	}
	findings, err := Packages(t.Context(), ".", "./testdata/algorithm")
	if err != nil {
		t.Fatal(err)
	}
	found := map[int]string{}
	for _, f := range findings {
		found[f.Line] += f.Problem
	}
	for i, line := range strings.Split(string(source), "\n") {
		_, want, wanted := strings.Cut(line, "// want ")
		if got := found[i+1]; wanted != (got != "") || !strings.Contains(got, want) {
			t.Errorf("%s: %q", strings.TrimSpace(line), got)
		}
	}
}

func TestAPackageWithNoAlgorithmIsNoAllClear(t *testing.T) {
	if _, err := Packages(t.Context(), ".", "."); err == nil {
		t.Error("it passed")
	}
}
