package buffer

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/disk"
)

const (
	// A mark or release waits to be saved for at most journalPeriod and boundaryGrace. A block boundary, or the run's end,
	// is saved at once. The grace lets a boundary that is a whole number of periods after the last come before the timer.
	journalPeriod, boundaryGrace = 500 * time.Millisecond, 20 * time.Millisecond
	// journalStepBytes is how much the file grows by. Syncing an entry that overwrites zeros needs no change to the file
	// system's own records, and so half of the disk's operations.
	journalStepBytes = 8 * disk.BlockBytes
	// journalSlackBytes is the least that is appended before the journal is written afresh.
	journalSlackBytes = 256 << 10
)

// journal writes checkpoints to one file.
type journal struct {
	disk            disk.FS
	dir             string
	fill            ids.Fill
	readout         int
	out             disk.File // nil: the next save writes a new file
	saved           checkpoint
	size, rewritten int64 // the end of the entries now, and just after the file was last written afresh
	room            int64 // the end of the zeros that follow the entries
	blocks          []byte
}

// journalLoop saves the marks and releases, and deletes spent spill files. That is
// kept out of the spiller's goroutine because deleting a large file can be slow.
func (buf *Buffer) journalLoop(ctx context.Context) {
	j := journal{disk: buf.config.Disk, dir: buf.dir, fill: buf.config.Fill, readout: buf.config.Readout}
	defer j.close()
	clock := buf.config.Clock
	for began, open := clock.Now(), true; open; {
		open = clock.Wait(ctx, journalPeriod+boundaryGrace-clock.Now().Sub(began), buf.wakeJournal)
		began = clock.Now()
		buf.mu.Lock()
		// Boundaries are only ever appended to, so they can be shared.
		c := checkpoint{marks: buf.index.Furthest(), released: buf.index.Released.Clone()}
		if buf.recalledTold != nil || buf.config.SiteVersion() >= siteversion.Third { // a new process may not know the version yet
			c.told = new(buf.told)
		}
		spent, retractions := buf.files.spent(), buf.witness.retractions
		buf.witness.began = began
		buf.mu.Unlock()

		if buf.config.MayJournal == nil || buf.config.MayJournal() {
			buf.saveJournal(&j, c, retractions)
		}
		// Spent files are deleted even if the save failed, since a full disk gets room only this way. After a restart
		// their released events may read as Lost, but such a verdict loses to the real result.
		buf.deleteSpill(spent)
	}
}

// saveJournal writes a checkpoint that was taken after so many retractions.
func (buf *Buffer) saveJournal(j *journal, c checkpoint, retractions int) {
	err := j.save(c)
	if err != nil && buf.journalErr == nil {
		slog.Error("cannot save the readout's journal: a restart would forget recent marks and releases", "run", buf.config.Fill, "error", err)
	}
	buf.journalErr = err
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.witness.written = retractions; err == nil && retractions == buf.witness.retractions {
		buf.witness.released = c.released
	}
}

func (buf *Buffer) deleteSpill(spent []uint64) {
	for _, file := range spent {
		if err := buf.config.Disk.Remove(spillPath(buf.dir, file)); err != nil && !absent(err) {
			slog.Warn("cannot delete a spill file", "error", err)
			continue
		}
		buf.mu.Lock()
		buf.files.deleted(file)
		buf.mu.Unlock()
	}
}

func (j *journal) save(c checkpoint) (err error) {
	if c.marks.Head == j.saved.marks.Head && slices.Equal(c.released, j.saved.released) {
		return nil
	}
	// After an end, the last boundary that was saved may have been taken back, so no entry can continue from it.
	if j.out == nil || j.saved.marks.Head.Ended && c.marks.Head != j.saved.marks.Head || j.size-j.rewritten > j.slackBytes() {
		err = j.rewrite(c)
	} else {
		err = j.writeSynced(appendEntry(nil, j.fill, c, min(len(j.saved.marks.Boundaries), len(c.marks.Boundaries))))
	}
	if err != nil {
		j.close() // nothing may follow an entry that could be torn
		return err
	}
	j.saved = c
	return nil
}

// slackBytes is how much is appended before this journal is written afresh. All readouts append alike, and every slice would
// wait if hundreds of them replaced a file at once.
func (j *journal) slackBytes() int64 {
	return journalSlackBytes + int64(j.readout)*disk.BlockBytes%journalSlackBytes
}

// rewrite replaces the journal with one of a single entry, atomically.
func (j *journal) rewrite(c checkpoint) (err error) {
	j.close()
	path := filepath.Join(j.dir, journalName)
	if err := j.disk.MakeDir(j.dir); err != nil {
		return err
	}
	_ = j.disk.Remove(path + ".new") // left by a failed attempt; if it cannot be removed, Create reports that
	if j.out, err = j.disk.Create(path + ".new"); err != nil {
		return err
	}
	j.size, j.room = 0, 0
	if err := j.writeSynced(appendEntry(nil, j.fill, c, 0)); err != nil {
		return err
	}
	j.rewritten = j.size
	if err := j.disk.Rename(path+".new", path); err != nil {
		return err
	}
	return j.disk.SyncDir(j.dir)
}

// writeSynced writes an entry in disk blocks of its own, so that a torn write harms no earlier entry.
func (j *journal) writeSynced(entry []byte) error {
	bytes := disk.RoundUp(len(entry))
	end := j.size + int64(bytes)
	if j.size > 0 && end > j.room {
		bytes = max(bytes, journalStepBytes)
	}
	if len(j.blocks) < bytes {
		j.blocks = disk.Aligned(bytes)
	}
	blocks := j.blocks[:bytes]
	clear(blocks[copy(blocks, entry):])
	if _, err := j.out.WriteAt(blocks, j.size); err != nil {
		return err
	}
	j.size, j.room = end, max(j.room, j.size+int64(bytes))
	return j.out.Sync()
}

func (j *journal) close() {
	if j.out != nil {
		_ = j.out.Close() // all that counts was synced
		j.out = nil
	}
}

// RecalledBoundaries is the first ID of each block in an earlier process's journal.
func (buf *Buffer) RecalledBoundaries() []uint64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return slices.Clone(buf.index.RecalledBoundaries())
}

// KeepTold adds to what the journal says of the dispatchers that were told of this run's marks.
func (buf *Buffer) KeepTold(told eventindex.Told) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.told = buf.told.With(told)
}

// RecalledTold is what an earlier process's journal says of them, or nil if it does not say.
func (buf *Buffer) RecalledTold() *eventindex.Told { return buf.recalledTold }
