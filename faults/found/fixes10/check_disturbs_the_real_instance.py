#!/usr/bin/env python3
"""An algorithm's `Spec.New` builds a table of its boards' places from `Setup.Boards`, and keeps it in a package variable.
Every event with a large pulse must be saved by the protected line (P5). With `once` the table is built by the first call only.
With `control` each instance has its own."""

import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients"))

from bench import CONTROL, Feeder, Pulses, finish, main, own_program  # noqa: E402

SOURCE = """package main

import (
	"valmont.example/kestrel/cli"
	"valmont.example/kestrel/trigger"
)

func main() { cli.Main() }

var width []float64 // each board's share of the ring

func init() {
	trigger.Register(trigger.Spec{Name: "pulses", Version: 1, Stage: 1, Columns: []string{"density"}, New: func(s trigger.Setup) trigger.Algorithm {
		OWN
		if width == nil || ALWAYS {
			width = make([]float64, s.Boards)
			for board := range width {
				width[board] = float64(s.Boards) / 32
			}
		}
		return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
			if p := in.Event.Payload(0); len(p) > 0 {
				out.Add(float64(p[0]) * width[0])
			}
		})
	}})
}
"""
MENU = 'name: m\nstreams: {physics: {priority: protected}}\nlines: [{name: high, stream: physics, stage1: ["any(pulses, density >= 90)"]}]\n'


def case() -> str:
    source = SOURCE.replace("OWN", "var width []float64" if CONTROL else "").replace("ALWAYS", str("once" not in sys.argv[2:]).lower())
    with tempfile.TemporaryDirectory() as folder:
        sys.argv[1], beam = own_program(Path(folder), source), Pulses(boards=32)
        with beam.site(readouts=1, farms=2, stores=2) as site:
            (feeder := Feeder(site, beam, 0, range(32))).start()
            site.must("run", "start", "--boards", "--menu", site.menu(MENU), "--wait", "80s")
            time.sleep(12)
            print(site.banner(), site.alarms())
            if feeder.runs[1].released <= beam.first:
                return "no event has been judged"
            finish(site)
            feeder.done = True
            print(site.totals())
            large = [d for d in site.rows("decisions", "--all") for i in range(d["first"], d["last"] + 1) if i % 100 >= 90]
            missed = sum(d["decision"] != "saved" for d in large)
            return f"{missed} of the protected line's {len(large)} events are not saved" if missed else ""


main(case)
