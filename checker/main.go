// Command checker tests Kestrel's promises from outside. See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"valmont.example/kestrel-checker/drive"
	"valmont.example/kestrel-checker/judge"
	"valmont.example/kestrel-checker/record"
)

func main() {
	c := drive.Defaults()
	flag.StringVar(&c.Binary, "kestrel", "kestrel", "the `program` to check")
	flag.StringVar(&c.Dir, "dir", "", "a new `folder` for the cluster, its logs and the record (default: a temporary one, kept on failure)")
	flag.StringVar(&c.Site, "site", "", "feed and record the running site of this `file`, with operators' commands but no faults")
	flag.StringVar(&c.BoardKey, "board-key", "", "that site's key `file` (default: credentials/board.key beside the site file)")
	flag.Uint64Var(&c.Seed, "seed", 0, "fixes the events and the faults (default: a random one)")
	flag.IntVar(&c.Rate, "rate", c.Rate, "events a second")
	flag.DurationVar(&c.For, "for", c.For, "length of the beam")
	flag.IntVar(&c.EventBytes, "event-bytes", c.EventBytes, "mean size of an event")
	flag.Float64Var(&c.Signal, "signal", c.Signal, "share of events that pass stage one")
	flag.Float64Var(&c.Flawed, "flawed", c.Flawed, "share of events with a damaged, missing, repeated or foreign fragment")
	flag.Float64Var(&c.Failing, "failing", c.Failing, "share of events that make an algorithm panic or exit")
	flag.StringVar((*string)(&c.Drill), "drill", "", fmt.Sprint("the rarest fault, one of ", drive.Drills, " (default: by the seed)"))
	flag.StringVar((*string)(&c.Way), "way", "", "feed every readout by ring, tcp, lanes or v1 (default: by the seed)")
	flag.Func("steps", "keep only the faults and commands with these `numbers` in the log, such as 2,7; 0 keeps none", func(list string) error {
		return json.Unmarshal([]byte("["+list+"]"), &c.Steps)
	})
	flag.BoolVar(&c.Cuts, "cuts", false, "also cut the network, which needs nft and root")
	flag.BoolVar(&c.Power, "power", false, "killed nodes lose what they have not synced, which needs mkfs.ext4, loop devices and root")
	flag.BoolVar(&c.Probes, "probes", c.Probes, "add further clients, and hold the site to time limits for its progress")
	flag.BoolVar(&c.Summaries, "summaries", c.Summaries, "add streams that keep summaries, which need site version 3")
	flag.IntVar(&c.Boards, "boards", c.Boards, "boards of the detector, without --site")
	flag.IntVar(&c.Readouts, "readouts", c.Readouts, "readout nodes, 3 to 90, without --site")
	flag.IntVar(&c.Farms, "farms", c.Farms, "farm nodes, 1 to 100, without --site")
	flag.IntVar(&c.BufferBytes, "buffer-bytes", c.BufferBytes, "room for parked events on each store, without --site; a small one raises prescales")
	flag.DurationVar(&c.Patience, "patience", c.Patience, "how long to wait for a command, the drain or a repair")
	tapes := flag.String("tapes", "", "a `folder` on a disk for transferred runs, which is needed if --dir is in memory")
	saved := flag.String("judge", "", "only judge the record in this `file`")
	flag.Parse()
	if c.Seed == 0 {
		c.Seed = 1 + rand.Uint64N(1e6)
	}

	var err error
	if *saved != "" {
		err = judgeFile(*saved)
	} else {
		err = check(c, *tapes)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "checker:", err)
		os.Exit(1)
	}
}

func check(c drive.Config, tapes string) (err error) {
	switch {
	case c.Rate < 1 || c.For < time.Second:
		return errors.New("--rate must be at least 1, and --for at least 1s")
	case c.Readouts < 3 || c.Readouts > 90 || c.Farms < 1 || c.Farms > 100:
		return errors.New("--readouts must be from 3 to 90, and --farms from 1 to 100")
	case c.Drill != "" && !slices.Contains(drive.Drills, c.Drill):
		return fmt.Errorf("--drill must be one of %v", drive.Drills)
	case !slices.Contains([]record.Way{"", record.Ring, record.Packets, record.Lanes, record.Version1}, c.Way), c.Way == record.Ring && c.Site != "":
		return errors.New("--way must be tcp, lanes, v1 or, without --site, ring")
	}
	temporary := c.Dir == ""
	if temporary {
		c.Dir, err = os.MkdirTemp("", "kestrel-checker-")
	} else {
		err = os.Mkdir(c.Dir, 0o755)
	}
	if err != nil {
		return err
	}
	if tapes != "" {
		if c.Tape, err = os.MkdirTemp(tapes, "kestrel-tape-"); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(c.Tape)) }()
	}
	fmt.Printf("seed %d, in %s\n", c.Seed, c.Dir)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	runs, err := drive.Run(ctx, c)
	if err != nil {
		return err
	}
	if err := errors.Join(record.Save(filepath.Join(c.Dir, "record.json.gz"), runs), report(runs)); err != nil || !temporary {
		return err
	}
	return os.RemoveAll(c.Dir)
}

func judgeFile(path string) error {
	runs, err := record.Load(path)
	if err != nil {
		return err
	}
	return report(runs)
}

func report(runs []*record.Record) (err error) {
	for _, r := range runs {
		verdict := judge.Judge(r)
		fmt.Printf("fill %d: %v", r.Beam.Run, verdict)
		if len(verdict.Broken) > 0 {
			err = errors.Join(err, fmt.Errorf("fill %d of seed %d broke %d promises", r.Beam.Run, runs[0].Beam.Seed, len(verdict.Broken)))
		}
	}
	return err
}
