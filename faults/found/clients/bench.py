"""What the scripts in this folder share: a program with algorithms of its own, and a beam whose physics the scripts can work out."""

from __future__ import annotations

import contextlib
import json
import struct
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
sys.path[:0] = [str(Path(__file__).resolve().parents[1] / name) for name in ("feeders", "decisions")]

from common import own_program  # noqa: E402
from feedrig import CONTROL, Beam, Feeder, Site, begin, finish, main, wait  # noqa: E402

__all__ = ["CONTROL", "Beam", "Feeder", "Pulses", "Site", "begin", "finish", "main", "own_program", "taking", "tried", "wait"]

SOURCE = """package main

import (
	"encoding/binary"

	"valmont.example/kestrel/cli"
	"valmont.example/kestrel/trigger"
)

func main() { cli.Main() }

func pulse(name string, limit uint64) {
	trigger.Register(trigger.Spec{Name: name, Version: 1, Stage: 1, Columns: []string{"peak"}, New: func(trigger.Setup) trigger.Algorithm {
		return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
			if p := in.Event.Payload(0); len(p) >= 8 {
				peak := binary.LittleEndian.Uint64(p)
				in.Exhausted = peak >= limit
				out.Add(float64(peak))
			}
		})
	}})
}

func init() {
	pulse("pulses", 1000)
	pulse("fit", 90) // runs out of steps on the largest pulses
}
"""


class Pulses(Beam):
    """Board 0 has a pulse, whose peak goes from 0 to 99 and round again. So `peak >= 98` is exactly 2% of the beam."""

    def payload(self, board: int, event: int) -> bytes:
        return struct.pack("<Q", event % 100).ljust(self.payload_bytes, b"\1") if board == 0 else b""


@contextlib.contextmanager
def taking(beam: Beam, menu: str, keys: str = "", site_rate: int = 0, source: str = SOURCE, hold: bool = False) -> Iterator[tuple[Site, Feeder]]:
    """A site of one readout, in a run under the menu. It builds the program from the tree in the current folder."""
    with tempfile.TemporaryDirectory() as folder:
        sys.argv[1] = own_program(Path(folder), source)
        sized = Beam(site_rate or beam.rate, beam.boards, beam.payload_bytes)
        with sized.site(keys, readouts=1, farms=2, stores=2) as site:
            feeder = Feeder(site, beam, 0, range(beam.boards))
            try:
                if hold:
                    wait("hold", lambda: site.cli("stage2", "hold").returncode == 0)
                begin(site, [feeder], menu=menu)
                yield site, feeder
            finally:
                feeder.done = True


def tried(site: Site, menu: str, *options: str) -> Any:
    """The report of `menu try`, or its refusal as text."""
    done = site.cli("menu", "try", site.menu(menu), *options, "--json")
    return json.loads(done.stdout) | {"exit": done.returncode, "said": done.stderr.strip()} if done.stdout else done.stderr.strip()
