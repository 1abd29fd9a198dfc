package packed_test

import (
	"bytes"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/emulator/beam"
	"valmont.example/kestrel/internal/format/packed"
	"valmont.example/kestrel/internal/site/scenario"
)

func packAll(p *packed.Packer, records [][]byte) []byte {
	p.Reset()
	for _, r := range records {
		p.Add(r)
	}
	return p.Finish()
}

// recordsRoundTrip returns the packed length as a share of the records'.
func recordsRoundTrip(t testing.TB, records ...[]byte) float64 {
	t.Helper()
	u, total := packed.Unpacker{Rest: packAll(new(packed.Packer), records)}, len(bytes.Join(records, nil))
	size := len(u.Rest)
	if size > packed.MostBytes(len(records), total) {
		t.Errorf("%d records of %d bytes became %d", len(records), total, size)
	}
	for i, want := range records {
		got := make([]byte, len(want))
		if err := u.Next(got); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("record %d, %x, came back as %x, %v", i, want, got, err)
		}
	}
	return float64(size) / float64(total)
}

// oneBoard is a slice's records from a readout of one tracker board.
func oneBoard(t testing.TB) (records [][]byte) {
	source, err := beam.NewSource(scenario.Default(), 100, 1)
	if err != nil {
		t.Fatal(err)
	}
	for id := range uint64(232) {
		records = append(records, source.Append(nil, 1, 1<<40+id, 1e12+5000*int64(id)))
	}
	return records
}

func TestRecordsOfOneBoardShrinkByAQuarter(t *testing.T) {
	if share := recordsRoundTrip(t, oneBoard(t)...); share > 0.75 {
		t.Errorf("%.2f of the bytes are left", share)
	}
}

func TestIrregularRecordsComeBackAmongRegularOnes(t *testing.T) {
	damaged := twoBoards()
	damaged[event.HeadBytes] ^= 1
	recordsRoundTrip(t, twoBoards(), nil, twoBoards()[:72], event.AppendFragment(twoBoards(), 5, 7, 8, 10, nil), []byte{1}, damaged,
		event.AppendFragment(nil, 0, 6, 1<<64-1, -1, nil), event.AppendFragment(nil, 1<<16-1, 5, 2, 1, bytes.Repeat([]byte{0x9d, 0x31, 0xe2}, 80)), twoBoards())
}

func FuzzAnyRecords(f *testing.F) {
	f.Add(twoBoards(), twoBoards())
	f.Add(packAll(new(packed.Packer), [][]byte{twoBoards(), twoBoards()}), twoBoards())
	f.Fuzz(func(t *testing.T, first, second []byte) {
		recordsRoundTrip(t, first, second)
		u, record := packed.Unpacker{Rest: first}, make([]byte, len(second))
		for len(record) > 0 && u.Next(record) == nil { // any bytes must end in an error, and not in a panic
			recordsRoundTrip(t, record)
		}
	})
}

func BenchmarkRecords(b *testing.B) {
	records := oneBoard(b)
	var p packed.Packer
	total, small := len(bytes.Join(records, nil)), packAll(new(packed.Packer), records)
	b.Run("pack", func(b *testing.B) {
		b.SetBytes(int64(total))
		for b.Loop() {
			packAll(&p, records)
		}
		b.ReportMetric(float64(len(small))/float64(total), "ratio")
	})
	b.Run("unpack", func(b *testing.B) {
		b.SetBytes(int64(total))
		for b.Loop() {
			u := packed.Unpacker{Rest: small}
			for _, r := range records {
				if err := u.Next(r); err != nil {
					b.Fatal(err)
				}
			}
		}
	})
}
