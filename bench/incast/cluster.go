package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"valmont.example/kestrel/bench/internal/fabric"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/readout"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/util/pace"
)

// host is one machine of the site. The first has all the readouts and control.
type host struct {
	*fabric.Host
	name string
	role site.Role
}

type cluster struct {
	kestrel  string
	dir      string
	scenario scenario.Scenario
	hosts    []host
}

// newCluster plugs in the hosts, and writes their site file and credentials.
func newCluster(o options, sc scenario.Scenario, network *fabric.Fabric, dir string) (*cluster, error) {
	c := &cluster{kestrel: o.kestrel, dir: dir, scenario: sc}
	var text strings.Builder
	add := func(role site.Role, count, queueKiB int, keys func(index int) string) error {
		fmt.Fprintf(&text, "%s:\n", role)
		for i := range count {
			h, err := network.Add(queueKiB << 10)
			if err != nil {
				return err
			}
			c.hosts = append(c.hosts, host{h, site.Node{Role: role, Index: i}.Name(), role})
			fmt.Fprintf(&text, "  - {hosts: %s, %s}\n", h.Address, keys(i))
		}
		return nil
	}
	if err := errors.Join(
		add(site.Readout, 1, 0, func(int) string { return fmt.Sprint("nodes: ", sc.Cluster.Readout) }),
		add(site.Farm, sc.Cluster.Farm, o.queueKiB, func(int) string { return "workers: 1" }),
		add(site.Store, sc.Cluster.Store, o.storeKiB, func(i int) string { return fmt.Sprint("rack: ", i%sc.Cluster.Racks) }),
	); err != nil {
		return nil, err
	}
	c.hosts[0].name = "readouts"
	fmt.Fprintf(&text, "control:\n  - {hosts: %s, nodes: %d}\nscenario: scenario.yaml\n", c.hosts[0].Address, sc.Cluster.Control)
	beam, err := sc.Marshal()
	return c, errors.Join(err,
		os.WriteFile(c.path("scenario.yaml"), beam, 0o644),
		os.WriteFile(c.path("site.yaml"), []byte(text.String()), 0o644),
		credentials.Create(c.path("credentials")))
}

func (c *cluster) path(names ...string) string { return filepath.Join(c.dir, filepath.Join(names...)) }

// fill runs `kestrel fill` on every host, and reads the ports while the beam is on.
func (c *cluster) fill(ctx context.Context) (*result, error) {
	r := &result{hosts: c.hosts}
	var fills sync.WaitGroup
	watching, over := context.WithCancel(ctx)
	defer over()
	logs := make([][]byte, len(c.hosts))
	for i, h := range c.hosts {
		cmd := h.Command(ctx, c.kestrel, "fill", "--site", c.path("site.yaml"), "--host", h.Address,
			"--report", c.path("report.json"), "--start-wait", "1m", "--patience", "30s")
		if h.role == site.Readout {
			// Hundreds of processes that each expect the whole machine would spend it looking for work.
			cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
		}
		// The verdict is in the report.
		fills.Go(func() { logs[i], _ = cmd.CombinedOutput(); over() })
	}
	watchErr := c.watch(watching, r)
	fills.Wait()
	text, err := os.ReadFile(c.path("report.json"))
	if err != nil || watchErr != nil {
		return nil, fmt.Errorf("%w\n%s", errors.Join(watchErr, err), slices.Concat(logs...))
	}
	if r.drained, err = c.counts(); err != nil {
		return nil, err
	}
	for _, h := range c.hosts {
		metrics, err := node.ReadMetrics(c.path(h.name))
		if err != nil {
			return nil, err
		}
		r.windows = append(r.windows, metrics.Gauges["window_bytes"])
	}
	return r, json.Unmarshal(text, &r.report)
}

// watch reads the counters as the beam starts, as its last phase starts, and as it ends.
func (c *cluster) watch(ctx context.Context, r *result) error {
	start, err := c.beamStart(ctx)
	if err != nil {
		return err
	}
	length, phases := c.scenario.Length(), c.scenario.Beam
	for _, reading := range []struct {
		at   time.Duration
		into *[]fabric.Counts
	}{{0, &r.started}, {length - phases[len(phases)-1].For, &r.steady}, {length, &r.ended}} {
		if !pace.Sleep(ctx, time.Until(start.Add(reading.at))) {
			return errors.New("the fill ended before its beam")
		}
		if *reading.into, err = c.counts(); err != nil {
			return err
		}
	}
	return nil
}

// beamStart waits until the first readout's state file has a run.
func (c *cluster) beamStart(ctx context.Context) (time.Time, error) {
	for pace.Sleep(ctx, 50*time.Millisecond) {
		if state, err := readout.LoadState(c.path("readout-0")); err == nil && len(state.Fills) > 0 {
			return state.Fills[0].Start, nil
		}
	}
	return time.Time{}, errors.New("the run did not start")
}

func (c *cluster) counts() ([]fabric.Counts, error) {
	all, errs := make([]fabric.Counts, len(c.hosts)), make([]error, len(c.hosts))
	var reading sync.WaitGroup
	for i, h := range c.hosts {
		reading.Go(func() { all[i], errs[i] = h.Counts() })
	}
	reading.Wait()
	return all, errors.Join(errs...)
}
