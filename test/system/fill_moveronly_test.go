package system

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

func TestAMachineWithOnlyMoversEndsWithTheFillsResult(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	net := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	s.Write("small.yaml", rig.Small+"beam: [{for: 3s}]")
	s.Write("site.yaml", strings.ReplaceAll(`
dir: data
scenario: small.yaml
readout: [NET.1]
farm: [NET.1]
control: [NET.1]
store: [{hosts: NET.1, rack: 0}, {hosts: NET.1, rack: 1}]
mover: [NET.2]
`, "NET.", net)+"transfer: {to: [file://"+s.Path("tape")+"]}")
	s.Run("site init site.yaml", 0)
	other := s.Start("fill --site site.yaml --host " + net + "2")
	s.Await(other, "to start the run")
	s.Run("fill --site site.yaml --host "+net+"1", 0)
	s.Finish(other, 0)
}
