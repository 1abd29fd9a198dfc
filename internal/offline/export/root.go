package export

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"

	"go-hep.org/x/hep/groot/rbase"
	"go-hep.org/x/hep/groot/rbytes"
	"go-hep.org/x/hep/groot/riofs"
	"go-hep.org/x/hep/groot/rtree"

	"valmont.example/kestrel/internal/format/conditions"
)

// groot lays out the file and describes the tree, and this file writes the baskets, which hold the values.
// groot's own writer takes one value at a time in one goroutine, which held a joined file to 7,500 events
// a second, and it panics after a long list. It has no call that takes a finished basket, so the
// tree's bookkeeping is set by reflection. See journal/readers-at-speed.md.

const (
	treeName = "events"
	// basketBytes is the least that a basket holds, unless it is a branch's last.
	basketBytes = 64 << 10
	// basketVersion is that of ROOT's class TBasket.
	basketVersion = 3
)

// rootWriter does not compress. When a basket all but fails to shrink, as measured
// values do, groot v0.32.1 writes one that cannot be read back, with no error.
func rootWriter(path string, columns []column) (w tableWriter, err error) {
	file, err := riofs.Create(path, riofs.WithoutCompression())
	if err != nil {
		return w, err
	}
	var variables []rtree.WriteVar
	for _, c := range columns {
		variables = append(variables, rtree.WriteVar{Name: c.name, Count: c.count, Value: reflect.New(c.kind).Interface()})
	}
	tree, err := rtree.NewWriter(file, treeName, variables, rtree.WithTitle("Kestrel events"), rtree.WithBasketSize(basketBytes))
	if err != nil {
		return w, errors.Join(err, file.Close())
	}
	branches, entries := make([]branch, len(columns)), field[int64](tree, "entries")
	for i, b := range tree.Branches() {
		branches[i] = branch{Branch: b, column: &columns[i], file: file}
	}
	w.write = func(p *piece) (err error) {
		for i := 0; i < len(branches) && err == nil; i++ {
			err = branches[i].add(p.columns[i], p.rows)
		}
		*entries += int64(p.rows)
		return err
	}
	w.close = func(notes []note) (err error) {
		for i := range branches {
			if b := &branches[i]; err == nil && (b.rows > 0 || *entries == 0) {
				err = b.flush()
			}
			*field[int64](tree, "totBytes") += *field[int64](branches[i].Branch, "totBytes")
		}
		*field[int64](tree, "zipBytes") = *field[int64](tree, "totBytes")
		err = errors.Join(err, file.Put(treeName, tree)) // tree.Close would add an empty basket to each branch
		for _, n := range notes {
			if n.name == blockNote || n.name == blocksNote {
				err = errors.Join(err, writeBlockTree(file, n))
			} else {
				err = errors.Join(err, file.Put(n.name, rbase.NewObjString(n.text)))
			}
		}
		return errors.Join(err, file.Close())
	}
	return w, nil
}

// field points to a private field of one of groot's objects.
func field[T any](object any, name string) *T {
	f := reflect.ValueOf(object).Elem().FieldByName(name)
	return reflect.NewAt(f.Type(), f.Addr().UnsafePointer()).Interface().(*T)
}

// branch fills one column's baskets.
type branch struct {
	rtree.Branch
	column *column
	file   *riofs.File

	pending values
	rows    int // in pending
}

func (b *branch) add(v values, rows int) error {
	b.pending.add(v)
	if b.rows += rows; len(b.pending.data)+4*len(b.pending.ends) < basketBytes {
		return nil
	}
	return b.flush()
}

