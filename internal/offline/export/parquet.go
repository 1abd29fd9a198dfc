package export

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"
)

const (
	// rowGroupRows bounds the memory that a large Parquet file takes, to write and to read.
	rowGroupRows = 4096
	// rowsAtOnce keeps one column's values in a core's cache.
	rowsAtOnce = 32
)

// parquetWriter encodes and compresses the columns on all cores.
func parquetWriter(file *os.File, columns []column) (w tableWriter) {
	out := parquet.NewWriter(file, parquetSchema(columns), parquet.Compression(&parquet.Zstd))
	room := rowGroupRows
	w.write = func(rows []*row) (bytes int64, err error) {
		for len(rows) > 0 && err == nil {
			n, written := min(len(rows), room), int64(0)
			written, err = writeColumns(out.ColumnWriters(), columns, rows[:n])
			if bytes, rows, room = bytes+written, rows[n:], room-n; room == 0 && err == nil {
				room, err = rowGroupRows, out.Flush()
			}
		}
		return bytes, err
	}
	w.close = func(notes []note) error {
		for _, n := range notes {
			out.SetKeyValueMetadata(n.name, n.text)
		}
		return out.Close()
	}
	return w
}

// parquetSchema goes by way of a struct type, which keeps the columns' order.
func parquetSchema(columns []column) *parquet.Schema {
	var fields []reflect.StructField
	for i, c := range columns {
		tag := c.name
		if c.count != "" {
			tag += ",list"
		}
		fields = append(fields, reflect.StructField{Name: fmt.Sprint("F", i), Type: c.kind, Tag: reflect.StructTag(fmt.Sprintf("parquet:%q", tag))})
	}
	return parquet.NewSchema("events", parquet.SchemaOf(reflect.New(reflect.StructOf(fields)).Interface()))
}

func writeColumns(writers []*parquet.ColumnWriter, columns []column, rows []*row) (int64, error) {
	var next, bytes atomic.Int64
	var group errgroup.Group
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			var values []parquet.Value
			for i := int(next.Add(1) - 1); i < len(columns); i = int(next.Add(1) - 1) {
				value, size := reflect.New(columns[i].kind).Interface(), 0
				for some := range slices.Chunk(rows, rowsAtOnce) {
					values = values[:0]
					for _, r := range some {
						size += columns[i].load(value, r)
						values = appendValues(values, value, i)
					}
					if _, err := writers[i].WriteRowValues(values); err != nil {
						return err
					}
				}
				bytes.Add(int64(size))
			}
			return nil
		})
	}
	err := group.Wait()
	return bytes.Load(), err
}

// appendValues takes what column.load has set.
func appendValues(dst []parquet.Value, value any, column int) []parquet.Value {
	switch v := value.(type) {
	case *[]float64:
		return appendList(dst, *v, parquet.DoubleValue, column)
	case *[]int32:
		return appendList(dst, *v, parquet.Int32Value, column)
	case *[]bool:
		return appendList(dst, *v, parquet.BooleanValue, column)
	}
	return append(dst, parquet.ValueOf(reflect.ValueOf(value).Elem().Interface()).Level(0, 0, column))
}

// appendList gives each member Parquet's levels: it repeats unless it is the first, and is defined. An empty list is one null.
func appendList[T any](dst []parquet.Value, list []T, valueOf func(T) parquet.Value, column int) []parquet.Value {
	if len(list) == 0 {
		return append(dst, parquet.NullValue().Level(0, 0, column))
	}
	for i, member := range list {
		dst = append(dst, valueOf(member).Level(min(i, 1), 1, column))
	}
	return dst
}
