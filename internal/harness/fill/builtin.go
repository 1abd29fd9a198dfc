package fill

import (
	"time"

	"valmont.example/kestrel/internal/harness/scenario"
	"valmont.example/kestrel/internal/proto/profile"
)

// modest is full-size events on a small cluster, at a rate that leaves most of
// the machine idle.
func modest(name string, cores int, memory uint64) scenario.Scenario {
	const eventsPerCore, mostCores = 250, 32
	cores = min(cores, mostCores)
	sc := scenario.Default()
	sc.Name = name
	sc.Cluster = scenario.Cluster{Readout: max(2, cores/8), Farm: max(3, cores/4), Store: 3, Control: 3, Racks: 3}
	if memory < 4<<30 { // too little for the full detector's simulated collisions
		sc.Detector.Boards, sc.Detector.EventBytes = sc.Detector.Boards/10, sc.Detector.EventBytes/10
	}
	// The readout buffers take at most a quarter of the memory.
	fits := float64(memory/4) / float64(sc.Detector.EventBytes) / sc.ReadoutBuffer.Seconds()
	sc.Rate = float64(max(10, int(min(float64(cores*eventsPerCore), fits))/10*10))
	sc.Menu.Saved = 0.003 // so that a short run has something to show
	sc.BufferBytes, sc.SpillBytes = 1<<30, 1<<30
	return sc
}

// Demonstration is a fill of under a minute, sized to this machine, in which a
// farm node is killed and another hangs. It needs no privilege.
func Demonstration() scenario.Scenario {
	sc := modest("demonstration", cores(), availableMemory())
	full := 1.0
	sc.Beam = []profile.Phase{{For: 2 * time.Second, Rate: 0.1, To: &full}, {For: 14 * time.Second, Rate: 1}}
	sc.Steps = []scenario.Step{
		{At: 4 * time.Second, Do: scenario.Kill, Role: "farm", For: 3 * time.Second},
		{At: 8 * time.Second, Do: scenario.SwitchMenu},
		{At: 11 * time.Second, Do: scenario.Pause, Role: "farm", For: 3 * time.Second},
	}
	return sc
}

// idle is the scenario of a new cluster that `up` starts.
func idle() scenario.Scenario {
	return modest("local", min(cores(), 8), availableMemory())
}
