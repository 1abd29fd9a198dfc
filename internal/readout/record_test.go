package readout

import (
	"bytes"
	"errors"
	"os"
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/readout/plan"
	"valmont.example/kestrel/internal/site"
)

// golden is what testdata/v1/plan holds.
var golden = plan.Record{Promised: 1 << 40, Plan: plan.Plan{
	Stamp:     plan.Stamp{Term: 1 << 40, Edit: 3},
	Run:       api.Run{Number: 2, Start: time.Unix(1800000000, 0).UTC(), Block: time.Second, Rate: 1000},
	Settings:  []plan.Setting{{Menu: "a1"}, {FromBlock: 7, Menu: "a1", Level: 2}},
	Menus:     map[string][]byte{"a1": []byte("name: none\n")},
	Stores:    []site.Node{{Role: site.Store, Index: 1, Host: "127.0.0.1", Port: 7200, Rack: 1}},
	Absent:    []plan.Absence{{Readout: 3, FromID: 6500, ByOperator: true}},
	StopBlock: 9,
}}

func TestPlanFilesOpenWhole(t *testing.T) {
	fresh := t.TempDir()
	if err := saveRecord(fresh, golden); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{fresh, "testdata/v1"} {
		if got, err := loadRecord(dir); err != nil || !reflect.DeepEqual(got, golden) {
			t.Errorf("%s holds %+v, %v", dir, got, err)
		}
	}
}

func FuzzPlanFile(f *testing.F) {
	file, err := os.ReadFile("testdata/v1/plan")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(file)
	f.Add(file[:len(file)/2])
	f.Add(bytes.Replace(file, []byte("6500"), []byte("6501"), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := decodeRecord(data); !bytes.Equal(data, file) && !errors.Is(err, errRecordDamaged) {
			t.Errorf("a changed file gave %v", err)
		}
	})
}
