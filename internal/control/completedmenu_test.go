package control

import (
	"maps"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

func TestTheFingerprintsThatAStoredMenuLackedAreStoredWithIt(t *testing.T) {
	c := newCluster(t, func(s *site.Site) { s.BoardProgram = []string{"driver"} })
	m := menutest.Parse(t, menutest.Text+"stage2_calibration: {toy_gain: 2}")
	must(c.operator.PutMenu(t.Context(), "none", menu.None)) // which waits for a current ledger
	var l *leader
	for l == nil && pace.Sleep(t.Context(), time.Millisecond) {
		l = c.servers[len(c.servers)-1].leader.Load()
	}
	all := must(l.admitMenu(t.Context(), m))
	some := maps.Clone(all)
	maps.DeleteFunc(some, func(name, _ string) bool { return strings.HasSuffix(name, " stage2") })
	l.apply(func(lg *ledger.Ledger, now time.Time) {
		lg.PutMenu("op", toStore(must(m.WithFingerprints("earlier", some))), now)
	})
	c.want(l.completeMenu(caller{ctx: t.Context(), who: "op"}, must(l.parseStored(m.Version))), nil)
	stored := must(c.operator.Menu(t.Context(), m.Version))
	if got := must(menu.ParseStored(m.Version, stored.Text)).Fingerprints; len(some) == len(all) || !maps.Equal(got, must(m.WithFingerprints("this", all)).Fingerprints) {
		t.Errorf("it has the fingerprints %v, and not %v", got, all)
	}
	some["toy_sum stage2"] = menu.FatalFingerprint
	if _, err := l.readmitMenu(t.Context(), must(m.WithFingerprints("earlier", some))); err == nil {
		t.Error("a menu with a fingerprint that says nothing is admitted")
	}
}
