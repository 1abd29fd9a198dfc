package readout

import (
	"bytes"
	"errors"
	"os"
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/follower"
	"valmont.example/kestrel/internal/site"
)

var goldenFill = model.Fill{Number: 2, Period: model.Period{Start: time.Unix(1800000000, 0).UTC(), Block: time.Second, Rate: 1000, Menu: "a1", Stop: true, StopBlock: 9}}

// golden is what testdata/v1/state holds.
var golden = follower.State{
	Orders: model.Orders{
		Version: 7, Fill: &goldenFill, Menu: "a1", Succession: []int{1, 0}, Absent: []int{2},
		Open: []model.OpenFill{{Fill: goldenFill, Schedule: model.Schedule{
			Menus: []model.MenuChange{{Menu: "a1"}}, Masks: []model.MaskChange{{FromID: 6500, Boards: parcel.SetOf(3, 200)}},
		}}},
		Menus:  map[string]model.MenuText{"a1": {Text: []byte("name: none\n")}},
		Stores: []site.Node{{Role: site.Store, Index: 1, Host: "127.0.0.1", Port: 7200, Rack: 1}},
	},
	Fills: []follower.Fill{{Fill: goldenFill, End: new(uint64(9000))}},
}

func TestStateFilesOpenWhole(t *testing.T) {
	fresh := t.TempDir()
	if err := saveState(fresh, golden); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{fresh, "testdata/v1"} {
		if got, err := LoadState(dir); err != nil || !reflect.DeepEqual(got, golden) {
			t.Errorf("%s holds %+v, %v", dir, got, err)
		}
	}
}

func FuzzStateFile(f *testing.F) {
	file, err := os.ReadFile("testdata/v1/state")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(file)
	f.Add(file[:len(file)/2])
	f.Add(bytes.Replace(file, []byte("6500"), []byte("6501"), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := DecodeState(data); !bytes.Equal(data, file) && !errors.Is(err, errStateDamaged) {
			t.Errorf("a changed file gave %v", err)
		}
	})
}
