package pagefile

import (
	"encoding/json"
	"flag"
	"os"
	"reflect"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
)

var update = flag.Bool("update", false, "write the golden file")

func TestTheGoldenPageIsReadAndAnyDamageIsNoticed(t *testing.T) {
	const golden = "testdata/v1.page"
	entries := []Entry{
		{segment.ID{Kind: segment.Buffer, Name: 1<<63 + 5, Bytes: 1 << 30}, []byte("first record")},
		{segment.ID{Kind: segment.Buffer, Name: 7, Bytes: 4096}, []byte("second")},
	}
	if *update {
		if err := os.WriteFile(golden, Encode(entries), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	page, err := os.ReadFile(golden)
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range [][]byte{page, Encode(entries)} {
		if got, err := Decode(text); err != nil || !reflect.DeepEqual(got, entries) {
			t.Errorf("it reads as %v, %v", got, err)
		}
	}
	for at := range page {
		damaged := slices.Clone(page)
		damaged[at] ^= 0x10
		for _, text := range [][]byte{damaged, page[:at]} {
			if got, err := Decode(text); err == nil && !reflect.DeepEqual(got, entries) {
				t.Errorf("with damage at byte %d it reads as %v", at, got)
			}
		}
	}
}

func TestASummaryHasItsStoredForm(t *testing.T) {
	const stored = `{"file":"page-0000000000000009-250","segments":2,"turn":3,"holders":"AQEC3hIJAQ"}`
	summary := Summary{File: segment.ID{Kind: segment.Page, Name: 9, Bytes: 250}, Segments: 2, Turn: 3}
	summary.Holders.Add(2399, 9)
	summary.Holders.Add(1, 1)
	summary.Holders.Add(1, 1)
	if text, err := json.Marshal(summary); err != nil || string(text) != stored {
		t.Errorf("it is stored as %s, %v", text, err)
	}
	var back Summary
	if err := json.Unmarshal([]byte(stored), &back); err != nil || !reflect.DeepEqual(back, summary) || back.Holders.Find(1).Copies != 2 || back.Holders.Find(2).Copies != 0 {
		t.Errorf("it reads as %+v, %v", back, err)
	}
	if err := back.Holders.UnmarshalText([]byte("AQE")); err == nil {
		t.Error("a list that is cut short is accepted")
	}
}
