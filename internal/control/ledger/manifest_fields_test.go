package ledger

import (
	"math"
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
)

// setAll gives every field a value other than zero.
func setAll(t *testing.T, v reflect.Value) {
	for _, sample := range []any{
		time.Unix(1e9, 1).UTC(), ids.Set{{First: 1, End: 3}, {First: 7, End: math.MaxUint64}}, parcel.SetOf(2, 400), segment.ID{Kind: segment.Archive, Name: 1 << 63, Bytes: 9},
	} {
		if reflect.TypeOf(sample) == v.Type() {
			v.Set(reflect.ValueOf(sample))
			return
		}
	}
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for _, field := range v.Fields() {
			setAll(t, field)
		}
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		setAll(t, v.Elem())
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		setAll(t, v.Index(0))
	case kind == reflect.String:
		v.SetString("é")
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanUint():
		v.SetUint(math.MaxUint64)
	case v.CanInt():
		v.SetInt(7)
	default:
		t.Fatalf("cannot set a %v", v.Type())
	}
}

// Fields are set by reflection, so that a new one cannot be left out of manifests unnoticed.
func TestAManifestKeepsEveryFieldOfABlock(t *testing.T) {
	var b timeline.FiledBlock
	setAll(t, reflect.ValueOf(&b).Elem())
	want := &timeline.Manifest{Version: timeline.ManifestVersion, Blocks: []timeline.FiledBlock{b}}
	if got, err := timeline.DecodeManifest(want.Encode()); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("%+v came back as %+v, %v", want, got, err)
	}
}
