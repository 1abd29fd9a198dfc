package capacity

import "valmont.example/kestrel/internal/proto/model"

// OneMachineResource names the machine that all nodes share, in a Bottleneck.
const OneMachineResource model.Resource = "machine"

// oneMachineCost is the processor time of all roles and the synthetic detector together, apart from judging. Its nodes
// are the readouts. It is fitted to fills on busy 32-core machines, where a byte costs more than on a small machine
// because all cores wait for the same memory (journal/planning-one-machine.md).
var oneMachineCost = cost{perGB: 1.08, perMessage: 100e-6, perNodeS: 0.0055}

const (
	// recordS is the further time for each readout's record of an event, whatever its size.
	recordS = 82e-9
	// usableShare is the share of a shared machine's cores that can be busy before slices begin to wait. The nodes work
	// in bursts, and each waits for the others.
	usableShare = 0.8
)

// oneMachine is the load on a machine that runs all nodes and has one disk. Nothing crosses a link. Stage two reads
// from the page cache, and the builders pack what they park once the disk is busy.
func (m sizing) oneMachine(readouts int) Role {
	nodes := float64(readouts)
	cores := oneMachineCost.cores(m.bytes, m.piecesPerS(readouts), nodes) + m.rate*(nodes*recordS+m.stage1S+m.keepUp*m.stage2S)
	return Role{
		Nodes: 1, Cores: cores, CPUShare: cores / (usableShare * float64(m.OneMachineCores)),
		DiskShare: 2 * m.parkedBytes * (1 - m.PackingSaves) / (m.Store.DiskMBS * 1e6),
	}
}

// oneMachineDemands lists what such a machine can run out of.
func oneMachineDemands(machine Role) []demand {
	return []demand{{Bottleneck{OneMachineResource, "cores"}, machine.CPUShare}, {Bottleneck{OneMachineResource, "disk"}, machine.DiskShare}}
}
