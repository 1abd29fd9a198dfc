"""Fills on a site that is too small for its beam, with each role on cores of its own. Needs 16 idle cores.

overload.py KESTREL excess farm|readout|both [FACTOR...]
    Finds what the short party can build, then takes beams of so many times that, with nothing to prescale.
overload.py KESTREL remedies cpu|bytes
    Takes one beam with one farm core, with room to spill, with room to park unjudged, and with neither.
"""
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

CORES = sorted(os.sched_getaffinity(0))
SECONDS = 25
EXPECT = "expect: {dead_time: 1000000000, max_residence: 1h, shed: allowed, spill: allowed}"
SITE = """dir: data
readout: [{{hosts: {net}.1, nodes: 4}}]
farm: [{{hosts: {net}.1, nodes: {farm}, workers: 1}}]
store: [{{hosts: {net}.1, nodes: 3}}]
control: [{{hosts: {net}.1, nodes: 1}}]
"""


def pin(pid: int, cores: dict[str, list[int]], inherited: list[int]) -> None:
    """Moves a process and its descendants to the cores of the role that their command names."""
    try:
        words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        own = cores.get(words[1] if len(words) > 1 else "", inherited)
        for task in Path(f"/proc/{pid}/task").iterdir():
            os.sched_setaffinity(int(task.name), own)
            for child in (task / "children").read_text().split():
                pin(int(child), cores, own)
    except OSError:
        pass  # it has ended


def fill(kestrel: str, scenario: str, farm: int, cores: dict[str, list[int]]) -> dict[str, Any]:
    rest = CORES[12:]
    with tempfile.TemporaryDirectory(prefix="kestrel-overload-") as folder:
        net = f"127.62.{random.randrange(1, 255)}"
        Path(folder, "site.yaml").write_text(SITE.format(net=net, farm=farm))
        Path(folder, "fill.yaml").write_text(f"{scenario}\n{EXPECT}\n")
        subprocess.run([kestrel, "site", "init", "site.yaml"], cwd=folder, check=True, capture_output=True)
        command = [kestrel, "fill", "fill.yaml", "--site", "site.yaml", "--host", f"{net}.1", "--report", "report.json"]
        process = subprocess.Popen(command, cwd=folder, stdout=sys.stderr)
        while process.poll() is None:
            pin(process.pid, {"detector": CORES[6:12], **cores}, rest)
            time.sleep(0.25)
        report: dict[str, Any] = json.loads(Path(folder, "report.json").read_text())
        return report


def excess(kestrel: str, party: str, factors: list[float]) -> None:
    farm, cores = {
        "farm": (1, {"farm": CORES[:1], "readout": CORES[1:6]}),
        "readout": (5, {"readout": CORES[:1], "farm": CORES[1:6]}),
        "both": (4, {"readout": CORES[:1], "farm": CORES[:1]}),
    }[party]
    # With memory for the whole beam nothing is spilled or lost, and the time to finish it gives the speed.
    rate, seconds = 60_000, 3
    trial = fill(kestrel, f"rate: {rate}\nmenu: none\nreadout_buffer: {seconds}s\nspill_bytes: 0\nbeam: [{{for: {seconds}s}}]", farm, cores)
    capacity = trial["rejected"] / (seconds + trial["residence_ms"]["max"] / 1000)
    print(f"{party}: builds {capacity:.0f} events/s", flush=True)
    for factor in factors:
        r = fill(kestrel, f"rate: {round(capacity * factor)}\nmenu: none\nspill_bytes: 256MiB\nbeam: [{{for: {SECONDS}s}}]", farm, cores)
        lost = (r["dead_time_events"] + r["incomplete"]) / r["events"]
        kept = r["events"] * (1 - lost) / SECONDS  # well above the capacity, it shows that the trial read low
        print(f"  x{factor}: excess {1 - 1 / factor:.1%}, lost {lost:.1%} ({r['incomplete']} incomplete), kept {kept:.0f} events/s, "
              f"{r['beam_cpu_s']['farm']:.0f}+{r['beam_cpu_s']['readout']:.0f} CPU-s, {r['retried_events']} retried, {len(r['violations'])} violations", flush=True)


# For each workload: a beam too large for one core, and the room that lets each remedy carry all of it.
WORKLOADS = {
    "cpu": ("rate: 950\nmenu: {saved: 0.01}\ncost: {stage1: 1ms}", {
        "spill": ("8GiB", "256MiB"), "parking": ("0", "8GiB"), "two steps": ("0", "256MiB")}),
    "bytes": ("rate: 20000\nmenu: {saved: 0.001}", {"spill": ("8GiB", "8GiB"), "two steps": ("0", "8GiB")}),
}


def remedies(kestrel: str, workload: str) -> None:
    beam, rooms = WORKLOADS[workload]
    for name, (spill, buffer) in rooms.items():
        scenario = f"seed: 13\n{beam}\nspill_bytes: {spill}\nbuffer_bytes: {buffer}\nbeam: [{{for: 20s}}]"
        r = fill(kestrel, scenario, 1, {"farm": CORES[:1], "readout": CORES[1:6]})
        events, parked = r["events"], r["counters"].get("events_unjudged", 0)
        print(f"{workload}, {name}: dead {r['dead_time_events']}, spilled {(r['spilled_events'] - parked) / events:.0%}, parked {parked / events:.0%}, "
              f"partly {r['partly_built'] / events:.0%}, unexamined {sum(r['unexamined'].values()) / events:.0%}, "
              f"{r['counters']['bytes_built'] / events / 1000:.0f} KB/event, saved {list(r['streams'].items())}, buffer {r['buffer_peak']:.0%}, "
              f"worst {r['residence_ms']['max']:.0f} ms, drain {r['drain_s']:.0f} s, {len(r['violations'])} violations", flush=True)


if __name__ == "__main__":
    program = os.path.abspath(sys.argv[1])
    if sys.argv[2] == "excess":
        excess(program, sys.argv[3], [float(f) for f in sys.argv[4:]] or [1.1, 1.3, 2])
    else:
        remedies(program, sys.argv[3])
