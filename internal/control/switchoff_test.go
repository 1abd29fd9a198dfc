package control

import (
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/monitor/failures"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestALineGoesOffOnlyForFailuresWithTheComingCodeAndPayloads(t *testing.T) {
	const text = "name: x\nrelease: r\nstreams: {s: {priority: protected}}\nlines: [{name: l, stream: s, stage1: [{algorithm: veto}], stage2: [{algorithm: fit}]}]\n"
	m := must(menu.ParseWith("file", []byte(text), func(string) (release.Hash, *release.Manifest, error) {
		return release.Hash(strings.Repeat("e", 64)), &release.Manifest{Algorithms: []release.Algorithm{
			{Name: "veto", Version: 1, Stage: 1, Columns: []string{"x"}, Conditions: []string{"noise"}},
			{Name: "hits", Version: 1, Stage: 2, Columns: []string{"x"}, Conditions: []string{"alignment"}},
			{Name: "fit", Version: 1, Stage: 2, Columns: []string{"x"}, Needs: []string{"hits"}},
		}}, nil
	}))
	with := func(name, hash string) conditions.Set { return conditions.Set{{Name: name, Hash: hash}} }
	bad := conditions.Sets{with("noise", "old"), with("alignment", "bad")}
	counter := telemetry.Labelled(model.AlgorithmPanics[1], model.AlgorithmLabel(m.WithPayloads(bad).VersionFor(2, "fit"), "fit"))
	var meter failures.Meter
	meter.Tick(time.Now())
	meter.Hear("farm-0", 1, nil)
	meter.Hear("farm-0", 1, map[string]int64{counter: 100})
	if list := meter.Failing(1, func(string) int { return 1 }); len(list) != 1 || list[0].Menu != m.Version || list[0].Events != 100 {
		t.Errorf("the alarm is told of %+v", list)
	}
	for name, c := range map[string]struct {
		menu     string
		payloads conditions.Sets
		off      bool
	}{
		"the same payloads":                    {m.Version, bad, true},
		"a new payload that it does not read":  {m.Version, conditions.Sets{with("noise", "new"), bad[1]}, true},
		"a new payload that it reads":          {m.Version, conditions.Sets{bad[0], with("alignment", "sound")}, false},
		"a payload that has yet to come":       {m.Version, conditions.Sets{bad[0]}, false},
		"the same payloads, under mended code": {"mended", bad, false},
	} {
		coming := [2]ledger.Judging{{Menu: m.Version, Payloads: conditions.Sets{c.payloads[0]}}, {Menu: c.menu, Payloads: c.payloads}}
		if off := wouldGoOnFailing(m, "fit", coming, func(version string) bool { return meter.Confirms(version, "fit", 1, 1) }); off != c.off {
			t.Errorf("with %s, the line goes off: %v", name, off)
		}
	}
}
