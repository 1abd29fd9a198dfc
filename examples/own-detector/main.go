// Command own-detector is a whole Kestrel, with the algorithms of a detector of 37 digitisers.
// docs/own-detector.md builds it and takes it from the first run to a rehearsal.
package main

import (
	"embed"
	"math"
	"slices"

	"valmont.example/kestrel/cli"
	"valmont.example/kestrel/recording"
	"valmont.example/kestrel/trigger"
)

func main() { cli.Main() }

// examples is a few recorded showers, on which every node must get the same rows before it may judge.
// slow_fit needs pulses, so it is checked on them too.
//
//go:embed examples/*.raw
var examples embed.FS

func init() {
	trigger.Register(trigger.Spec{
		Name: "pulses", Version: 1, Stage: 1,
		Doc:      "A row for each board that saw something: its highest sample (ADC counts), and its number of samples.",
		Columns:  []string{"board", "peak", "samples"},
		Examples: recording.Examples(examples),
		New:      newPulses,
	})
	trigger.Register(trigger.Spec{
		Name: "slow_fit", Version: 1, Stage: 1,
		Doc:         "One row: the summed peaks (ADC counts), found by a fit that takes about 3 ms.",
		Columns:     []string{"sum"},
		Needs:       []string{"pulses"},
		Calibration: map[string]float64{"fit_steps": 3e5},
		Ranges:      map[string]trigger.Range{"fit_steps": {Min: 1, Max: 1e8}},
		New:         newSlowFit,
	})
}

func newPulses(setup trigger.Setup) trigger.Algorithm {
	return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
		for board := range setup.Boards {
			if samples := in.Event.Payload(board); len(samples) > 0 {
				out.Add(float64(board), float64(slices.Max(samples)), float64(len(samples)))
				in.Work += uint64(len(samples))
			}
		}
	})
}

func newSlowFit(setup trigger.Setup) trigger.Algorithm {
	steps := trigger.Int(setup.Calibration["fit_steps"])
	return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
		var sum, fit float64
		pulses := in.Needs[0]
		for i := range pulses.Len() {
			sum += pulses.Row(i)[pulses.Column("peak")]
		}
		for range steps {
			fit = math.Sqrt(sum * (fit + 1))
		}
		in.Work += uint64(steps)
		out.Add(fit)
	})
}
