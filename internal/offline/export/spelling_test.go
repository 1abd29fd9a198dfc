package export

import (
	"fmt"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestColumnsFollowARespeltNameAndPutNoRejectedEventInAStream(t *testing.T) {
	var menus []*menu.Menu
	for _, name := range []string{"di-mu", "di_mu"} {
		menus = append(menus, menutest.Parse(t, fmt.Sprintf("name: m\nstreams: {%s: {priority: protected}}\nlines: [{name: %[1]s, stream: %[1]s, sample: 2}]", name)))
	}
	s := newSchema(menus...)
	for i, m := range menus {
		r := &row{menu: index(m)}
		r.Reason, r.Fired, r.Streams = parcel.Saved, parcel.SetOf(0), parcel.SetOf(0)
		isTrue := func(name string) bool { return s.columns[s.byName[name]].encode(nil, r)[0] == 1 }
		if s.clash != nil || !isTrue("line_di_mu") || !isTrue("stream_di_mu") {
			t.Errorf("an event of menu %d is not in its columns: %v", i, s.clash)
		}
		if r.Reason = parcel.Incomplete; isTrue("stream_di_mu") {
			t.Error("an event in quarantine is in a stream")
		}
	}
}
