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
	rowGroupRows, rowGroupBytes = 4096, 32 << 20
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
		spare       *parquet.ConcurrentRowGroupWriter // written, and with its buffers grown
	)
	// advance starts on the next row group, and writes the oldest until only so many are left.
	advance := func(left int) (err error) {
		if len(pieces) > 0 {
			if spare == nil {
				spare = out.BeginRowGroup()
			}
			groups, spare = append(groups, startRowGroup(spare, columns, pieces)), nil
		}
		for pieces, rows, bytes = nil, 0, 0; len(groups) > left; groups = slices.Delete(groups, 0, 1) {
			if err = errors.Join(err, groups[0].encoding.Wait()); err == nil {
				if _, err = groups[0].Commit(); err == nil {
					spare = groups[0].ConcurrentRowGroupWriter
				}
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

// appendValues converts a column's part of a piece to Parquet's values.
func appendValues(dst []parquet.Value, c *column, v values, column int) []parquet.Value {
	if !c.varies() { // such values need no levels
		return appendNumbers(dst, c.kind, v.data)
	}
	if c.kind.Kind() == reflect.String || c.kind == reflect.TypeFor[[]byte]() {
		var length int32 // the bytes before each value
		if c.kind.Kind() == reflect.String {
			length = 1
		}
		for row, begin := 0, int32(0); row < len(v.ends); row, begin = row+1, v.ends[row] {
			dst = append(dst, parquet.ByteArrayValue(v.data[begin+length:v.ends[row]]))
		}
		return dst
	}
	// The numbers are made behind the room for the empty lists, and then move up to their places.
	to, size, empty := len(dst), int32(c.kind.Elem().Size()), parquet.NullValue().Level(0, 0, column)
	from := to + len(v.ends)
	dst = appendNumbers(slices.Grow(dst, len(v.ends))[:from], c.kind.Elem(), v.data)
	for row, begin := 0, int32(0); row < len(v.ends); row, begin = row+1, v.ends[row] {
		if begin == v.ends[row] {
			dst[to] = empty
			to++
		}
		for at := begin; at < v.ends[row]; at, from, to = at+size, from+1, to+1 {
			dst[to] = dst[from].Level(int(min(at-begin, 1)), 1, column)
		}
	}
	return dst[:to]
}

// appendNumbers converts numbers or truth values. Each type has a loop of its own, since choosing for each value costs
// several times as much as converting it.
func appendNumbers(dst []parquet.Value, of reflect.Type, data []byte) []parquet.Value {
	count := len(data) / int(of.Size())
	dst = slices.Grow(dst, count)[:len(dst)+count]
	switch out := dst[len(dst)-count:]; of.Kind() {
	case reflect.Float64:
		for i := range out {
			out[i] = parquet.DoubleValue(math.Float64frombits(binary.BigEndian.Uint64(data[8*i:])))
		}
	case reflect.Bool:
		truths := [2]parquet.Value{parquet.BooleanValue(false), parquet.BooleanValue(true)}
		for i := range out {
			out[i] = truths[data[i]]
		}
	case reflect.Int32, reflect.Uint32:
		for i := range out {
			out[i] = parquet.Int32Value(int32(binary.BigEndian.Uint32(data[4*i:])))
		}
	default:
		for i := range out {
			out[i] = parquet.Int64Value(int64(binary.BigEndian.Uint64(data[8*i:])))
		}
	}
	return dst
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
