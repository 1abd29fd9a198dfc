package readout

import (
	"bytes"
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/proto/wire"
)

func recordOf(boards ...uint16) (record []byte) {
	for _, board := range boards {
		record = event.AppendFragment(record, board, 1, 5, 0, make([]byte, 8*board))
	}
	return record
}

func TestOnlyAPlainRecordIsCutDownToTheBoardsAskedFor(t *testing.T) {
	for name, c := range map[string]struct{ record, want []byte }{
		"all there":          {recordOf(4, 5, 6, 7), recordOf(5, 6)},
		"one silent":         {recordOf(4, 6, 7), recordOf(6)},
		"both silent":        {recordOf(4, 7), []byte{}},
		"repeated elsewhere": {record: recordOf(4, 5, 6, 7, 5)},
		"cut short":          {record: recordOf(4, 5, 6, 7)[:300]},
		"noise after":        {record: append(recordOf(4, 5, 6), make([]byte, 64)...)},
	} {
		if c.want == nil {
			c.want = c.record
		}
		if got := narrow(c.record, 5, 7); !bytes.Equal(got, c.want) {
			t.Errorf("%s: %d bytes, want %d", name, len(got), len(c.want))
		}
	}
}

func TestRecordsAreCutDownWhereverTheBufferDividesThem(t *testing.T) {
	record := recordOf(0, 1, 2)
	length, want := uint32(len(record)), uint32(len(recordOf(1)))
	for size := 1; size <= 3*len(record); size += 7 {
		var p partial
		data := slices.Collect(slices.Chunk(bytes.Repeat(record, 3), size))
		p.add(&wire.Grant{FirstBoard: 1, Boards: 1}, []uint32{length, wire.Lost, length, 0, length}, data)
		if !slices.Equal(p.index, []uint32{want, wire.Lost, want, 0, want}) || !bytes.Equal(p.data, recordOf(1, 1, 1)) {
			t.Fatalf("in pieces of %d bytes: index %v, %d bytes", size, p.index, len(p.data))
		}
	}
}

func FuzzNarrow(f *testing.F) {
	f.Add(recordOf(4, 5, 6, 7))
	f.Fuzz(func(t *testing.T, record []byte) {
		if !bytes.Contains(record, narrow(record, 5, 7)) {
			t.Error("the part is not of the record")
		}
	})
}
