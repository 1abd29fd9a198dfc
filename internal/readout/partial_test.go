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

// narrowed cuts a record down to boards 5 and 6, beside records of other lengths.
func narrowed(record []byte) []byte {
	records := [lanes][]byte{recordOf(5), record, recordOf(1, 2, 3, 4, 5, 6, 7, 8)}
	narrow(&records, 5, 7)
	return records[1]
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
		if got := narrowed(c.record); !bytes.Equal(got, c.want) {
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
		if !bytes.Contains(record, narrowed(record)) {
			t.Error("the part is not of the record")
		}
	})
}

// BenchmarkFirstStep cuts records of 160 boards down to 58, from more memory than the caches hold.
func BenchmarkFirstStep(b *testing.B) {
	const events = 256
	var record []byte
	for board := range uint16(160) {
		record = event.AppendFragment(record, board, 1, 5, 0, make([]byte, 120+int(board)*37%200))
	}
	memory, index := bytes.Repeat(record, 100*events), slices.Repeat([]uint32{uint32(len(record))}, events)
	var p partial
	for i := 0; b.Loop(); i++ {
		p.index, p.data = p.index[:0], p.data[:0]
		p.add(&wire.Grant{FirstBoard: 102, Boards: 58}, index, [][]byte{memory[i%100*events*len(record):]})
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*events), "ns/event")
}
