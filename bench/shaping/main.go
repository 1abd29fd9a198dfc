// Shaping compares ways to get 480 sources' messages through shallow switch ports,
// on the generator's uneven events and with a builder that dies. It moves bytes and
// does nothing else with them. It needs root.
//
//	go run ./bench/shaping -discipline calendar -load 0.6 -fault stop
package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"valmont.example/kestrel/bench/internal/fabric"
	"valmont.example/kestrel/internal/pace"
)

// The disciplines.
const (
	grants   = "grants"   // slices go to the builder with most credit, which grants each source its turn
	calendar = "calendar" // slices go round the builders, and sources push on a timetable made from their mean sizes
	oracle   = "oracle"   // a calendar whose timetable knows every message's size in advance
	push     = "push"     // slices go round the builders, and all sources push at once
)

var (
	discipline  = flag.String("discipline", grants, "grants, calendar, oracle or push")
	builders    = flag.Int("builders", 4, "builders, each behind a port of 1 Gbit/s with a queue of 128 KiB")
	load        = flag.Float64("load", 0.6, "the beam, as a share of what all the ports can carry")
	fill        = flag.Float64("fill", 0.9, "the share of a port's time that a timetable hands out")
	sliceEvents = flag.Int("slice", 232, "events in a slice")
	length      = flag.Duration("for", 5*time.Second, "the length of the beam")
	fault       = flag.String("fault", "kill", "what happens to one builder at half time: kill, stop or none")
	role        = flag.String("role", "", "set for the experiment's own processes: sources, or a builder's number")
	sourcesAt   = flag.String("sources", "", "set for the experiment's own processes")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	switch number, notBuilder := strconv.Atoi(*role); {
	case *role == "":
		err = drive(ctx)
	case notBuilder != nil:
		err = runSources(ctx)
	default:
		err = runBuilder(ctx, number)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "shaping:", err)
		os.Exit(1)
	}
}

// drive makes the network, starts a process on each host, applies the fault and prints one line.
func drive(ctx context.Context) (err error) {
	network, err := fabric.New()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var hosts []*fabric.Host
	var victim *os.Process
	var lines *bufio.Scanner
	for i := -1; i < *builders; i++ {
		name, queueBytes := strconv.Itoa(i), 128<<10
		if i < 0 {
			name, queueBytes = "sources", 0
		}
		h, err := network.Add(queueBytes)
		if err != nil {
			return err
		}
		hosts = append(hosts, h)
		cmd := h.Command(ctx, self, append([]string{"-role", name, "-sources", hosts[0].Address + ":7000"}, os.Args[1:]...)...)
		cmd.Stderr = os.Stderr
		out, err := cmd.StdoutPipe()
		if err = errors.Join(err, cmd.Start()); err != nil {
			return err
		}
		defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
		if victim = cmd.Process; i < 0 {
			lines = bufio.NewScanner(out)
			lines.Scan() // it listens
		}
	}
	return measure(ctx, hosts, victim, lines)
}

// measure follows the lines that the sources print: one just before the beam, and their result.
func measure(ctx context.Context, hosts []*fabric.Host, victim *os.Process, lines *bufio.Scanner) error {
	lines.Scan()
	before, err := total(hosts)
	if err != nil {
		return err
	}
	if sig, ok := map[string]syscall.Signal{"kill": syscall.SIGKILL, "stop": syscall.SIGSTOP}[*fault]; ok && pace.Sleep(ctx, lead+*length/2) {
		if err := victim.Signal(sig); err != nil {
			return err
		}
	}
	var events, bytes, unfinished, seconds, worstMs float64
	lines.Scan()
	if _, err := fmt.Sscan(lines.Text(), &events, &bytes, &unfinished, &seconds, &worstMs); err != nil {
		return fmt.Errorf("the sources gave no result: %w", err)
	}
	after, err := total(hosts)
	c := after.Since(before)
	fmt.Printf("%-8s load %.2f fault %-4s %5.1f MB/s  packets an event %5.1f in %5.1f out  drops %7d  timeouts %5d  worst %5.0f ms  unfinished %.0f\n",
		*discipline, *load, *fault, bytes/seconds/1e6, float64(c.Packets+c.Drops)/events, float64(c.Sent)/events, c.Drops, c.Timeouts, worstMs, unfinished)
	return err
}

// total sums the builders' ports and what the builders sent, with everyone's timeouts.
func total(hosts []*fabric.Host) (sum fabric.Counts, err error) {
	for i, h := range hosts {
		c, err := h.Counts()
		if err != nil {
			return sum, err
		}
		if sum.Timeouts += c.Timeouts; i > 0 {
			sum.Packets, sum.Drops, sum.Sent = sum.Packets+c.Packets, sum.Drops+c.Drops, sum.Sent+c.Sent
		}
	}
	return sum, nil
}
