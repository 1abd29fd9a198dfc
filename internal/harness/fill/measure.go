package fill

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/launch/supervise"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// metricsAge is a little more than the longest period at which the nodes of a site of this size write their metrics.
func metricsAge(nodes int) time.Duration { return node.MetricsPeriod(site.Readout, nodes) * 6 / 5 }

// generator stands for the board programs among the roles that use CPU time.
const generator site.Role = "generator"

var cpuRoles = append([]site.Role{generator}, site.AllRoles...)

// cpuSeconds is CPU time by role.
type cpuSeconds map[site.Role]float64

// plus returns c + sign × other.
func (c cpuSeconds) plus(sign float64, other cpuSeconds) cpuSeconds {
	sum := cpuSeconds{}
	maps.Copy(sum, c)
	for role, seconds := range other {
		sum[role] += sign * seconds
	}
	return sum
}

// cpu returns what the nodes have used since they were first started.
func (a *agent) cpu() cpuSeconds {
	nodes := a.FirstOfEachProcess()
	processes := make([]*supervise.Process, len(nodes))
	for i, n := range nodes {
		processes[i] = a.Processes[n]
	}
	times, _ := supervise.CPU(processes) // none without /proc
	seconds := cpuSeconds{generator: a.Boards.CPU().Seconds()}
	for i, spent := range times {
		seconds[nodes[i].Role] += spent.Seconds()
	}
	return seconds
}

// measurements is what one machine saw of a run.
type measurements struct {
	// Joined is how long after the run's start the machine last joined the run. It is 0 if the machine was there throughout.
	Joined time.Duration `json:"joined,omitempty"`

	Faults  []fault.Applied `json:"faults,omitempty"`
	CPU     cpuSeconds      `json:"cpu"`      // from the start to the end of the drain
	BeamCPU cpuSeconds      `json:"beam_cpu"` // to the end of the beam; nil until then
	TCP     tcpCounts       `json:"tcp"`

	Metrics  telemetry.Snapshot     `json:"metrics"` // of all its nodes
	Readouts map[string]readoutMark `json:"readouts,omitempty"`
	Deaths   map[string][]string    `json:"deaths,omitempty"` // that no fault caused, by node
}

// readoutMark is what is kept apart for each readout.
type readoutMark struct {
	ResidenceUs int64 `json:"residence_us"` // the worst
	Spilled     int64 `json:"spilled"`
	Restarted   bool  `json:"restarted"`  // during the run
	Overflowed  bool  `json:"overflowed"` // it had no room for some events
}

func metricsFiles(dir string) []string {
	entries, _ := os.ReadDir(dir) // a folder that cannot be read fails the node itself
	var files []string
	for _, entry := range entries {
		if match, _ := filepath.Match("metrics-*.json", entry.Name()); match {
			files = append(files, filepath.Join(dir, entry.Name()))
		}
	}
	return files
}

// startedAfter reports whether a process was started in a node's folder after t.
func startedAfter(dir string, t time.Time) bool {
	return slices.ContainsFunc(metricsFiles(dir), func(path string) bool {
		var bootUs int64
		_, err := fmt.Sscanf(filepath.Base(path), "metrics-%d.json", &bootUs)
		return err == nil && bootUs > t.UnixMicro()
	})
}

// readMetrics returns each node's metrics, over all its lives.
func (a *agent) readMetrics() (map[site.Node]telemetry.Snapshot, error) {
	all := map[site.Node]telemetry.Snapshot{}
	var err error
	for _, n := range a.Own {
		metrics, nodeErr := node.ReadMetrics(a.Layout.NodeDir(n))
		all[n], err = metrics, errors.Join(err, nodeErr)
	}
	return all, err
}

// since subtracts from now what had been counted before the run, for example while the nodes finished an interrupted
// run.
func since(now, before telemetry.Snapshot) telemetry.Snapshot {
	for name, n := range now.Counters {
		now.Counters[name] = n - before.Counters[name]
	}
	for name, d := range now.Histograms {
		if earlier := before.Histograms[name]; earlier.Count() > 0 {
			now.Histograms[name] = d.Since(earlier)
		}
	}
	return now
}

// addNodes fills in what the nodes themselves counted.
func (m *measurements) addNodes(a *agent, start time.Time, before map[site.Node]telemetry.Snapshot) error {
	all, err := a.readMetrics()
	m.Readouts, m.Deaths = map[string]readoutMark{}, map[string][]string{}
	for n, metrics := range all {
		metrics = since(metrics, before[n])
		m.Metrics.Merge(metrics)
		if deaths := a.Processes[n].Deaths(); len(deaths) > 0 && a.Layout.LeadsProcess(n) {
			m.Deaths[n.Name()] = deaths
		}
		if n.Role == site.Readout {
			m.Readouts[n.Name()] = readoutMark{
				ResidenceUs: metrics.Histograms["residence_us"].Max,
				Spilled:     metrics.Counters["spilled_events"],
				Overflowed:  metrics.Counters["dead_time_events"] > 0,
				Restarted:   startedAfter(a.Layout.NodeDir(n), start),
			}
		}
	}
	return err
}
