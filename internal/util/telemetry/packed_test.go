package telemetry

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"testing"
)

// busyReport is about as large as a farm node's report under beam.
func busyReport() Snapshot {
	s := NewSet()
	for i := range 12 {
		s.Counter(fmt.Sprint("some_counter_", i)).Add(int64(i) << (3 * i))
		s.Gauge(fmt.Sprint("some_gauge_", i)).Set(float64(i%3) / 7)
	}
	for i := range 6 {
		for value := int64(100); value < 20_000; value += value / 20 {
			s.Histogram(fmt.Sprint("some_histogram_", i)).Record(value, value%300)
		}
	}
	s.AddTally("line_passed/3a5d4d9d547d068d", map[int]int64{0: 37, 900: 1})
	return s.Report()
}

func throughJSON(t testing.TB, s Snapshot) (read Snapshot) {
	text, err := json.Marshal(s)
	if err == nil {
		err = json.Unmarshal(text, &read)
	}
	if err != nil {
		t.Fatal(err)
	}
	return read
}

// Nodes of different programs exchange these bytes.
func TestTheBytesOfAPackedSnapshotNeverChange(t *testing.T) {
	s := Snapshot{
		Counters: map[string]int64{"c": 300}, Gauges: map[string]float64{"g": 2},
		Histograms: map[string]Distribution{"h": {Max: 3, First: 4, Counts: []int64{5, 6}}}, Tallies: map[string]Tally{"t": {7, 8}},
	}
	const want = "010163" + "ac02" + "010167" + "40" + "010168" + "0304020506" + "010174" + "020708"
	if got := hex.EncodeToString(s.Pack()); got != want {
		t.Errorf("the bytes are %s", got)
	}
}

func TestAPackedSnapshotArrivesAsItsJSONDoes(t *testing.T) {
	odd := Snapshot{
		Counters:   map[string]int64{"": math.MinInt64, "most": math.MaxInt64, "line/\xff": -1, "zero": 0},
		Gauges:     map[string]float64{"least": -math.MaxFloat64, "tiny": math.SmallestNonzeroFloat64, "zero": 0},
		Histograms: map[string]Distribution{"unused": {}},
	}
	for _, s := range []Snapshot{{}, NewSet().Report(), busyReport(), odd} {
		if got, err := Unpack(s.Pack()); err != nil || !reflect.DeepEqual(got, throughJSON(t, s)) {
			t.Errorf("%+v arrives as %+v, %v", s, got, err)
		}
	}
}

func TestPackCoversEveryField(t *testing.T) {
	if reflect.TypeFor[Snapshot]().NumField() != 4 || reflect.TypeFor[Distribution]().NumField() != 3 {
		t.Error("a new field needs a new packed form, and a site version for that")
	}
}

func TestMalformedPackedSnapshotsAreRefused(t *testing.T) {
	whole := busyReport().Pack()
	malformed := [][]byte{append(whole[:len(whole):len(whole)], 0), Snapshot{Gauges: map[string]float64{"level": math.NaN()}}.Pack()}
	for n := range whole {
		malformed = append(malformed, whole[:n])
	}
	for _, packed := range malformed {
		if s, err := Unpack(packed); err == nil {
			t.Fatalf("%x is read as %+v", packed, s)
		}
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(busyReport().Pack())
	f.Fuzz(func(t *testing.T, packed []byte) {
		if s, err := Unpack(packed); err == nil && !reflect.DeepEqual(s, throughJSON(t, s)) {
			t.Errorf("JSON cannot carry %+v", s)
		}
	})
}

func BenchmarkSendingAReport(b *testing.B) {
	report := busyReport()
	b.Run("JSON", func(b *testing.B) {
		for b.Loop() {
			throughJSON(b, report)
		}
	})
	b.Run("packed", func(b *testing.B) {
		for b.Loop() {
			var packed []byte
			text, _ := json.Marshal(report.Pack())
			_ = json.Unmarshal(text, &packed)
			if _, err := Unpack(packed); err != nil {
				b.Fatal(err)
			}
		}
	})
}
