package reco_test

import (
	"crypto/sha256"
	"fmt"
	"go/scanner"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/builtin"
	"valmont.example/kestrel/trigger"
)

// sourceFolders have the code on which the built-in algorithms' rows depend.
var sourceFolders = []string{".", "../exact", "../../../detector"}

// sourceHash covers the tokens of that code, so comments and layout do not count.
func sourceHash(t *testing.T) string {
	hash := sha256.New()
	for _, folder := range sourceFolders {
		goFiles, _ := filepath.Glob(folder + "/*.go") // the patterns are valid
		assembly, _ := filepath.Glob(folder + "/*.s")
		for _, path := range slices.Concat(goFiles, assembly) {
			if strings.HasSuffix(path, "_test.go") || path == "menu.go" { // which has only the reference menu
				continue
			}
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			var s scanner.Scanner
			s.Init(token.NewFileSet().AddFile(path, -1, len(text)), text, nil, 0)
			for _, kind, literal := s.Scan(); kind != token.EOF; _, kind, literal = s.Scan() {
				_, _ = fmt.Fprintln(hash, kind, literal) // a hash takes all
			}
		}
	}
	return fmt.Sprintf("%.8x", hash.Sum(nil))
}

// A fingerprint shows only the branches that its sample reaches. So no change of the source passes without a decision on
// the versions.
func TestEachChangeOfTheSourceRaisesAVersionOrSaysWhyNot(t *testing.T) {
	const path = "testdata/sources.txt"
	var versions []string
	for _, spec := range trigger.All() {
		if builtin.Has(spec.Name, spec.Version) {
			versions = append(versions, fmt.Sprintf("%s@%d", spec.Name, spec.Version))
		}
	}
	slices.Sort(versions)
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	var last []string
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) >= 2 && fields[0] != "#" {
			if last != nil && fields[1] == last[1] && len(fields) == 2 {
				t.Errorf("%s: source %s raises no version, and does not say why every row stays the same", path, fields[0])
			}
			last = fields[:2]
		}
	}
	if now := []string{sourceHash(t), strings.Join(versions, ",")}; !slices.Equal(last, now) {
		t.Errorf("The built-in algorithms' source has changed. Raise the version of each whose rows can differ on any event. Then add this line to %s:\n%s",
			path, strings.Join(now, " "))
	}
}
