package export

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"

	"github.com/parquet-go/parquet-go"
	"go-hep.org/x/hep/groot/rbase"
	"go-hep.org/x/hep/groot/riofs"
	"go-hep.org/x/hep/groot/rtree"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/export/raw"
)

// note is text that describes a whole file.
type note struct{ name, text string }

// fillFunc calls write once for each event, with the columns set to its values.
type fillFunc func(write func() error) error

// writeTable reconstructs events and writes them as ROOT or Parquet.
func (e *exporter) writeTable(file *os.File, front raw.Front, events parcel.Events) error {
	m, err := e.menus.ParseStored(front.Header.Menu, front.Menu)
	if err != nil {
		return err
	}
	r, err := newRow(&front, m)
	if err != nil {
		return err
	}
	header, err := json.Marshal(front.Header)
	if err != nil {
		return err
	}
	notes := []note{{"kestrel_block", string(header)}, {"kestrel_menu", string(front.Menu)}}
	fill := func(write func() error) error {
		return events(func(stored parcel.Stored) error {
			if err := r.load(stored); err != nil {
				return err
			}
			return write()
		})
	}
	if e.Format == ROOT {
		return writeROOT(file.Name(), r.columns, notes, fill)
	}
	return writeParquet(file, r.columns, notes, fill)
}

// writeROOT does not compress. When a basket all but fails to shrink, as measured
// values do, groot v0.32.1 writes one that cannot be read back, with no error.
func writeROOT(path string, columns []column, notes []note, fill fillFunc) (err error) {
	file, err := riofs.Create(path, riofs.WithoutCompression())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, n := range notes {
		if err := file.Put(n.name, rbase.NewObjString(n.text)); err != nil {
			return err
		}
	}
	var branches []rtree.WriteVar
	for _, c := range columns {
		branches = append(branches, rtree.WriteVar{Name: c.name, Count: c.count, Value: c.value})
	}
	tree, err := rtree.NewWriter(file, "events", branches, rtree.WithTitle("Kestrel events"))
	if err != nil {
		return err
	}
	err = fill(func() error {
		_, err := tree.Write()
		return err
	})
	return errors.Join(err, tree.Close())
}

// writeParquet makes a struct type of the columns, which keeps their order in the file.
func writeParquet(file io.Writer, columns []column, notes []note, fill fillFunc) error {
	var fields []reflect.StructField
	for i, c := range columns {
		tag := c.name
		if c.count != "" {
			tag += ",list"
		}
		fields = append(fields, reflect.StructField{Name: fmt.Sprint("F", i), Type: c.current().Type(), Tag: reflect.StructTag(fmt.Sprintf("parquet:%q", tag))})
	}
	record := reflect.New(reflect.StructOf(fields))
	options := []parquet.WriterOption{parquet.NewSchema("events", parquet.SchemaOf(record.Interface())), parquet.Compression(&parquet.Zstd)}
	for _, n := range notes {
		options = append(options, parquet.KeyValueMetadata(n.name, n.text))
	}
	w := parquet.NewGenericWriter[any](file, options...)
	err := fill(func() error {
		for i, c := range columns {
			record.Elem().Field(i).Set(c.current())
		}
		_, err := w.Write([]any{record.Interface()})
		return err
	})
	return errors.Join(err, w.Close())
}
