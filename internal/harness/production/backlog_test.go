package production

import (
	"encoding/gob"
	"errors"
	"flag"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

var (
	backlogLength = flag.Duration("backlog", 72*time.Hour, "the beam time that waits for stage two in BenchmarkDeepBacklog")
	backlogFile   = flag.String("image", "", "a file in which BenchmarkDeepBacklog keeps its backlog for the next time, whatever -backlog then says")
	fullLoad      = flag.Bool("full-load", true, "whether BenchmarkDeepBacklog has all nodes and a beam, which needs about 12 cores, or only the stores and 120 tasks a second")
)

// deepBacklog parks a backlog, or reads the one that was parked before.
func deepBacklog(b *testing.B) (image backlogImage) {
	if file, err := os.Open(*backlogFile); err == nil {
		must(0, errors.Join(gob.NewDecoder(file).Decode(&image), file.Close()))
		return image
	}
	defer debug.SetGCPercent(debug.SetGCPercent(200))
	if image = parkBacklog(b, *backlogLength); *backlogFile != "" {
		file := must(os.Create(*backlogFile))
		must(0, errors.Join(gob.NewEncoder(file).Encode(image), file.Close()))
	}
	return image
}

// BenchmarkParkBacklog only makes the file that -image names.
func BenchmarkParkBacklog(b *testing.B) { deepBacklog(b) }

// BenchmarkDeepBacklog gives three real control members days of production's backlog. It times a recovery on empty
// disks, and then kills the leader while stage two works on the backlog and the beam adds to it.
func BenchmarkDeepBacklog(b *testing.B) {
	*speed = 1
	l, members := restoreBacklog(b, deepBacklog(b)).recoverOnEmptyDisks(b)
	client := nodeapi.NewClient(l.site, l.creds, site.Node{})
	must(0, client.HoldStageTwo(l.ctx, false))
	if *fullLoad {
		metrics := usualMetrics()
		for _, n := range slices.Concat(l.site.Of(site.Readout), l.site.Of(site.Farm)) {
			l.startNode(n, metrics)
		}
		for _, n := range l.site.Of(site.Store) {
			l.startHeartbeats(n, metrics)
		}
		l.startBeam(b, client)
		time.Sleep(warmUp + 20*time.Second) // by then a page has been loaded
	} else {
		for _, n := range l.site.Of(site.Farm)[:30] {
			l.commitQuickly(n)
		}
		time.Sleep(10 * time.Second)
	}
	before := must(client.Status(l.ctx))
	peak := peakMB(members[before.Leader])
	l.timeTakeover(b, client, members[before.Leader])
	after := must(client.Status(l.ctx))
	b.ReportMetric(max(peak, peakMB(members[after.Leader])), "leader-peak-MB")
	b.ReportMetric(databaseMB(l.site.NodeDir(l.site.Of(site.Control)[0])), "etcd-MB")
	b.Logf("the backlog went from %+v to %+v", before.Backlog, after.Backlog)
	if after.Storage.Gone > 0 || after.Backlog.Segments < before.Backlog.Segments-10_000 {
		b.Errorf("the new leader has lost segments: %+v", after.Storage)
	}
}

// timeTakeover kills the leader, and reports when each service is back.
func (l *load) timeTakeover(b *testing.B, client *nodeapi.Client, leader int) {
	must(0, syscall.Kill(leader, syscall.SIGKILL))
	killed, leases := time.Now(), l.metrics.Counter("leases")
	time.Sleep(100 * time.Millisecond) // for the replies that the old leader had sent
	leasesBefore := leases.Value()
	var mu sync.Mutex
	var waiting sync.WaitGroup
	for unit, isBack := range map[string]func() bool{
		"status-s":    func() bool { _, err := client.Status(l.ctx); return err == nil },
		"command-s":   func() bool { return client.HoldStageTwo(l.ctx, false) == nil },
		"stage-two-s": func() bool { return leases.Value() >= leasesBefore+120 }, // a second's work at production's rate
		"checked-s":   func() bool { s, err := client.Status(l.ctx); return err == nil && s.Storage.AllClear(0) },
	} {
		waiting.Go(func() {
			for !isBack() {
				time.Sleep(100 * time.Millisecond)
			}
			mu.Lock()
			defer mu.Unlock()
			b.ReportMetric(time.Since(killed).Seconds(), unit)
		})
	}
	waiting.Wait()
}

func TestControlKeepsOnlyTheEndsOfABacklog(t *testing.T) {
	if testing.Short() {
		t.Skip("it offers the ledger 90,000 segments")
	}
	const length = 12 * time.Minute
	size := func(image backlogImage) (bytes int) {
		for key, value := range image.Records {
			bytes += len(key) + len(value)
		}
		return bytes
	}
	image := parkBacklog(t, length)
	// Two pages' worth of segments, and one that is still filling, have records of about 100 bytes.
	if len(image.Pages) < 8 || size(image) > 3<<20 {
		t.Fatalf("%v of backlog make %d pages, and %d bytes in control", length, len(image.Pages), size(image))
	}
	f := restoreBacklog(t, image)
	if status := f.serve(); status.Backlog.Segments < int(length.Seconds())*spanSegments/spanBlocks || !status.Storage.Sound(0) {
		t.Errorf("a new leader finds %+v and %+v", status.Backlog, status.Storage)
	}
}
