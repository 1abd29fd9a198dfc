"""A site of real processes in network and mount namespaces of its own, with a file system for each store. Needs root."""
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

SITE = """dir: data
readout: ["127.0.1.[1-2]"]
farm: [{{hosts: "127.0.2.[1-{farm}]", workers: 1}}]
store: ["127.0.3.[1-{stores}]"]
control: [127.0.4.1]
"""


def isolate() -> None:
    """Starts the script again inside new namespaces, unless it is there already."""
    if not os.environ.get("KESTREL_LAB"):
        os.environ["KESTREL_LAB"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, "-uB", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class Lab:
    def __init__(self, program: str, farm: int, stores: int, keys: str) -> None:
        self.program, self.counts = program, {"control": 1, "store": stores, "farm": farm, "readout": 2}
        self.dir = Path(tempfile.mkdtemp(prefix="kestrel-lab-"))
        self.file = self.dir / "site.yaml"
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.mounts: list[Path] = []
        self.file.write_text(SITE.format(farm=farm, stores=stores) + keys)
        subprocess.run([program, "site", "init", self.file], check=True, stdout=subprocess.DEVNULL)

    def mount(self, store: int, *arguments: str) -> Path:
        path = self.dir / "data" / f"store-{store}"
        path.mkdir(parents=True)
        subprocess.run(["mount", *arguments, path], check=True)
        self.mounts.append(path)
        return path

    def start(self) -> None:
        for role, count in self.counts.items():
            for index in range(count):
                command = [self.program, role, "--index", str(index), "--site", str(self.file)]
                self.nodes[f"{role}-{index}"] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def run(self, command: str) -> list[Any]:
        """Runs a command that must succeed, and returns the rows that it prints."""
        words = [self.program, *command.split(), "--json", "--site", str(self.file)]
        output = subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout
        return [json.loads(line) for line in output.splitlines() if line.startswith("{")]

    def until(self, holds: Callable[[Any], bool], seconds: float) -> Any:
        """Returns the first status of which something holds."""
        deadline = time.monotonic() + seconds
        while not holds(status := self.run("status")[0]):
            if time.monotonic() > deadline:
                sys.exit(f"gave up waiting, with {status['buffer']} and {status['storage']}")
            time.sleep(0.3)
        return status

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for node in self.nodes.values():
            node.terminate()
        for node in self.nodes.values():
            node.wait()
        for path in self.mounts:
            subprocess.run(["umount", path], check=False)
        shutil.rmtree(self.dir)
