package hold

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"valmont.example/kestrel/internal/util/durable"
)

const (
	// journalPeriod is the longest that a mark or release waits to be saved. A block
	// boundary, or the run's end, is saved at once.
	journalPeriod = 500 * time.Millisecond
	// journalSlackBytes is how much is appended before the journal is written afresh.
	journalSlackBytes = 256 << 10
)

// journal writes checkpoints to one file.
type journal struct {
	dir      string
	run      uint32
	out      *os.File // nil: the next save writes a new file
	saved    checkpoint
	appended int
}

// journalLoop saves the marks and releases, and deletes spent spill files. That is
// kept out of the spiller's goroutine because deleting a large file can be slow.
func (h *Hold) journalLoop(ctx context.Context) {
	j := journal{dir: h.dir, run: h.config.Run}
	defer j.close()
	ticker := time.NewTicker(journalPeriod)
	defer ticker.Stop()
	for last := false; !last; {
		select {
		case <-ctx.Done():
			last = true
		case <-ticker.C:
		case <-h.wakeJournal:
		}
		h.mu.Lock()
		// Boundaries are only ever appended to, so they can be shared.
		c := checkpoint{h.book.Marks, h.book.Released.Clone()}
		spent := h.files.spent()
		h.mu.Unlock()

		err := j.save(c)
		if err != nil && h.journalErr == nil {
			slog.Error("cannot save the readout's journal: a restart would forget recent marks and releases", "run", h.config.Run, "error", err)
		}
		h.journalErr = err
		// Even if the save failed: a full disk gets room only this way, and released
		// events that read as Lost after a restart lose to their real results.
		h.deleteSpill(spent)
	}
}

func (h *Hold) deleteSpill(spent []uint64) {
	for _, file := range spent {
		if err := os.Remove(spillPath(h.dir, file)); err != nil && !absent(err) {
			slog.Warn("cannot delete a spill file", "error", err)
			continue
		}
		h.mu.Lock()
		h.files.deleted(file)
		h.mu.Unlock()
	}
}

func (j *journal) save(c checkpoint) (err error) {
	if c.marks.Head == j.saved.marks.Head && slices.Equal(c.released, j.saved.released) {
		return nil
	}
	if j.out == nil || j.appended > journalSlackBytes {
		err = j.rewrite(c)
	} else {
		entry := appendEntry(nil, j.run, c, min(len(j.saved.marks.Boundaries), len(c.marks.Boundaries)))
		j.appended += len(entry)
		err = j.writeSynced(entry)
	}
	if err != nil {
		j.close() // nothing may follow an entry that could be torn
		return err
	}
	j.saved = c
	return nil
}

// rewrite replaces the journal with one of a single entry, atomically.
func (j *journal) rewrite(c checkpoint) (err error) {
	j.close()
	path := filepath.Join(j.dir, journalName)
	if err := durable.MakeDir(j.dir, 0o700); err != nil {
		return err
	}
	if err := durable.WriteFile(path, appendEntry(nil, j.run, c, 0), 0o600); err != nil {
		return err
	}
	j.appended = 0
	j.out, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	return err
}

func (j *journal) writeSynced(entry []byte) error {
	if _, err := j.out.Write(entry); err != nil {
		return err
	}
	return j.out.Sync()
}

func (j *journal) close() {
	if j.out != nil {
		_ = j.out.Close() // all that counts was synced
		j.out = nil
	}
}
