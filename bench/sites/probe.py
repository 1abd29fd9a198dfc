#!/usr/bin/env python3
"""Prints what the network costs this machine, in processor seconds for each gigabyte, and the seconds that the probe took.

probe.py THIS_HOST NEXT_HOST

Run it on all machines at once, in a ring. Each sends to the next at a steady rate, and receives from the one before.
Time that the host of a virtual machine has taken counts as a cost.
"""
import argparse
import socket
import threading
import time

from record import machine_ticks

PORT, MESSAGE_BYTES, PATIENCE_S = 11999, 1 << 18, 40


def receive(listener: socket.socket) -> None:
    connection, memory = listener.accept()[0], bytearray(MESSAGE_BYTES)
    while connection.recv_into(memory):
        pass


def connect(host: str) -> socket.socket:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return socket.create_connection((host, PORT), PATIENCE_S)
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--megabytes-per-s", type=float, default=250)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("this_host")
    parser.add_argument("next_host")
    args = parser.parse_args()
    receiver = threading.Thread(target=receive, args=(socket.create_server((args.this_host, PORT)),), daemon=True)
    before, message = machine_ticks(), bytes(MESSAGE_BYTES)
    receiver.start()
    messages = int(args.megabytes_per_s * 1e6 * args.seconds / MESSAGE_BYTES)
    with connect(args.next_host) as connection:
        began = time.monotonic()
        for sent in range(messages):
            time.sleep(max(began + args.seconds * sent / messages - time.monotonic(), 0))
            connection.sendall(message)
    took = time.monotonic() - began
    receiver.join(PATIENCE_S)
    after = machine_ticks()
    used_s = sum(after[kind] - before[kind] for kind in ("busy", "stolen")) / 100
    print(f"{used_s / (2 * messages * MESSAGE_BYTES / 1e9):.2f} {took:.1f}")


if __name__ == "__main__":
    main()
