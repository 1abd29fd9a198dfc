package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
)

// A pkg is a Go package that has tests. Its folders are relative to the repository's root.
type pkg struct{ module, dir, importPath string }

// binaryName is the name that `go test -c` gives the package's test binary.
func (p pkg) binaryName() string { return path.Base(p.importPath) + ".test" }

// findPackages lists the packages with tests in every module of the repository. It also downloads the modules'
// dependencies, since a test in a network namespace cannot.
func findPackages(ctx context.Context) (found []pkg, err error) {
	files, err := output(ctx, "git", "ls-files", "*go.mod", ":!.ci")
	if err != nil {
		return nil, err
	}
	for file := range strings.FieldsSeq(files) {
		module := filepath.Dir(file)
		if _, err := output(ctx, "go", "-C", module, "mod", "download"); err != nil {
			return nil, err
		}
		const format = "{{if or .TestGoFiles .XTestGoFiles}}{{.Module.Path}} {{.ImportPath}}{{end}}"
		listed, err := output(ctx, "go", "-C", module, "list", "-e", "-f", format, "./...")
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(listed) {
			modulePath, importPath, _ := strings.Cut(strings.TrimSpace(line), " ")
			found = append(found, pkg{module, path.Join(module, strings.TrimPrefix(importPath, modulePath)), importPath})
		}
	}
	return found, nil
}

func output(ctx context.Context, command ...string) (string, error) {
	text, err := exec.CommandContext(ctx, command[0], command[1:]...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %w\n%s", strings.Join(command, " "), err, exit.Stderr)
	}
	return string(text), err
}

// batches divides packages into groups that one `go test -c` can build: those of one module whose binaries have
// different names.
func batches(packages []pkg) (groups [][]pkg) {
	type key struct {
		module string
		nth    int // how many earlier packages of the module have the same binary name
	}
	namesakes, groupOf := map[string]int{}, map[key]int{}
	for _, p := range packages {
		name := path.Join(p.module, p.binaryName())
		k := key{p.module, namesakes[name]}
		namesakes[name]++
		if _, ok := groupOf[k]; !ok {
			groupOf[k] = len(groups)
			groups = append(groups, nil)
		}
		groups[groupOf[k]] = append(groups[groupOf[k]], p)
	}
	return groups
}

// build compiles the packages' tests, and calls built with each binary. A package that does not compile is reported as
// a failure, and the others go on.
func (s *session) build(ctx context.Context, v variant, packages []pkg, built func(p pkg, binary string)) {
	for i, batch := range batches(packages) {
		// A binary in /dev/shm would count as its processes' shared memory, which a test measures.
		folder := filepath.Join(s.disk, fmt.Sprint("tests", v.buildFlags, "-", i))
		// Like `go test`, this leaves out the debugger's tables, which take longer to link than all the rest.
		command := append([]string{"go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-o", folder + "/"}, strings.Fields(v.buildFlags)...)
		for _, p := range batch {
			command = append(command, p.importPath)
		}
		name := strings.TrimSpace(fmt.Sprintf("%s and %d more %s", batch[0].dir, len(batch)-1, v.buildFlags))
		r := s.runShared(ctx, job{step: "build", name: name, dir: batch[0].module, command: command})
		for _, p := range batch {
			binary := filepath.Join(folder, p.binaryName())
			if _, err := os.Stat(binary); err == nil || r.err == nil {
				built(p, binary)
			}
		}
	}
}
