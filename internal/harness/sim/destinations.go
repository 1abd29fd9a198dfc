package sim

// This file has the destinations of a schedule with movers: their faults, and the checks of what is freed into them.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// destinations is the two folders of a site's policy. Blocks are freed into the first.
type destinations struct {
	*world
	bubble   bubble
	nodesDir string
	mounts   [2]*destinationMount
	// due is when the policy lets a mover begin to free each archive, by the name of its file.
	due map[string]time.Time
}

// destinationMount is a disk that belongs at a path.
type destinationMount struct {
	path, disk string // they differ while it is not mounted
	// excused names the files that were harmed once they were due. A mover may have read them back just before.
	excused map[string]bool
	harmed  bool // some file has been
}

// playWithMovers plays a seed's ordinary schedule with movers, and with their destinations in an empty folder. It must be
// called in a bubble of testing/synctest.
func playWithMovers(seed uint64, menus []model.Menu, dir string, trace io.Writer) (Outcome, error) {
	defer time.Sleep(healWithin) // for the movers' goroutines to end
	return play(seed, trace, func(w *world) {
		d := &destinations{world: w, nodesDir: filepath.Join(dir, "nodes"), due: map[string]time.Time{}}
		w.transferPolicy = site.Transfer{FreeAfter: new(pick(w, 0, 4*time.Second, 8*time.Second))}
		for i := range d.mounts {
			path := filepath.Join(dir, fmt.Sprint("tape-", i))
			d.mounts[i] = &destinationMount{path: path, disk: path, excused: map[string]bool{}}
			w.transferPolicy.To = append(w.transferPolicy.To, site.Destination{URL: "file://" + path})
		}
		w.menus, w.family, w.noAftermath, w.leftToMovers = menus, ordinary, true, d.unfinished
		w.build()
		for _, m := range w.stores { // the folder may be in memory, which is fit only if the stores are too
			d.must(os.MkdirAll(filepath.Join(d.nodesDir, m.node.Name()), 0o700))
		}
		d.addMovers()
		w.drawFaults()
		d.drawFaults()
		w.drawCommands()
		w.after(time.Second, d.keepTrusting)
	})
}

func (d *destinations) must(err error) {
	if err != nil {
		d.failf("the test's own folder: %v", err)
	}
}

func (d *destinations) drawFaults() {
	w := d.world
	anyMount := func() *destinationMount { return pick(w, d.mounts[:]...) }
	harm := func(pattern string, all bool, spoil func(path string) error) func(*world, time.Duration) {
		return func(_ *world, lasts time.Duration) { d.harm(anyMount(), pattern, all, spoil, lasts) }
	}
	kinds := []fault{
		{"copy deleted", harm("*.seg", false, os.Remove)},
		{"copy altered", harm("*.seg", false, flipABit)},
		{"copy altered", harm("*.seg", false, flipABit)},
		{"copy cut short", harm("*.seg", false, func(path string) error { return os.Truncate(path, 1) })},
		{"manifest deleted", harm(destination.ManifestName, false, os.Remove)},
		{"manifest altered", harm(destination.ManifestName, false, flipABit)},
		{"destination purged", harm("*", true, os.Remove)},
		{"destination unmounted", func(_ *world, lasts time.Duration) { d.unmount(anyMount(), lasts) }},
		{"mover crashed", func(_ *world, lasts time.Duration) { pick(w, w.movers...).crash(2*lasts, false) }},
		{"mover paused", func(_ *world, lasts time.Duration) { pick(w, w.movers...).pause(2 * lasts) }},
	}
	for range 1 + w.random.IntN(6) {
		w.plan(pick(w, kinds...), w.between(4*time.Second, w.beam+10*time.Second), w.between(time.Second, longestFault))
	}
}

func flipABit(path string) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	data[len(data)/2] ^= 1
	return os.WriteFile(path, data, 0o600)
}

// harm spoils one or all of the matching files of the runs. Those that may be only copies are put back after a while.
func (d *destinations) harm(m *destinationMount, pattern string, all bool, spoil func(string) error, lasts time.Duration) {
	files, _ := fs.Glob(os.DirFS(m.disk), "run-*/"+pattern) // the pattern is valid
	if !all && len(files) > 0 {
		files = []string{pick(d.world, files...)}
	}
	for _, file := range files {
		name := filepath.Base(file)
		d.logf("%s in %s is harmed", file, m.path)
		d.must(spoil(filepath.Join(m.disk, file)))
		m.harmed = true
		due, isArchive := d.due[name]
		if !isArchive {
			continue
		} else if epoch.Add(d.now + time.Second).Before(due) { // the clocks differ by less
			d.seen["copy harmed before it was due"]++
			continue
		}
		if m.excused[name] = true; m == d.mounts[0] {
			d.after(lasts, func() { d.must(os.WriteFile(filepath.Join(m.disk, file), d.archive(name), 0o600)) })
		}
	}
}

