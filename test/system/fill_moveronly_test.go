package system

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"

	"valmont.example/kestrel/test/system/rig"
)

func TestAFillFromASiteFileLeavesItsDestinationAndItsRealRunsAlone(t *testing.T) {
	t.Parallel()
	s := rig.New(t)
	host := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(254), rand.IntN(256))
	s.Write("small.yaml", rig.Small+"beam: [{for: 1s}]")
	s.Write("site.yaml", strings.ReplaceAll(`
dir: data
scenario: small.yaml
readout: [HOST]
farm: [HOST]
control: [HOST]
store: [{hosts: HOST, rack: 0}, {hosts: HOST, rack: 1}]
`, "HOST", host)+"transfer: {to: [file://"+s.Path("tape")+"]}")
	s.Run("site init site.yaml", 0)
	on := " --site site.yaml --host " + host
	wantNo := func(name string) {
		if _, err := os.Stat(s.Path(name)); err == nil {
			t.Errorf("%s has been written", name)
		}
	}
	s.Run("fill"+on, 0)
	wantNo("tape")

	up := s.Start("up" + on)
	s.Await(up, "ready: ")
	s.Run("run start --wait 2m --site site.yaml", 0)
	s.Run("run stop --drain --site site.yaml", 0)
	s.Eventually("the real run at the destination", func() bool {
		_, err := os.Stat(s.Path("tape/run-2/manifest.json"))
		return err == nil
	})
	s.Signal(up, syscall.SIGTERM)
	s.Finish(up, 0)
	wantNo("tape/run-1")

	s.Write("frees.yaml", rig.Small+"beam: [{for: 1s}]\ntransfer: {to: [file://"+s.Path("scratch")+"], free: true}")
	if refusal := s.Run("fill frees.yaml"+on, 1); !strings.Contains(refusal, "run 2, which no fill began") {
		t.Error(refusal)
	}
	wantNo("scratch")
}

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
