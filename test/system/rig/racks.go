package rig

import (
	"fmt"
	"testing"
)

// StartRacks starts a site that can spare a rack. Rack N, from 0 to 2, has control-N, farm-N, and one store process
// with the disks store-2N and store-2N+1. keys are added to the site file. It starts no run.
func StartRacks(t *testing.T, scenario, keys string) *Machines {
	m := newMachines(t, scenario, `
readout: [N1]
farm: [{hosts: "N[2-4]", workers: 1}]
store: [{hosts: N5, disks: "store-[0-1]"}, {hosts: N6, disks: "store-[2-3]"}, {hosts: N7, disks: "store-[4-5]"}]
control: ["N[8-10]"]
`+keys)
	m.StartNode("readout-0", "")
	for rack := range 3 {
		m.StartNode(fmt.Sprint("control-", rack), "")
		m.StartNode(fmt.Sprint("farm-", rack), "")
		m.StartNode(fmt.Sprint("store-", 2*rack), "")
	}
	return m
}
