#!/usr/bin/env python3
"""An experiment's run control in miniature: it follows a simulated accelerator through two fills.

Usage: follow_accelerator.py CREDENTIALS_FOLDER FIRST_RUN_NUMBER HOST:PORT...

Give the API address of every control node. docs/run-control.md explains the calls.
"""

import http.client
import itertools
import json
import socket
import ssl
import sys
import time
import uuid
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Literal, TypedDict, cast

BeamMode = Literal["injection", "ramp", "adjust", "stable beams", "dump"]
PATIENCE_S = 120


class Run(TypedDict):
    """The keys that this program uses of the schema Run in docs/openapi.json."""

    run: int
    ended: bool


def accelerator(fills: int) -> Iterator[BeamMode]:
    """Announce each change of mode. A real experiment would subscribe to the accelerator's messages here."""
    cycle: list[tuple[BeamMode, float]] = [("injection", 0.5), ("ramp", 0.5), ("adjust", 3), ("stable beams", 4), ("dump", 0.5)]
    for mode, seconds in cycle * fills:
        yield mode
        time.sleep(seconds)


class Kestrel:
    """A client of the control API, which rides out a change of control's leader."""

    def __init__(self, credentials: Path, addresses: list[str]) -> None:
        self.tls = ssl.create_default_context(cafile=credentials / "authority.pem")
        self.tls.load_cert_chain(credentials / "operator.pem")
        self.addresses = itertools.cycle(addresses)
        self.address = next(self.addresses)

    def post(self, path: str, body: str, command: str) -> tuple[int, bytes]:
        with closing(http.client.HTTPConnection(self.address)) as connection:
            plain = socket.create_connection((connection.host, connection.port), timeout=10)
            connection.sock = self.tls.wrap_socket(plain, server_hostname="node.kestrel")
            connection.request("POST", f"/v1/{path}", body, {"Kestrel-Command": command, "Kestrel-User": "run-control"})
            reply = connection.getresponse()
            return reply.status, reply.read()

    def call(self, path: str, **request: object) -> object:
        """Repeat a call until it is carried out or refused. All tries share one token, so it acts only once."""
        command, give_up, problem = uuid.uuid4().hex, time.monotonic() + PATIENCE_S, ""
        while time.monotonic() < give_up:
            try:
                status, body = self.post(path, json.dumps(request), command)
                reply = json.loads(body)
                if status == http.HTTPStatus.OK:
                    return reply
                code, problem = reply["code"], reply["message"]
            except (OSError, http.client.HTTPException) as error:
                code, problem = "not_leader", str(error)
            if code == "not_leader":
                self.address = next(self.addresses)
            elif code != "not_ready":
                break
            time.sleep(0.1)
        raise RuntimeError(f"{path}: {problem}")

    def await_end(self, number: int) -> None:
        while not any(run["run"] == number and run["ended"] for run in cast("list[Run]", self.call("runs"))):
            time.sleep(0.2)

    def free_number(self, wanted: int) -> int:
        """Kestrel takes the next number for itself if a fill has a tail, so look before choosing one."""
        return max([wanted] + [run["run"] + 1 for run in cast("list[Run]", self.call("runs"))])


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    kestrel, number = Kestrel(Path(sys.argv[1]), sys.argv[3:]), int(sys.argv[2])
    for mode in accelerator(fills=2):
        if mode == "adjust":  # collisions are about to begin
            number = kestrel.free_number(number)
            kestrel.call("runs/start", run=number)
            print(f"{mode}: run {number} started", flush=True)
        elif mode == "stable beams":  # physics gets a run of its own, and no collision is lost in between
            number = kestrel.free_number(number)
            kestrel.call("runs/start", run=number, next=True, token=uuid.uuid4().hex)
            print(f"{mode}: run {number} follows", flush=True)
        elif mode == "dump":
            kestrel.call("runs/stop", run=number)
            kestrel.await_end(number)
            print(f"{mode}: run {number} ended", flush=True)
            number += 10  # the experiment's other systems use some numbers between fills


if __name__ == "__main__":
    main()
