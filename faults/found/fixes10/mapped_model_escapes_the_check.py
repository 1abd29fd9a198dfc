#!/usr/bin/env python3
"""`Spec.New` maps its model file into memory. One farm node's file is replaced under beam, and then `menu switch` changes a cut.
The node must not judge with the new model (P5, P116). With `control` the file is read instead of mapped."""

import os
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "clients"))

from bench import CONTROL, Feeder, Pulses, begin, finish, main, own_program  # noqa: E402

SOURCE = """package main

import (
	"os"
	"syscall"

	"valmont.example/kestrel/cli"
	"valmont.example/kestrel/trigger"
)

func main() { cli.Main() }

func load() []byte {
	if READS {
		model, _ := os.ReadFile(os.Getenv("MODEL"))
		return model
	}
	f, _ := os.Open(os.Getenv("MODEL"))
	defer f.Close()
	model, _ := syscall.Mmap(int(f.Fd()), 0, 1, syscall.PROT_READ, syscall.MAP_PRIVATE)
	return model
}

func init() {
	trigger.Register(trigger.Spec{Name: "net", Version: 1, Stage: 1, Columns: []string{"score"}, New: func(trigger.Setup) trigger.Algorithm {
		model := load()
		return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
			score := int(model[0])
			if p := in.Event.Payload(0); len(p) > 0 {
				score += int(p[0])
			}
			out.Add(float64(score))
		})
	}})
}
"""
MENU = 'name: m\nstreams: {physics: {priority: protected}}\nlines: [{name: high, stream: physics, stage1: ["any(net, score >= 100)"]}]\n'


def case() -> str:
    with tempfile.TemporaryDirectory() as name:
        shared, own, new = Path(name, "shared"), Path(name, "own"), Path(name, "new")
        for path, weight in (shared, 10), (own, 10), (new, 2):
            path.write_bytes(bytes([weight]))
        os.environ["MODEL"], beam = str(shared), Pulses(boards=2)
        sys.argv[1] = own_program(Path(name), SOURCE.replace("READS", str(CONTROL).lower()))
        site = beam.site(readouts=1, farms=2, stores=2)
        site.prefix = {"farm-1": ["env", f"MODEL={own}"]}
        with site:
            begin(site, [feeder := Feeder(site, beam, 0, range(2))], menu=MENU)
            time.sleep(4)
            new.rename(own)
            switch = site.cli("menu", "switch", site.menu(MENU.replace("100", "99.5")))
            print(switch.stdout, switch.stderr)
            time.sleep(10)
            print(site.alarms())
            finish(site)
            feeder.done = True
            large = [d for d in site.rows("decisions", "--all") for i in range(d["first"], d["last"] + 1) if i % 100 >= 90]
            missed = sum(d["decision"] != "saved" for d in large)
            return f"{missed} of the protected line's {len(large)} events are not saved" if missed else ""


main(case)
