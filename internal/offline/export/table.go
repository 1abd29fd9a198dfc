package export

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/selection/menu"
)

// The names of the notes that hold the record of a file's one block, or of its several.
const blockNote, blocksNote = "kestrel_block", "kestrel_blocks"

// mostNoted is the size of the notes at which a joined file ends, since writers and readers hold them whole in memory.
const mostNoted = 32 << 20

// note is text that describes a whole file.
type note struct{ name, text string }

// tableWriter writes some columns to a file.
type tableWriter struct {
	write func(*piece) error
	close func([]note) error
}

// table is a ROOT or Parquet file of consecutive blocks, which has no name until it is finished.
type table struct {
	tableWriter
	file     *os.File
	blocks   []archive.Summary
	menus    []*menu.Menu
	events   uint64
	failures Failures
	bytes    int64 // of the values and the blocks' records, before compression
	noted    int64 // the bytes of the blocks' records and the menus
}

func newTable(dir string, format Format, columns []column) (t *table, err error) {
	t = &table{failures: Failures{}}
	name := filepath.Join(dir, fmt.Sprint(destination.PartialPrefix, rand.Uint64()))
	if t.file, err = os.OpenFile(name, os.O_CREATE|os.O_EXCL|os.O_RDWR, 0o666); err != nil { // os.CreateTemp would ignore the umask
		return nil, err
	}
	if format == Parquet {
		t.tableWriter = parquetWriter(t.file, columns)
	} else if t.tableWriter, err = rootWriter(t.file.Name(), columns); err != nil {
		return nil, errors.Join(err, t.discard())
	}
	return t, nil
}

func (t *table) add(b *blockRows) error {
	t.blocks, t.events = append(t.blocks, b.Summary), t.events+b.events
	record := int64(len(jsonNote(blockNote, b.Summary).text))
	t.bytes, t.noted = t.bytes+record, t.noted+record
	for _, m := range b.menus {
		if !slices.Contains(t.menus, m) {
			t.menus, t.noted = append(t.menus, m), t.noted+int64(len(m.Text))
		}
	}
	t.failures.add(b.failures)
	write := func(p *piece) error {
		t.bytes += p.bytes
		return t.write(p)
	}
	for i, p := range b.pieces {
		if err := write(p); err != nil {
			return err
		}
		b.pieces[i] = nil
	}
	return b.waiting.drain(write)
}

// finish gives the file its name, once it is whole and synced.
func (t *table) finish(path string, notes []note) error {
	notes = append(notes, note{"kestrel_menu", string(t.menus[0].TextWithPayloads())})
	for _, m := range t.menus { // the first too, since hadd shows only one file's kestrel_menu
		notes = append(notes, note{"kestrel_menu_" + m.Version, string(m.TextWithPayloads())})
	}
	closeWriter := t.close
	t.close = nil
	if err := errors.Join(closeWriter(notes), t.file.Sync(), noteChecksum(t.file, path)); err != nil {
		return errors.Join(err, t.discard())
	}
	return errors.Join(os.Rename(t.file.Name(), path), t.file.Close())
}

func (t *table) discard() error {
	if t.close != nil {
		_ = t.close(nil) // only to free what it holds
	}
	return errors.Join(t.file.Close(), os.Remove(t.file.Name()))
}

func jsonNote[T any](name string, value T) note {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // it is plain data
	}
	return note{name, string(text)}
}
