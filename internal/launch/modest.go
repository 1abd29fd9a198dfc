package launch

import "valmont.example/kestrel/internal/site/scenario"

// Modest is a scenario of full-size events on a small cluster, at a rate that leaves most of
// the machine idle.
func Modest(name string, cores int, memory uint64) scenario.Scenario {
	const eventsPerCore, mostCores, bytesPerCore = 250, 32, 256 << 20
	cores = min(cores, int(max(1, min(memory/bytesPerCore, mostCores))))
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

// idle is the scenario of a new cluster that `up` starts.
func idle() scenario.Scenario {
	return Modest("local", min(Cores(), 8), AvailableMemory())
}
