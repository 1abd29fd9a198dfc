package segment

import (
	"bytes"
	"errors"
	"flag"
	"io"
	"os"
	"reflect"
	"slices"
	"testing"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
)

var update = flag.Bool("update", false, "rewrite the golden file")

const testName = 0x1122334455667788

func sample(eventBytes int) []*parcel.Parcel {
	return []*parcel.Parcel{segmenttest.Parcel(0, 2, eventBytes), segmenttest.Parcel(1, 0, 0), segmenttest.Parcel(12, 3, eventBytes)}
}

func stream(parcels []*parcel.Parcel) (records []byte) {
	for _, p := range parcels {
		records = AppendPackedParcel(records, p)
	}
	return records
}

// build feeds records in pieces of at most step bytes, and seals what is whole.
func build(records []byte, step int) (ID, []byte, error) {
	b := NewBuilder(Buffer, testName)
	file := append(AppendHeader(nil, Buffer, testName), records...)
	var err error
	for fed, seen := HeaderBytes, HeaderBytes; seen < len(file) && err == nil; {
		var n int
		seen = min(seen+step, len(file))
		n, err = b.Feed(file[fed:seen])
		fed += n
	}
	return b.ID(), append(file[:b.Committed()], b.Tail()...), err
}

func seal(t testing.TB, parcels []*parcel.Parcel) (ID, []byte) {
	id, file, err := build(stream(parcels), 1<<30)
	if err != nil || id.Bytes != int64(len(file)) {
		t.Fatalf("%v has %d bytes: %v", id, len(file), err)
	}
	return id, file
}

func reader(id ID, files ...[]byte) *Reader {
	r := &Reader{ID: id}
	for _, f := range files {
		r.Copies = append(r.Copies, bytes.NewReader(f))
	}
	return r
}

func expectParcels(t *testing.T, r *Reader, want []*parcel.Parcel) {
	t.Helper()
	var wantSheets []parcel.Sheet
	var wantEvents, events []parcel.Stored
	for _, p := range want {
		wantSheets, wantEvents = append(wantSheets, p.Sheet), append(wantEvents, p.Events...)
	}
	sheets, err := r.Sheets(Everything)
	err = errors.Join(err, r.Verify(), r.Scan(nil, func(fill ids.Fill, e parcel.Stored) error {
		if fill == 7 {
			events = append(events, parcel.Stored{ID: e.ID, Data: slices.Clone(e.Data)})
		}
		return nil
	}))
	if err != nil || !reflect.DeepEqual(sheets, wantSheets) || !reflect.DeepEqual(events, wantEvents) {
		t.Fatalf("read %d sheets and %d events that are not the %d and %d written: %v", len(sheets), len(events), len(wantSheets), len(wantEvents), err)
	}
}

func flipped(file []byte, places ...int) []byte {
	file = slices.Clone(file)
	for _, at := range places {
		file[at] ^= 0x10
	}
	return file
}

