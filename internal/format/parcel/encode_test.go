package parcel

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

func TestGoldenSheet(t *testing.T) {
	golden, err := os.ReadFile("testdata/v1.sheet")
	if err != nil {
		t.Fatal(err)
	}
	want := example()
	if got, err := DecodeSheet(golden); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	want = widened(want)
	if golden, err = os.ReadFile("testdata/v2.sheet"); err != nil {
		t.Fatal(err)
	}
	if got, err := DecodeSheet(golden); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	if !bytes.Equal(want.Append([]byte("before"))[len("before"):], golden) {
		t.Error("the encoding has changed; that needs a new format version")
	}
}

// widened adds to a sheet all that version 1 cannot hold.
func widened(s Sheet) Sheet {
	s.Early, s.Masked = true, SetOf(0, 200)
	for _, o := range []Outcome{
		{Reason: Stage1, Partly: true, Unexamined: SetOf(255)},
		{Reason: Debug, Passed: SetOf(1, 4095), Fired: SetOf(4095), Failed: SetOf(64), Streams: SetOf(40)},
	} {
		s.Add(Verdict{Range: ids.One(s.IDs().Span().End), Outcome: o, Held: !o.Partly})
	}
	return s
}

func TestDamageIsNoticed(t *testing.T) {
	s := example()
	encoded := s.Append(nil)
	for i := range encoded {
		flipped := bytes.Clone(encoded)
		flipped[i] ^= 0x10
		for _, bad := range [][]byte{flipped, encoded[:i]} {
			if _, err := DecodeSheet(bad); !errors.Is(err, ErrMalformed) {
				t.Fatalf("damage at byte %d gave %v", i, err)
			}
		}
	}
}

func TestDecodeRangeAgreesWithFind(t *testing.T) {
	for _, s := range []Sheet{example(), sheetOf(singles(rand.New(rand.NewPCG(7, 8)), 500))} {
		checkDecodeRange(t, s)
	}
}

func checkDecodeRange(t *testing.T, s Sheet) {
	encoded, span := s.Append(nil), s.IDs().Span()
	for id := max(span.First, 2) - 2; id < span.End+2; id++ {
		var want []Verdict
		if v, ok := s.Find(id); ok {
			want = append(want, v)
		}
		if got, err := DecodeRange(encoded, ids.One(id)); err != nil || !reflect.DeepEqual(got.Verdicts, want) {
			t.Fatalf("event %d: got %+v, %v, want %+v", id, got.Verdicts, err, want)
		}
	}
}

// FuzzDecodeSheet mends the checksum, so that the fuzzer reaches the verdicts.
func FuzzDecodeSheet(f *testing.F) {
	for _, s := range []Sheet{example(), {}} {
		encoded := s.Append(nil)
		f.Add(encoded[:len(encoded)-crc32.Size])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		encoded := binary.LittleEndian.AppendUint32(bytes.Clone(body), crc32.Checksum(body, castagnoli))
		s, err := DecodeSheet(encoded)
		last := ids.One(s.IDs().Span().End - 1)
		part, _ := DecodeRange(encoded, last)
		if err != nil {
			return
		}
		if n := len(s.Verdicts); n > 0 && !reflect.DeepEqual(part.Verdicts, s.Verdicts[n-1:]) {
			t.Fatalf("the last verdict of %+v was read alone as %+v", s, part)
		}
		for i, v := range s.Verdicts {
			if v.Empty() || v.Reason >= reasons || i > 0 && v.First < s.Verdicts[i-1].End {
				t.Fatalf("accepted verdict %d of %+v", i, s)
			}
		}
		if again, err := DecodeSheet(s.Append(nil)); err != nil || !reflect.DeepEqual(again, s) {
			t.Fatalf("%+v came back as %+v, %v", s, again, err)
		}
	})
}

// BenchmarkProductionSheet works on a second of production: 30 million events, 1 in 30 parked.
func BenchmarkProductionSheet(b *testing.B) {
	const events = 30_000_000
	rng := rand.New(rand.NewPCG(5, 6))
	var s Sheet
	for at := uint64(0); at < events; {
		parked := at + uint64(rng.ExpFloat64()*29.5)
		s.Add(Verdict{Range: ids.Range{First: at, End: parked}, Outcome: Outcome{Reason: Stage1}})
		s.Add(Verdict{Range: ids.One(parked), Outcome: Outcome{Reason: Stage2, Passed: SetOfWord(1 << rng.IntN(8))}})
		at = parked + 1
	}
	encoded := s.Append(nil)
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			encoded = s.Append(encoded[:0])
		}
		b.ReportMetric(float64(len(encoded))/float64(s.Counts().Stage1Passed), "bytes/parked")
	})
	for name, want := range map[string]ids.Range{"decode all": everything, "decode last": ids.One(events - 1)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := DecodeRange(encoded, want); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestGoldenSheetOfVersion4(t *testing.T) {
	want := widened(example())
	want.Builder = "farm-7"
	for _, o := range []Outcome{{Reason: Debug, Disputed: true, Passed: SetOf(1), Failed: SetOf(1)}, {Reason: Debug, TimedOut: true, Failed: SetOf(1)}} {
		want.Add(Verdict{Range: ids.One(want.IDs().Span().End), Outcome: o, Held: true})
	}
	golden, err := os.ReadFile("testdata/v4.sheet")
	if err != nil || !bytes.Equal(want.Append(nil), golden) {
		t.Fatalf("the encoding has changed, which needs a new format version; or %v", err)
	}
	if got, err := DecodeSheet(golden); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	want.Builder = ""
	if got, err := DecodeSheet(want.Append(nil)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("without a builder: got %+v, %v", got, err)
	}
}
