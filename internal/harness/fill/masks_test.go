package fill

import (
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/site/sitefile"
)

func TestEachAutomaticMaskNeedsACause(t *testing.T) {
	sc, seven := scenario.Default(), parcel.SetOf(7)
	sc.AutoMask, sc.Expect.Masked = &scenario.AutoMask{AtMost: new(2), Never: []string{"0"}}, new(uint64(10))
	sc.Steps = []scenario.Step{{At: 2 * time.Second, Do: scenario.SilenceBoard, Board: new(7), For: 4 * time.Second}}
	killed := []fault.Applied{{TimeS: 20, Nodes: []string{"readout-0"}}}
	for want, r := range map[string]Report{
		"":                     {AutoMasks: []MaskChange{{TimeS: 3.1, Masked: seven}, {TimeS: 11.1, Unmasked: seven}, {TimeS: 22, Masked: parcel.SetOf(1, 2)}}},
		"sick for only 500ms":  {AutoMasks: []MaskChange{{TimeS: 2.5, Masked: seven}}},
		"board 400 was masked": {AutoMasks: []MaskChange{{TimeS: 22, Masked: parcel.SetOf(400)}}},
		"sound for only 1s":    {AutoMasks: []MaskChange{{TimeS: 3, Masked: seven}, {TimeS: 7, Unmasked: seven}}},
		"`never` lists it":     {AutoMasks: []MaskChange{{TimeS: 22, Masked: parcel.SetOf(0)}}},
		"at most 2 may be":     {AutoMasks: []MaskChange{{TimeS: 22, Masked: parcel.SetOf(1, 2, 3)}}},
		"masked: 11 events":    {Masked: 11},
	} {
		var f findings
		r.Faults = killed
		evidence{site: sitefile.Local(sc, t.TempDir())}.checkMasks(&f, &r)
		if len(f) != min(len(want), 1) || !strings.Contains(strings.Join(f, ""), want) {
			t.Errorf("wanted %q, and found %q", want, f)
		}
	}
}
