package summary

import (
	"bytes"
	"encoding/hex"
	"testing"
)

func example() []byte {
	encoded := AppendTable(Begin(nil, 0), 0, 2, []float64{1, -2, 0.5, 0})
	encoded = AppendTable(AppendFailed(encoded, 1, 3), 200, 1, nil)
	SetBeamTime(encoded, 258)
	return encoded
}

func TestTheBytesOfASummaryNeverChange(t *testing.T) {
	const want = "0201000000000000" + "000203" + "000000000000f03f" + "00000000000000c0" + "000000000000e03f" + "0000000000000000" + "010300" + "c8010101"
	if got := hex.EncodeToString(example()); got != want {
		t.Fatalf("got %s", got)
	}
	var s Summary
	if err := s.Decode(example()); err != nil || s.BeamNs != 258 || len(s.Tables) != 3 {
		t.Fatalf("decoded %+v: %v", s, err)
	}
	if first, failed, empty := s.Find(0), s.Find(1), s.Find(200); first.Rows != 2 || first.At(0, 1) != -2 || first.At(1, 0) != 0.5 ||
		!failed.Failed || empty.Failed || empty.Rows != 0 || s.Find(2) != nil {
		t.Errorf("decoded %+v", s)
	}
}

func TestMalformedSummariesAreRefused(t *testing.T) {
	for name, encoded := range map[string][]byte{
		"no time":        example()[:7],
		"short values":   example()[:20],
		"short head":     example()[:10],
		"a table twice":  AppendFailed(AppendFailed(Begin(nil, 0), 1, 1), 1, 1),
		"no columns":     AppendFailed(Begin(nil, 0), 0, 0),
		"too many rows":  appendHead(Begin(nil, 0), 0, MaxValues, MaxValues+1),
		"a huge numeral": append(Begin(nil, 0), bytes.Repeat([]byte{0xff}, 11)...),
	} {
		if err := new(Summary).Decode(encoded); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(example())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var s, again Summary
		if s.Decode(encoded) != nil {
			return
		}
		if err := again.Decode(s.Append(nil)); err != nil || !bytes.Equal(again.Append(nil), s.Append(nil)) {
			t.Errorf("%x does not survive being encoded again: %v", encoded, err)
		}
	})
}
