package export

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"
)

const (
	// A row group ends with the piece that brings it to rowGroupRows or rowGroupBytes. That bounds the memory to write and to read it.
	rowGroupRows, rowGroupBytes = 4096, 128 << 20
	// coresForRowGroup is how many a row group keeps busy, since a few columns have nearly all of its bytes.
	coresForRowGroup = 6
)

// rowGroup is one that is being encoded.
type rowGroup struct {
	*parquet.ConcurrentRowGroupWriter
	encoding errgroup.Group
}

// parquetWriter encodes and compresses the columns of several row groups side by side, and writes the groups in order.
func parquetWriter(file *os.File, columns []column) (w tableWriter) {
	options := []parquet.WriterOption{parquetSchema(columns), parquet.Compression(&parquet.Zstd)}
	for _, c := range columns {
		if c.kind == reflect.TypeFor[[]byte]() { // A payload's statistics would be whole payloads, uncompressed, in each page's header.
			options = append(options, parquet.SkipPageBounds(c.name), parquet.SkipPageStatistics(c.name))
		}
	}
	out := parquet.NewWriter(file, options...)
	var (
		pieces      []*piece // of the next row group
		rows, bytes int64
		groups      []*rowGroup
	)
	// advance starts on the next row group, and writes the oldest until only so many are left.
	advance := func(left int) (err error) {
		if len(pieces) > 0 {
			groups = append(groups, startRowGroup(out.BeginRowGroup(), columns, pieces))
		}
		for pieces, rows, bytes = nil, 0, 0; len(groups) > left; groups = slices.Delete(groups, 0, 1) {
			if err = errors.Join(err, groups[0].encoding.Wait()); err == nil {
				_, err = groups[0].Commit()
			}
		}
		return err
	}
	w.write = func(p *piece) error {
		if pieces, rows, bytes = append(pieces, p), rows+int64(p.rows), bytes+p.bytes; rows < rowGroupRows && bytes < rowGroupBytes {
			return nil
		}
		return advance(1 + runtime.GOMAXPROCS(0)/coresForRowGroup)
	}
	w.close = func(notes []note) error {
		for _, n := range notes {
			out.SetKeyValueMetadata(n.name, n.text)
		}
		return errors.Join(advance(0), out.Close())
	}
	return w
}

// parquetSchema builds the schema from a struct type, because that keeps the columns' order.
func parquetSchema(columns []column) *parquet.Schema {
	var fields []reflect.StructField
	for i, c := range columns {
		tag := c.name
		if c.count != "" && c.kind != reflect.TypeFor[[]byte]() {
			tag += ",list"
		}
		fields = append(fields, reflect.StructField{Name: fmt.Sprint("F", i), Type: c.kind, Tag: reflect.StructTag(fmt.Sprintf("parquet:%q", tag))})
	}
	return parquet.NewSchema("events", parquet.SchemaOf(reflect.New(reflect.StructOf(fields)).Interface()))
}

var boxedValues = sync.Pool{New: func() any { return new([]parquet.Value) }}

func startRowGroup(writer *parquet.ConcurrentRowGroupWriter, columns []column, pieces []*piece) *rowGroup {
	g := &rowGroup{ConcurrentRowGroupWriter: writer}
	var next atomic.Int64
	for range runtime.GOMAXPROCS(0) {
		g.encoding.Go(func() error {
			boxed := boxedValues.Get().(*[]parquet.Value)
			defer boxedValues.Put(boxed)
			for i := int(next.Add(1) - 1); i < len(columns); i = int(next.Add(1) - 1) {
				writer := g.ColumnWriters()[i]
				for _, p := range pieces {
					*boxed = appendValues((*boxed)[:0], &columns[i], p.columns[i], i)
					if _, err := writer.WriteRowValues(*boxed); err != nil {
						return err
					}
				}
				if err := writer.Flush(); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return g
}

// appendValues converts the value that column.load has set to Parquet's values.
func appendValues(dst []parquet.Value, c *column, v values, column int) []parquet.Value {
	if !c.varies() {
		kind, size := c.kind.Kind(), int(c.kind.Size())
		for at := 0; at < len(v.data); at += size {
			if at > 0 && string(v.data[at:at+size]) == string(v.data[at-size:at]) { // most columns seldom change
				dst = append(dst, dst[len(dst)-1])
			} else {
				dst = append(dst, numberOf(kind, v.data[at:]).Level(0, 0, column))
			}
		}
		return dst
	}
	kind, size := c.kind.Kind(), 0
	if kind != reflect.String {
		kind, size = c.kind.Elem().Kind(), int(c.kind.Elem().Size())
	}
	for row, begin := 0, int32(0); row < len(v.ends); row, begin = row+1, v.ends[row] {
		switch data := v.data[begin:v.ends[row]]; {
		case kind == reflect.String:
			dst = append(dst, parquet.ByteArrayValue(data[1:]).Level(0, 0, column))
		case kind == reflect.Uint8:
			dst = append(dst, parquet.ByteArrayValue(data).Level(0, 0, column))
		case len(data) == 0:
			dst = append(dst, parquet.NullValue().Level(0, 0, column))
		default:
			for at := 0; at < len(data); at += size {
				dst = append(dst, numberOf(kind, data[at:]).Level(min(at, 1), 1, column))
			}
		}
	}
	return dst
}

// numberOf reads the number or truth value that data begins with.
func numberOf(kind reflect.Kind, data []byte) parquet.Value {
	switch kind {
	case reflect.Float64:
		return parquet.DoubleValue(math.Float64frombits(binary.BigEndian.Uint64(data)))
	case reflect.Bool:
		return parquet.BooleanValue(data[0] != 0)
	case reflect.Int32, reflect.Uint32:
		return parquet.Int32Value(int32(binary.BigEndian.Uint32(data)))
	default:
		return parquet.Int64Value(int64(binary.BigEndian.Uint64(data)))
	}
}

// readParquetFile does for a Parquet file what readROOTFile does for a ROOT file.
func readParquetFile(file *os.File, note string) (columns []string, text string, err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, "", err
	}
	table, err := parquet.OpenFile(file, info.Size())
	if err != nil {
		return nil, "", err
	}
	for _, field := range table.Schema().Fields() {
		columns = append(columns, field.Name())
	}
	text, _ = table.Lookup(note)
	return columns, text, nil
}
