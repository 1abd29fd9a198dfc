// Command watch reads a run that someone else feeds, and checks that the answers keep Kestrel's promises.
// It exits 0 if they did, 1 if one was broken, and 2 if it could not tell. See ../README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

func main() {
	var w watcher
	flag.StringVar(&w.binary, "kestrel", "kestrel", "the `program` to ask")
	dir := flag.String("dir", "", "`folder` of a local cluster")
	site := flag.String("site", "", "`file` that lists a site's machines")
	path := flag.String("record", "watch.jsonl.gz", "`file` for the record; one that exists is continued")
	flag.IntVar(&w.run, "run", 0, "run `number` (default: the record's, or else the newest)")
	flag.DurationVar(&w.every, "every", 500*time.Millisecond, "pause between rounds of polls")
	flag.DurationVar(&w.startWait, "start-wait", 20*time.Minute, "how long to wait for the run to begin")
	flag.DurationVar(&w.goneAfter, "gone-after", 30*time.Second, "silence after which the cluster counts as gone")
	flag.DurationVar(&w.patience, "patience", 90*time.Second, "how long to wait for a command, or for repairs after the drain")
	storeFaults := flag.Bool("store-faults", false, "allow events on one rack, until the last reading")
	onlyJudge := flag.Bool("judge", false, "only judge the record")
	flag.Parse()

	var err error
	switch {
	case *onlyJudge:
	case (*dir == "") == (*site == ""):
		err = errors.New("give one of --dir and --site")
	default:
		w.where = "--dir=" + *dir
		if *site != "" {
			w.where = "--site=" + *site
		}
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err = w.watch(ctx, *path)
		stop()
	}
	j := newJudge(*storeFaults)
	if err == nil {
		err = readRecord(*path, j.see)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "watch:", err)
		os.Exit(2)
	}
	j.finish()
	os.Exit(j.report(os.Stdout))
}
