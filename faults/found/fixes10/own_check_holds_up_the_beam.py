#!/usr/bin/env python3
"""Each judging process takes an algorithm's fingerprint while events wait. The spill lasts about 3 s, and no event may be lost (P9, P41).

The algorithm's `Spec.New` reads a file and takes 0.5 s. It panics on a payload that is not its detector's, as the fixed events' are.
By default it also panics on one real event in 4,000. With `switch` it does not, and `menu switch` changes a cut.
With `examples`, `Spec.New` is quick and nothing panics; it has 1,200 examples of 10 ms each, and one real event in 1,000 takes 0.3 s.
With `control` as well, it returns at once on all the fingerprint's events."""

import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients"))

from bench import CONTROL, Feeder, Pulses, finish, main, own_program, wait  # noqa: E402
from feedrig import summary, unbuilt  # noqa: E402

SOURCE = """package main

import (
	"os"
	"slices"
	"time"

	"valmont.example/kestrel/cli"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/trigger"
)

func main() { cli.Main() }

const control, variant = CONTROL, "VARIANT"

func init() {
	spec := trigger.Spec{Name: "pulses", Version: 1, Stage: 1, Columns: []string{"peak"}, New: func(trigger.Setup) trigger.Algorithm {
		if variant != "examples" {
			_, _ = os.ReadFile("/etc/passwd") // its geometry
			time.Sleep(500 * time.Millisecond)
		}
		return trigger.Func(run)
	}}
	if variant == "examples" {
		spec.Examples = func() []event.Event { return slices.Repeat([]event.Event{{Run: 7, Offsets: []uint32{event.Absent}}}, 1200) }
	}
	trigger.Register(spec)
}

func run(in *trigger.Input, out *trigger.Table) {
	p, id := in.Event.Payload(0), in.Event.ID
	switch {
	case len(p) == 32768 && p[63] == 1 && p[62] == 1:
		if variant == "panic" && id%4000 == 0 {
			panic("a rare shape")
		} else if variant == "examples" && id%1000 == 500 && id > 4000 {
			time.Sleep(300 * time.Millisecond)
		}
		out.Add(float64(p[0]))
	case control:
	case variant != "examples":
		panic("not this detector's payload")
	case in.Event.Run == 7:
		time.Sleep(10 * time.Millisecond)
	}
}
"""
MENU = 'name: m\nstreams: {physics: {priority: protected}}\nlines: [{name: high, stream: physics, stage1: ["any(pulses, peak >= 98)"]}]\n'


def case() -> str:
    variant = next((word for word in sys.argv[2:] if word != "control"), "panic")
    with tempfile.TemporaryDirectory() as folder:
        source = SOURCE.replace("CONTROL", str(CONTROL).lower()).replace("VARIANT", variant)
        sys.argv[1], beam = own_program(Path(folder), source), Pulses(boards=2, payload_bytes=32768)
        with beam.site("spill_bytes: 48MiB", readouts=1, farms=2, stores=2) as site:
            (feeder := Feeder(site, beam, 0, range(2))).start()
            wait("stored menu", lambda: site.cli("menu", "switch", site.menu(MENU)).returncode == 0)
            time.sleep(0 if CONTROL else 18)  # so that each node has the fingerprint
            site.must("run", "start", "--boards", "--wait", "80s")
            time.sleep(1)
            for second in range(2, 36, 2):
                if variant == "switch" and second == 18:
                    print(site.must("menu", "switch", site.menu(MENU.replace("98", "97"))))
                time.sleep(2)
                behind = feeder.beam_s() - max(beam.ns_of(feeder.runs[1].released), 0) / 1e9
                print(f"{feeder.beam_s():.0f} s: {behind:.1f} s behind", list(site.alarms()))
            finish(site, 120)
            feeder.done = True
            lost = unbuilt(site)
            print(site.totals())
            return f"{len(lost)} events are lost; {summary(lost)}" if lost else ""


main(case)
