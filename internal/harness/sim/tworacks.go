package sim

import (
	"errors"
	"path"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/disk"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

// This file draws schedules in which stores in two racks lose synced data at the same moment. Kestrel cannot promise
// to keep every event then, and exposure.go checks what it does promise.

// diskFate is how a store comes to lack data that it had synced.
type diskFate int

const (
	emptyDisk  diskFate = iota // it restarts on an empty disk, which the ledger notices
	oldDisk                    // it restarts on a snapshot of its disk, which the ledger may not notice
	writtenOff                 // it stays down, and the operator declares it absent
)

// harmlessToStores is the faults that may accompany a loss in two racks. None destroys a store's or control's data, so
// the checker knows exactly which events the loss has exposed.
var harmlessToStores = []string{
	"crash", "crash at a write", "power loss to everything", "pause", "slow disk", "slow link", "partition", "rack down",
	"readout replaced", "menu switch", "change of leader", "control down", "stage two held", "transfer",
	"readout restart", "readout cut off", "board masked",
}

// drawTwoRackSchedule builds a site, and plans one loss in two racks among a few other faults.
func (w *world) drawTwoRackSchedule() {
	w.racks, w.rate, w.runs = pick(w, 2, 3, 3, 4), max(w.rate, 20), 1
	w.storeCount = w.racks + w.random.IntN(2)
	w.build()
	others := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !slices.Contains(harmlessToStores, f.name) })
	for range w.random.IntN(pick(w, 2, 6)) {
		w.plan(pick(w, others...), w.between(time.Second, w.beam+3*longestFault), w.between(10*time.Millisecond, longestFault/2))
	}
	w.plan(fault{"loss in two racks", loseTwoRacks}, w.between(2500*time.Millisecond, w.beam+2*time.Second), w.between(time.Second, 3*longestFault))
	w.calmAt += time.Second
}

// loseTwoRacks has the stores of two racks lose data, usually in a power cut that also makes readouts forget their
// last releases. The real disks often return after the given time.
func loseTwoRacks(w *world, lasts time.Duration) {
	fates := pick(w, [2]diskFate{emptyDisk, emptyDisk}, [2]diskFate{oldDisk, oldDisk}, [2]diskFate{oldDisk, oldDisk}, [2]diskFate{emptyDisk, oldDisk})
	for i := range w.racks - 2 { // two racks must be left to write to
		if w.oneIn(4) {
			fates[i] = writtenOff
		}
	}
	racks := w.random.Perm(w.racks)[:2]
	for _, m := range w.stores {
		m.takeSnapshot()
	}
	age, down, returns := w.between(50*time.Millisecond, pick(w, 400*time.Millisecond, 2*time.Second)), w.between(100*time.Millisecond, time.Second), !w.oneIn(4)
	w.calmAt = max(w.calmAt, w.now+age+down+lasts+3*time.Second)
	w.afterNextResult(age, func() {
		for i, rack := range racks {
			for _, m := range w.rack(rack) {
				m.takeDiskAway(fates[i], down)
			}
		}
		crashAll(pick(w, w.readouts, w.readouts, w.readouts[:1], w.readouts[len(w.readouts)-1:], nil), down)
		crashAll(pick(w, slices.Concat(w.farm, w.controls), w.farm, w.farm, nil), down)
		w.after(down+lasts, func() {
			if !returns && !w.checker.manifestExposed { // without their manifest, blocks cannot even be listed
				return
			}
			for _, m := range slices.Concat(w.rack(racks[0]), w.rack(racks[1])) {
				w.after(w.between(0, time.Second/2), func() { m.putDiskBack(down / 2) })
			}
		})
	})
}

// afterNextResult waits for some time, and then acts just after the next result has reached two racks. Some readouts
// have then released its events, and others have not. If no result comes, it acts all the same.
func (w *world) afterNextResult(wait time.Duration, act func()) {
	stream := w.random
	once := sync.OnceFunc(func() {
		defer w.drawFrom(stream)()
		w.after(w.between(0, pick(w, 0, 5*time.Millisecond)), act)
	})
	w.after(wait, func() { w.atSecondSync = once })
	w.after(wait+time.Second/2, once)
}

// takeSnapshot remembers the store's disk as it is now, for a later takeDiskAway(oldDisk).
func (m *machine) takeSnapshot() { m.snapshot = m.afterPowerCut() }

// takeDiskAway cuts a store's power, and sets its real disk aside.
func (m *machine) takeDiskAway(fate diskFate, down time.Duration) {
	m.crash(down, true)
	m.logf("loses its disk (%s)", [...]string{emptyDisk: "empty", oldDisk: "old", writtenOff: "written off"}[fate])
	m.diskAway, m.storeDisk = m.storeDisk, storeDisk{}
	switch fate {
	case oldDisk:
		m.storeDisk, m.oldDisks = m.snapshot, true
	case writtenOff:
		m.destroyed = true
		m.after(ledger.SilentAfter+time.Second, m.orderWriteOff)
	case emptyDisk:
	}
	m.harm()
	m.after(0, m.checker.noteExposed) // once the other stores have lost theirs
}

// putDiskBack stops a store, and gives it back the segments of its real disk. It keeps those that it has taken since.
func (m *machine) putDiskBack(down time.Duration) {
	m.crash(down, true)
	m.logf("has its disk back")
	m.seen["disk put back"]++
	away := m.diskAway
	m.diskAway = storeDisk{}
	if m.destroyed {
		m.storeDisk, m.destroyed, m.writtenOff = away, false, true
		m.operator.setStanding(m, model.Present)
		return
	}
	if m.storeDisk.files == nil {
		m.storeDisk = storeDisk{files: disktest.New(), sealed: map[segment.ID]bool{}}
	}
	for _, file := range away.segmentFiles() {
		content := away.files.Stored(file)
		if len(content) <= len(m.storeDisk.files.Stored(file)) {
			continue
		}
		if err := m.storeDisk.write(file, content); err != nil {
			m.failf("%s cannot be put back: %v", file, err)
		}
		if id, sealed := sealedAs(file); sealed {
			m.storeDisk.sealed[id] = true
			m.checker.sealed(id, content, m.node.Rack)
		}
	}
}

// anyWrittenOff reports whether one of the named stores has been written off, after a loss in two racks or by the ledger itself.
func (w *world) anyWrittenOff(names []string) bool {
	return slices.ContainsFunc(w.stores, func(m *machine) bool {
		return (w.family == twoRacks && (m.destroyed || m.writtenOff) || m.writtenOffAsDead) && slices.Contains(names, m.node.Name())
	})
}

// segmentFiles lists the paths of a disk's segments, sealed or open.
func (d storeDisk) segmentFiles() (files []string) {
	for kind := segment.Buffer; kind.Valid() && d.files != nil; kind++ {
		for _, e := range d.list(kind) {
			if ext := path.Ext(e.Name); ext == ".seg" || ext == ".open" {
				files = append(files, path.Join(kind.String(), e.Name))
			}
		}
	}
	return files
}

// write puts a synced file on the disk of a store that is down.
func (d storeDisk) write(file string, content []byte) error {
	_ = d.files.Remove(file) // there may be none
	f, err := d.files.Create(file)
	if err != nil {
		return err
	}
	blocks := disk.Aligned((len(content)/disk.BlockBytes + 1) * disk.BlockBytes)
	copy(blocks, content)
	_, err = f.WriteAt(blocks, 0)
	return errors.Join(err, f.Truncate(int64(len(content))), f.Sync(), d.files.SyncDir(path.Dir(file)))
}