// flush writes the pending rows as a basket: its key, a header, the values and, if rows can differ in size, where each begins.
func (b *branch) flush() error {
	b.noteLargest()
	body, valuesEnd, entryBytes := b.pending.data, len(b.pending.data), int(b.column.kind.Size())
	if b.column.varies() {
		entryBytes = b.rows + 1
		body = binary.BigEndian.AppendUint32(body, uint32(b.rows+1))
		body = append(body, make([]byte, 4*(b.rows+1))...)
	}
	baskets := field[int](b.Branch, "writeBasket")
	key, err := riofs.NewKey(nil, b.Name(), treeName, "TBasket", 1, body, b.file)
	if err != nil {
		return err
	}
	// The places count from the start of the key, whose length depends on where in the file it lies.
	for row, begin := 0, int32(0); row < len(b.pending.ends); row, begin = row+1, b.pending.ends[row] {
		binary.BigEndian.PutUint32(body[valuesEnd+4+4*row:], uint32(key.KeyLen()+begin))
	}
	head := rbytes.NewWBuffer(make([]byte, key.KeyLen()), nil, 0, b.file)
	head.WriteObject(&key)
	head.WriteI16(basketVersion)
	head.WriteArrayI32([]int32{max(basketBytes, key.Nbytes()), int32(entryBytes), int32(b.rows), key.KeyLen() + int32(valuesEnd)})
	head.WriteU8(0) // no flag: the values follow the key
	_, headErr := b.file.WriteAt(head.Bytes(), key.SeekKey())
	_, err = b.file.WriteAt(body, key.SeekKey()+int64(key.KeyLen()))

	*baskets++
	for _, name := range []string{"entries", "entryNumber"} {
		*field[int64](b.Branch, name) += int64(b.rows)
	}
	for _, name := range []string{"totBytes", "zipBytes"} {
		*field[int64](b.Branch, name) += int64(key.Nbytes())
	}
	appendTo(b.Branch, "basketBytes", key.Nbytes())
	appendTo(b.Branch, "basketSeek", key.SeekKey())
	appendTo(b.Branch, "basketEntry", *field[int64](b.Branch, "entries"))
	b.pending, b.rows = values{body[:0], b.pending.ends[:0]}, 0
	return errors.Join(head.Err(), headErr, err)
}

func appendTo[T any](object any, name string, item T) {
	list := field[[]T](object, name)
	*list = append(*list, item)
}

// noteLargest records the longest list or text in its leaf, by which readers size their memory. Every list's length is an int32.
func (b *branch) noteLargest() {
	leaf := b.Leaves()[0]
	switch b.column.kind.Kind() {
	case reflect.Int32:
		largest := field[int32](leaf, "max")
		for value := range slices.Chunk(b.pending.data, 4) {
			*largest = max(*largest, int32(binary.BigEndian.Uint32(value)))
		}
	case reflect.String:
		largest, begin := field[int32](leaf, "max"), int32(0)
		for _, end := range b.pending.ends { // the length's byte stands for the text's closing zero
			*largest, begin = max(*largest, end-begin), end
		}
		// hadd keeps the first file's length for all, and the only text is a menu's version.
		*largest = max(*largest, conditions.MaxVersionBytes+1)
		*field[int](leaf, "len") = int(*largest)
	default:
	}
}

// readROOTFile returns the names of a file's columns, and the text of the note that describes its blocks. The text is
// empty if there is no such note.
func readROOTFile(opened *os.File, note string) (columns []string, text string, err error) {
	file, err := riofs.NewReader(keptOpen{opened})
	if err != nil {
		return nil, "", err
	}
	defer func() { _ = file.Close() }() // only read
	tree, err := riofs.Get[rtree.Tree](file, treeName)
	if err != nil {
		return nil, "", fmt.Errorf("no tree of events: %w", err)
	}
	for _, branch := range tree.Branches() {
		columns = append(columns, branch.Name())
	}
	if blocks, err := riofs.Get[rtree.Tree](file, blockTreeName); err == nil {
		text, err = readBlockTree(blocks, note)
		return columns, text, err
	}
	if found, err := riofs.Get[*rbase.ObjString](file, note); err == nil { // as Kestrel's first four versions stored it
		text = found.String()
	}
	return columns, text, nil
}

// keptOpen is a file that groot does not close.
type keptOpen struct{ *os.File }

func (keptOpen) Close() error { return nil }