// unmount leaves a bare mount point, unless the site does not know the destination yet and would take that for it.
func (d *destinations) unmount(m *destinationMount, lasts time.Duration) {
	if m.disk != m.path || len(d.checker.told) == 0 || d.checker.told[0].CopiedBlocks == nil || *d.checker.told[0].CopiedBlocks == 0 {
		return
	}
	m.disk = m.path + "-unmounted"
	d.must(errors.Join(os.Rename(m.path, m.disk), os.Mkdir(m.path, 0o700)))
	d.after(lasts, func() {
		d.must(errors.Join(os.RemoveAll(m.path), os.Rename(m.disk, m.path)))
		m.disk = m.path
	})
}

// keepTrusting gives `transfer trust` every few seconds, as an operator does who answers the alarm about a loss.
func (d *destinations) keepTrusting() {
	trust := func(l *ledger.Ledger, now time.Time) ([]string, error) { return l.TrustDestinations("sim", now) }
	ask(d.operator.process, trust, func(urls []string, _ error) { // it is refused while a mount is missing
		if len(urls) > 0 {
			d.seen["destination trusted again"]++
		}
		d.operator.after(3*time.Second, d.keepTrusting)
	})
}

// reported takes a mover's report. Restarts, pauses and missing mounts must not pass for losses.
func (d *destinations) reported(report nodeapi.MoverReport) {
	for _, m := range d.mounts {
		if loss := report.Losses["file://"+m.path]; loss != "" && !m.harmed {
			d.failf("false loss: %s reports that %s", report.Node, loss)
		}
	}
}

// archive is the bytes that the stores were given for the archive with this file's name.
func (d *destinations) archive(name string) []byte {
	id, _ := destination.SegmentOf(name)
	return d.checker.segments[id].file
}

func (d *destinations) has(m *destinationMount, run ids.Run, name string) bool {
	data, _ := os.ReadFile(filepath.Join(m.disk, fmt.Sprint("run-", run), name))
	return bytes.Equal(data, d.archive(name))
}

// shown takes the blocks that a mover has been told of.
func (d *destinations) shown(blocks []model.Block) {
	for _, b := range blocks {
		if b.Archive != nil && b.Freed == nil {
			d.due[destination.FileName(b.Archive.Segment)] = b.Closed.Add(*d.transferPolicy.FreeAfter)
		}
	}
}

// askedToFree takes a mover's request. Each destination must have the stores' own bytes of each block, unless the request
// was held up until that archive had been replaced.
func (d *destinations) askedToFree(l *ledger.Ledger, request userapi.Free, now time.Time) {
	for _, number := range slices.Sorted(maps.Keys(request.Blocks)) {
		freed, alone := request.Blocks[number], request
		alone.Blocks = map[uint64]model.Freed{number: freed}
		_, refusal := l.CheckFree(alone, now)
		if refusal != nil && isReplaced(l, request.Run, number, freed) {
			continue
		}
		name := destination.FileName(freed.Segment)
		for _, m := range d.mounts {
			if !m.excused[name] && !d.has(m, request.Run, name) {
				d.failf("freed too early: %s has no whole copy of block %d of run %d", filepath.Base(m.path), number, request.Run)
			}
		}
		if freed.SHA256 != checksumOf(d.archive(name)) {
			d.failf("wrong checksum: block %d of run %d is freed with %s", number, request.Run, freed.SHA256)
		}
		if refusal != nil {
			continue
		}
		for _, p := range d.checker.segments[freed.Segment].content {
			for _, e := range p.Events {
				d.checker.event(p.Sheet.Fill, e.ID).transferred = true
			}
		}
	}
}

// isReplaced reports whether a block's saved events are now in another archive than the one that a mover has copied.
func isReplaced(l *ledger.Ledger, run ids.Run, block uint64, freed model.Freed) bool {
	page, err := l.Blocks(userapi.BlockQuery{Run: run, From: block, Limit: 1, Sources: true})
	if err != nil || len(page.Blocks) == 0 {
		return false
	}
	b := page.Blocks[0]
	return b.Freed == nil && (b.Archive == nil || b.Archive.Segment != freed.Segment) || b.Freed != nil && b.Freed.Segment != freed.Segment
}

// unfinished says what the movers have yet to do. In the end every complete block is freed, and its only copy is whole.
func (d *destinations) unfinished(s survey) string {
	for _, b := range s.blocks {
		switch {
		case b.State != model.Complete && b.Freed != nil:
			d.failf("freed too early: block %d of run %d is %s", b.Block, b.Run, b.State)
		case b.State != model.Complete || b.Archive == nil:
		case b.Freed == nil:
			return fmt.Sprintf("block %d of run %d is not freed", b.Block, b.Run)
		case !d.has(d.mounts[0], b.Run, destination.FileName(b.Freed.Segment)):
			return fmt.Sprintf("the only copy of block %d of run %d is not whole", b.Block, b.Run)
		}
	}
	return ""
}