func TestGoldenFile(t *testing.T) {
	const path = "testdata/v2.seg"
	parcels := sample(40)
	e := &parcels[0].Events[0] // the others are no fragments, and stay as they are
	e.Data = event.AppendFragment(event.AppendFragment(nil, 0, 7, e.ID, 1, make([]byte, 80)), 1, 7, e.ID, 1, nil)
	id, file := seal(t, parcels)
	if *update {
		if err := os.WriteFile(path, file, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	golden, err := os.ReadFile(path)
	if err != nil || !bytes.Equal(golden, file) {
		t.Fatalf("the format has changed: %v", err)
	}
	expectParcels(t, reader(id, golden), parcels)
	if bytes.Contains(golden, e.Data) {
		t.Error("the event is not packed")
	}
	if found := Salvage(testName, golden); len(found.Parcels) != len(parcels) || found.Ending != Clean {
		t.Errorf("salvaged %d parcels, ending %v", len(found.Parcels), found.Ending)
	}

	released, err := os.ReadFile("testdata/v1.seg") // its sheets have version 1
	if err != nil {
		t.Fatal(err)
	}
	id.Bytes = int64(len(released))
	expectParcels(t, reader(id, released), sample(40))
}

func TestIDText(t *testing.T) {
	id := ID{Archive, 255, 4096}
	if got, err := ParseID("archive-00000000000000ff-4096"); got != id || err != nil {
		t.Errorf("got %v, %v", got, err)
	}
	for _, text := range []string{"", "archive-ff-4096", "tape-00000000000000ff-1", "buffer-00000000000000ff--1", "buffer-00000000000000ff-1x"} {
		if _, err := ParseID(text); err == nil {
			t.Errorf("%q passed as an ID", text)
		}
	}
}

func TestCopiesAreEqualHoweverTheStreamIsSplit(t *testing.T) {
	id, file := seal(t, sample(100))
	for step := 1; step < 300; step++ {
		otherID, other, err := build(AppendEnd(stream(sample(100))), step)
		if err != nil || otherID != id || !bytes.Equal(other, file) {
			t.Fatalf("pieces of %d bytes give %v, not %v: %v", step, otherID, id, err)
		}
	}
}

func TestStreamCutAnywhereSealsItsWholeParcels(t *testing.T) {
	parcels := sample(30)
	records := stream(parcels)
	for cut, whole := 0, 0; cut <= len(records); cut++ {
		if cut == len(stream(parcels[:whole+1])) {
			whole++
		}
		id, file, err := build(records[:cut], 64)
		if err != nil {
			t.Fatal(err)
		}
		expectParcels(t, reader(id, file), parcels[:whole])
	}
}

func TestDamageInTransitIsRefused(t *testing.T) {
	records := stream(sample(30))
	for at := range records {
		if _, _, err := build(flipped(records, at), 64); !errors.Is(err, ErrDamaged) {
			t.Fatalf("a flip at byte %d gave %v", at, err)
		}
	}
}

func TestEveryFlippedByteIsFoundAndReadFromTheOtherCopy(t *testing.T) {
	id, file := seal(t, sample(30))
	for at := range file {
		if err := reader(id, flipped(file, at)).Verify(); !errors.Is(err, ErrDamaged) {
			t.Fatalf("a flip at byte %d gave %v", at, err)
		}
		r, blamed := reader(id, flipped(file, at), file), map[int]bool{}
		r.OnDamage = func(i int) { blamed[i] = true }
		if expectParcels(t, r, sample(30)); !blamed[0] || blamed[1] {
			t.Fatalf("a flip at byte %d of copy 0 blamed %v", at, blamed)
		}
	}
}

func TestTwoDamagedCopiesGiveOneGoodOne(t *testing.T) {
	id, file := seal(t, sample(1000))
	expectParcels(t, reader(id, flipped(file, 100, 3000), flipped(file, 1500, len(file)-3)), sample(1000))
	expectParcels(t, reader(id, flipped(file, 30, 100, 101, 700), flipped(file, 41, 400, 900)), sample(1000)) // all in one record
	if err := reader(id, flipped(file, 100), flipped(file, 100)).Verify(); !errors.Is(err, ErrDamaged) {
		t.Errorf("the same flip in both copies gave %v", err)
	}
	if err := reader(id, flipped(file, 100), nil).Verify(); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("a copy that did not answer may be good, but the error is %v", err)
	}
}

func TestMisplacedRecordsFail(t *testing.T) {
	id, file := seal(t, sample(100))
	const size = HeadBytes + 100
	copy(file[HeaderBytes+size:], file[HeaderBytes:][:size])
	if err := reader(id, file).Verify(); !errors.Is(err, ErrDamaged) {
		t.Errorf("a repeated record gave %v", err)
	}
}

func TestNewerVersionIsNotDamage(t *testing.T) {
	id, file := seal(t, nil)
	file[len(magic)] = version + 1
	le.PutUint32(file[HeaderBytes-4:], checksum(file[:HeaderBytes-4]))
	if err := reader(id, file).Verify(); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

type countingCopy struct {
	io.ReaderAt
	bytes int
}

func (c *countingCopy) ReadAt(p []byte, offset int64) (int, error) {
	c.bytes += len(p)
	return c.ReaderAt.ReadAt(p, offset)
}

func TestSheetsAndOneEventAreReadAlone(t *testing.T) {
	const eventBytes = 900_000
	id, file := seal(t, sample(eventBytes))
	expectParcels(t, reader(id, file), sample(eventBytes))
	counted := &countingCopy{ReaderAt: bytes.NewReader(file)}
	r := &Reader{ID: id, Copies: []io.ReaderAt{counted}}
	if _, err := r.Sheets(Everything); err != nil || counted.bytes > tailGuessBytes {
		t.Fatalf("read %d bytes for the sheets: %v", counted.bytes, err)
	}
	var got []uint64
	err := r.Scan(ids.Of(ids.One(1201)), func(_ ids.Fill, e parcel.Stored) error { got = append(got, e.ID); return nil })
	if err != nil || !slices.Equal(got, []uint64{1201}) || counted.bytes > tailGuessBytes+HeadBytes+eventBytes {
		t.Fatalf("read %d bytes for events %v: %v", counted.bytes, got, err)
	}
}

func TestEncodingAParcelAllocatesNothing(t *testing.T) {
	p := segmenttest.Parcel(0, 5, 1000)
	memory := AppendParcel(nil, p)
	if n := testing.AllocsPerRun(20, func() { memory = AppendParcel(memory[:0], p) }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func FuzzBuilder(f *testing.F) {
	f.Add(stream(sample(10)), 7)
	f.Fuzz(func(t *testing.T, records []byte, step int) {
		id, file, _ := build(records, 1+step&1023)
		r := reader(id, file)
		_, err := r.Sheets(Everything)
		if err = errors.Join(err, r.Verify(), r.Scan(nil, func(ids.Fill, parcel.Stored) error { return nil })); err != nil {
			t.Fatalf("what the builder took cannot be read: %v", err)
		}
	})
}

// FuzzReader gives the tail records good checksums, to get past them to the parsers.
func FuzzReader(f *testing.F) {
	b := NewBuilder(Buffer, testName)
	body := stream(sample(10))
	if _, err := b.Feed(body); err != nil {
		f.Fatal(err)
	}
	f.Add(body, b.sheets, b.index)
	f.Fuzz(func(t *testing.T, body, sheets, index []byte) {
		b := Builder{name: testName, committed: int64(HeaderBytes + len(body)), sheets: sheets, index: index}
		r := reader(b.ID(), slices.Concat(AppendHeader(nil, Buffer, testName), body, b.Tail()))
		_, err := r.Sheets(Everything)
		for _, err := range []error{err, r.Verify(), r.Scan(nil, func(ids.Fill, parcel.Stored) error { return nil })} {
			if err != nil && !errors.Is(err, ErrDamaged) {
				t.Fatalf("bad bytes gave %v", err)
			}
		}
	})
}

func FuzzParseID(f *testing.F) {
	f.Add("result-00000000000000ff-4096")
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseID(text); err == nil && id.String() != text {
			t.Fatalf("%q read as %v", text, id)
		}
	})
}
