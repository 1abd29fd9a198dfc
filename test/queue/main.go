// Queue runs all of Kestrel's checks on one machine, as fast as its cores allow. The script .ci/run starts it from
// the repository's root, and docs/testing.md describes it.
//
// It first builds everything. The tests that read the real clock then run from one queue, each on cores of its own and,
// if the user is root, in a network namespace of its own. The linters, the simulation and the other tests run meanwhile,
// on the time that those leave idle. Nothing is retried, and a failure does not stop the rest.
//
// Usage:
//
//	queue [-run REGEXP] [-logs FOLDER] [-costs FILE] [STEP...]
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
	costsFile := flag.String("costs", "", "write what each job took to this `file`, in the form of test/queue/costs.tsv")
	flag.Parse()
	if err := run(flag.Args(), *only, *logs, *costsFile); err != nil {
		if !errors.Is(err, errFailed) {
			fmt.Fprintln(os.Stderr, "queue:", err)
		}
		os.Exit(1)
	}
}

// errFailed means that the report has already said what failed.
var errFailed = errors.New("some checks failed")

func run(names []string, only, logs, costsFile string) error {
	chosen, err := chooseSteps(names)
	if err != nil {
		return err
	}
	wanted, err := regexp.Compile(only)
	if err != nil {
		return err
	}
	known, err := parseCosts(recordedCosts)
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

	s := &session{machine: m, wanted: wanted, costs: known, report: newReport(os.Stdout)}
	if err := s.prepare(ctx, chosen); err != nil {
		return err
	}
	s.runQueue(ctx, chosen)
	passed := s.report.close()
	if costsFile != "" {
		if err := os.WriteFile(costsFile, []byte(s.report.costs.String()), 0o644); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return errors.New("interrupted")
	} else if !passed {
		return errFailed
	}
	return nil
}
