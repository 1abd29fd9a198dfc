// Incast takes a fill in network namespaces, with each builder behind a port of
// 1 Gbit/s that has a shallow queue, and reports what the ports carried and dropped.
// It needs root. journal/incast-runs.md has the method and the figures.
//
//	go build ./cmd/kestrel && go run ./bench/incast bench/incast/saturated.yaml
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"valmont.example/kestrel/bench/internal/fabric"
	"valmont.example/kestrel/internal/site/scenario"
)

type options struct {
	kestrel              string
	queueKiB, storeKiB   int
	readouts, builders   int
	rate, leastLinkShare float64
	keep                 bool
}

func main() {
	var o options
	flag.StringVar(&o.kestrel, "kestrel", "./kestrel", "the `program` to test")
	flag.IntVar(&o.queueKiB, "queue", 128, "the queue of each builder's port, in `KiB`")
	flag.IntVar(&o.storeKiB, "store-queue", 0, "put each store behind such a port too, with a queue of so many `KiB`")
	flag.IntVar(&o.readouts, "readouts", 0, "readout processes, in place of the scenario's")
	flag.IntVar(&o.builders, "builders", 0, "builders, in place of the scenario's")
	flag.Float64Var(&o.rate, "rate", 0, "events a second, in place of the scenario's")
	flag.Float64Var(&o.leastLinkShare, "least", 0, "fail if a port whose builder no step hit carries less than this `share` of its payload rate")
	flag.BoolVar(&o.keep, "keep", false, "keep the cluster's folder")
	flag.Parse()
	if flag.NArg() != 1 {
		fmt.Fprintln(os.Stderr, "usage: incast [FLAGS] SCENARIO")
		flag.PrintDefaults()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o, flag.Arg(0))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "incast:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options, scenarioFile string) (err error) {
	sc, err := scenario.Load(scenarioFile)
	if err != nil {
		return err
	}
	if o.rate > 0 {
		sc.Rate = o.rate
	}
	if o.readouts > 0 {
		sc.Cluster.Readout = o.readouts
	}
	if o.builders > 0 {
		sc.Cluster.Farm = o.builders
	}
	network, err := fabric.New()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	dir, err := os.MkdirTemp("", "incast")
	if err != nil {
		return err
	}
	if o.keep {
		fmt.Println("The cluster is in", dir)
	} else {
		defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	}
	c, err := newCluster(o, sc, network, dir)
	if err != nil {
		return err
	}
	measured, err := c.fill(ctx)
	if err != nil {
		return err
	}
	measured.print(os.Stdout)
	return measured.check(o.leastLinkShare)
}
