#!/usr/bin/env python3
"""Prints the megabytes a second that this machine sends and receives while all machines exchange data as fast as they can,
and then how long a virtual machine waited for its host for each second that it ran.

probe.py --at UNIX_TIME THIS_HOST OTHER_HOST...

Run it on all machines with the same time, which must leave them all a few seconds to start. Give each the next few
machines of a ring as its others, so that one slow machine does not hide the speed of its neighbours.
"""
import argparse
import contextlib
import socket
import threading
import time

from record import machine_ticks

PORT, MESSAGE_BYTES = 11999, 1 << 18


def receive(connection: socket.socket, received: list[int]) -> None:
    memory = bytearray(MESSAGE_BYTES)
    with contextlib.suppress(OSError):
        while count := connection.recv_into(memory):
            received.append(count)


def listen(listener: socket.socket, received: list[int]) -> None:
    while True:
        threading.Thread(target=receive, args=(listener.accept()[0], received), daemon=True).start()


def send(host: str, sent: list[int]) -> None:
    message = bytes(MESSAGE_BYTES)
    with contextlib.suppress(OSError), socket.socket() as connection:  # a broken link shows as a low rate
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, MESSAGE_BYTES)
        connection.connect((host, PORT))
        while True:
            sent.append(connection.send(message))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--at", type=float, required=True, metavar="UNIX_TIME")
    parser.add_argument("--seconds", type=float, default=8)
    parser.add_argument("this_host")
    parser.add_argument("other_hosts", nargs="+")
    args = parser.parse_args()
    sent: list[int] = []
    received: list[int] = []
    threading.Thread(target=listen, args=(socket.create_server((args.this_host, PORT)), received), daemon=True).start()
    time.sleep(max(args.at - time.time(), 0))
    for host in args.other_hosts:
        threading.Thread(target=send, args=(host, sent), daemon=True).start()
    time.sleep(args.seconds / 2)  # for the links to reach their speed
    sent.clear()
    received.clear()
    before = machine_ticks()
    time.sleep(args.seconds)
    stolen, busy = (machine_ticks()[kind] - before[kind] for kind in ("stolen", "busy"))
    print(*(round(sum(counts) / args.seconds / 1e6) for counts in (sent, received)), f"{stolen / max(busy, 1):.2f}")


if __name__ == "__main__":
    main()
