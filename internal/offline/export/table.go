package export

import (
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"slices"

	"go-hep.org/x/hep/groot/rbase"
	"go-hep.org/x/hep/groot/riofs"
	"go-hep.org/x/hep/groot/rtree"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/selection/menu"
)

// note is text that describes a whole file.
type note struct{ name, text string }

// tableWriter writes some columns to a file.
type tableWriter struct {
	// write returns the size of the rows' values, before compression.
	write func([]*row) (bytes int64, err error)
	close func([]note) error
}

// table is a ROOT or Parquet file of consecutive blocks, which has no name until it is finished.
type table struct {
	tableWriter
	file    *os.File
	columns []column
	blocks  []archive.Summary
	menus   []*menu.Menu
	events  uint64
	bytes   int64 // of the values, before compression
}

func newTable(dir string, format Format, columns []column) (t *table, err error) {
	t = &table{columns: columns}
	if t.file, err = os.CreateTemp(dir, ".partial-*"); err != nil {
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
	t.blocks, t.events = append(t.blocks, b.Summary), t.events+uint64(len(b.rows))
	for _, m := range b.menus {
		if !slices.Contains(t.menus, m) {
			t.menus = append(t.menus, m)
		}
	}
	bytes, err := t.write(b.rows)
	t.bytes += bytes
	return err
}

// finish gives the file its name, once it is whole and synced.
func (t *table) finish(path string, notes []note) error {
	notes = append(notes, note{"kestrel_menu", string(t.menus[0].Text)})
	for _, m := range t.menus[1:] {
		notes = append(notes, note{"kestrel_menu_" + m.Version, string(m.Text)})
	}
	closeWriter := t.close
	t.close = nil
	if err := errors.Join(closeWriter(notes), t.file.Chmod(0o644), t.file.Sync()); err != nil {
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

// rootWriter does not compress. When a basket all but fails to shrink, as measured
// values do, groot v0.32.1 writes one that cannot be read back, with no error.
func rootWriter(path string, columns []column) (w tableWriter, err error) {
	file, err := riofs.Create(path, riofs.WithoutCompression())
	if err != nil {
		return w, err
	}
	var branches []rtree.WriteVar
	for _, c := range columns {
		branches = append(branches, rtree.WriteVar{Name: c.name, Count: c.count, Value: reflect.New(c.kind).Interface()})
	}
	tree, err := rtree.NewWriter(file, "events", branches, rtree.WithTitle("Kestrel events"))
	if err != nil {
		return w, errors.Join(err, file.Close())
	}
	w.write = func(rows []*row) (bytes int64, err error) {
		for _, r := range rows {
			for i, c := range columns {
				bytes += int64(c.load(branches[i].Value, r))
			}
			if _, err := tree.Write(); err != nil {
				return bytes, err
			}
		}
		return bytes, nil
	}
	w.close = func(notes []note) error {
		err := tree.Close()
		for _, n := range notes {
			err = errors.Join(err, file.Put(n.name, rbase.NewObjString(n.text)))
		}
		return errors.Join(err, file.Close())
	}
	return w, nil
}
