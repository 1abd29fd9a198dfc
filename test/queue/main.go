// Queue runs all of Kestrel's checks on one machine, as fast as its cores allow. The script .ci/run starts it from
// the repository's root, and docs/testing.md describes it.
//
// It works in two phases. First, everything that does not depend on the clock shares all the cores: the builds, the
// linters and the simulation. Then the other tests run from one queue, each on cores of its own and, if the user is
// root, in a network namespace of its own. Nothing is retried, and a failure does not stop the rest.
//
// Usage:
//
//	queue [-run REGEXP] [-logs FOLDER] [STEP...]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"
)

func main() {
	only := flag.String("run", "", "run only the jobs whose names match this `regexp`")
	logs := flag.String("logs", "", "keep the output of every job in this `folder`")
	flag.Parse()
	if err := run(flag.Args(), *only, *logs); err != nil {
		if !errors.Is(err, errFailed) {
			fmt.Fprintln(os.Stderr, "queue:", err)
		}
		os.Exit(1)
	}
}

// errFailed means that the report has already said what failed.
var errFailed = errors.New("some checks failed")

func run(names []string, only, logs string) error {
	chosen, err := chooseSteps(names)
	if err != nil {
		return err
	}
	wanted, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	m, err := newMachine(logs)
	if err != nil {
		return err
	}
	defer m.close()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()

	s := &session{machine: m, wanted: wanted, report: newReport(os.Stdout)}
	if err := s.prepare(ctx, chosen); err != nil {
		return err
	}
	s.runQueue(ctx, chosen)
	if passed := s.report.close(); ctx.Err() != nil {
		return errors.New("interrupted")
	} else if !passed {
		return errFailed
	}
	return nil
}
