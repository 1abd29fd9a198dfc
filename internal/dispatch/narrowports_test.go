package dispatch

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func narrowFarmPorts(r *rig, speed float64) {
	for _, n := range r.nodes {
		n.port.speed = speed / float64(len(r.nodes))
	}
}

// lostToNarrowPorts adds up the dead time of 36 small sites, some of whose ports fall to a share of the beam that the top level carries.
func lostToNarrowPorts(narrow func(r *rig, speed float64)) (lost float64) {
	for _, nominal := range []float64{600, 1000, 5000} {
		for _, spill := range []float64{0, 3} {
			for _, speed := range []float64{0.25, 0.3} {
				for seed := range uint64(3) {
					r := newRig(small(4, len(charmPrescales), 3, spill).with(func(sh *shape) { sh.seed, sh.nominal, sh.readouts, sh.machines = seed, nominal, 6, 6 }))
					r.run(3 * s)
					narrow(r, speed)
					r.run(20 * s)
					lost += r.lost()
				}
			}
		}
	}
	return lost
}

func TestNarrowPortsAtTheStoresCauseNoDeadTime(t *testing.T) {
	t.Parallel()
	if lost := lostToNarrowPorts(func(r *rig, speed float64) { r.stores = speed }); lost > 0 {
		t.Errorf("%.1f s of beam were lost", lost)
	}
}

// Slices that are large, or are hedged or taken back for no gain, only add to the ports' queues.
func TestNarrowFarmPortsCauseNoDeadTime(t *testing.T) {
	t.Parallel()
	if lost := lostToNarrowPorts(narrowFarmPorts); lost > 0 {
		t.Errorf("%.1f s of 720 were lost", lost)
	}
}

// The ring lasts for so little time that the floor must rise well before its usual mark.
func TestABoardThatTurnsNoisyCausesNoDeadTime(t *testing.T) {
	r := newRig(small(4, len(charmPrescales), 2, 0))
	r.run(2 * s)
	r.ports[0].speed, r.ports[0].ring = 0.37, 300*ms
	r.run(3 * s)
	if r.lost() > 0 {
		t.Error(r)
	}
}

// The farm's ports carry a quarter of the beam, and lose packets of any link alike. Nothing limits the readouts.
func TestNarrowFarmPortsAreNotBlamedOnSoundReadouts(t *testing.T) {
	blamed := func(seed uint64, speed float64) bool {
		r := newRig(small(4, len(charmPrescales), 2, 0).with(func(sh *shape) { sh.seed, sh.readouts, sh.machines = seed, 6, 6 }))
		r.run(3 * s)
		narrowFarmPorts(r, speed)
		for r.now < 30*s {
			if r.run(100 * ms); r.loadOf(model.ReadoutResource).Need() > 1 {
				return true
			}
		}
		return false
	}
	if blamed(0, 100) {
		t.Fatal("a readout is found short, though no port is narrow")
	}
	if blamed(0, 0.25) || blamed(1, 0.25) || blamed(2, 0.25) {
		t.Error("the beam is said to need more than a sound readout's speed")
	}
}

func TestOneNarrowReadoutPortAmongAFewIsNamed(t *testing.T) {
	r := newRig(small(4, len(charmPrescales), 2, 0).with(func(sh *shape) { sh.readouts, sh.machines = 6, 6 }))
	r.run(3 * s)
	r.ports[2].speed, r.spillCost = 0.5, 0
	for r.run(s); r.now < 20*s; r.run(100 * ms) {
		if l := r.loadOf(model.ReadoutResource); l.Need() > 1 && (len(l.Nodes) != 1 || l.Nodes[0] != "readout-2") || r.now == 4*s && l.Need() <= 1 {
			t.Fatalf("at %v: %+v", r.now, l)
		}
	}
}
