package control

import (
	"maps"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/selection/builtin"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/trigger"
)

// Only a menu of built-in algorithms may still come into force without a release.
func init() {
	builtin.Register(trigger.Spec{
		Name: "scaled_size", Version: 1, Stage: 1, Columns: []string{"x"}, Calibration: map[string]float64{"size_gain": 1},
		New: func(s trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
				out.Add(s.Calibration["size_gain"] * float64(in.Event.Size()))
			})
		},
	})
}

func TestTheFingerprintsThatAStoredMenuLackedAreStoredWithIt(t *testing.T) {
	c := newCluster(t, func(s *site.Site) { s.BoardProgram = []string{"driver"} })
	m := menutest.Parse(t, `{name: m, stage2_calibration: {size_gain: 2}, streams: {s: {priority: protected}},
  lines: [{name: l, stream: s, stage1: [{algorithm: scaled_size}], stage2: [{algorithm: scaled_size}]}]}`)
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
	_, _ = l.runnable(caller{ctx: t.Context(), who: "op"}, m.Version, forBacklog(0)) // no farm node answers, which comes afterwards
	stored := must(c.operator.Menu(t.Context(), m.Version))
	if got := must(menu.ParseStored(m.Version, stored.Text)).Fingerprints; len(some) == len(all) || !maps.Equal(got, must(m.WithFingerprints("this", all)).Fingerprints) {
		t.Errorf("it has the fingerprints %v, and not %v", got, all)
	}
	some["scaled_size stage2"] = menu.FatalFingerprint
	if _, err := l.readmitMenu(t.Context(), must(m.WithFingerprints("earlier", some))); err == nil {
		t.Error("a menu with a fingerprint that says nothing is admitted")
	}
}
