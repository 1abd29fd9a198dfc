package control

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestTheStoresVouchOnlyForALogThatHasAllThatTheyKnow(t *testing.T) {
	earlier, own, later := mirrorwire.Position{Era: 5, Seq: 8}, mirrorwire.Position{Era: 5, Seq: 9}, mirrorwire.Position{Era: 6, Seq: 3}
	var stores []site.Node
	for i := range 3 {
		stores = append(stores, site.Node{Role: site.Store, Index: i, Host: fmt.Sprint("host", i), Rack: i})
	}
	for name, c := range map[string]struct {
		reports []mirrorwire.Report
		ago     time.Duration
		want    bool
	}{
		"one rack silent":       {[]mirrorwire.Report{{Copy: own}, {Mark: earlier}}, time.Second, true},
		"two racks silent":      {[]mirrorwire.Report{{Copy: own}}, time.Second, false},
		"one silent, one empty": {[]mirrorwire.Report{{Copy: own}, {}}, time.Second, false},
		"a later mirror":        {[]mirrorwire.Report{{Copy: own}, {Copy: own}, {Mark: own, Copy: later}}, time.Second, false},
		"a later mark":          {[]mirrorwire.Report{{Copy: own}, {Copy: own}, {Mark: later}}, time.Second, false},
		"heard long ago":        {[]mirrorwire.Report{{Copy: own}, {Copy: own}}, time.Hour, false},
	} {
		var w witnesses
		var syncs []nodeapi.StoreSync
		for i, report := range c.reports {
			syncs = append(syncs, nodeapi.StoreSync{Node: stores[i], Mirror: report})
		}
		now := time.Now()
		w.note(must(json.Marshal(syncs[0])), now)
		w.note(must(json.Marshal(syncs[1:])), now)
		if got := w.vouchFor(commitlog.Record{At: own}, stores, now.Add(c.ago)); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

// Two of the site file's five racks have been retired, and every store that is left vouches for the log.
func TestRacksThatHaveLeftNeedNotVouch(t *testing.T) {
	var stores []site.Node
	var w witnesses
	own, now := mirrorwire.Position{Era: 5, Seq: 9}, time.Now()
	for i := range 5 {
		stores = append(stores, site.Node{Role: site.Store, Index: i, Host: fmt.Sprint("host", i), Rack: i})
	}
	for _, store := range stores[:3] {
		w.note(must(json.Marshal(nodeapi.StoreSync{Node: store, Mirror: mirrorwire.Report{Copy: own}})), now)
	}
	for inUse, want := range map[int]bool{3: true, 4: true, 5: false, 0: false} {
		if got := w.vouchFor(commitlog.Record{At: own, RacksInUse: inUse}, stores, now); got != want {
			t.Errorf("with %d racks in use on record, three vouch: %v", inUse, got)
		}
	}
}
