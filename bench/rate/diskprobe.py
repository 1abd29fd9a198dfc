#!/usr/bin/env python3
"""Writes to the disk that holds TMPDIR as the stores of reference.yaml do, in several ways, and prints how it coped.

diskprobe.py --mb-per-s 800 new kept reused new+allocated

24 writers each sync after every parcel, and start another file after 32 MB. Half of them write past the page cache.
A way is one of the first four words here, and any of the others, joined by +.

new        a file is deleted when it is the writer's third newest
kept       no file is deleted until the end
reused     such a file is written over
zeroed     such a file is zeroed with fallocate, and then written over
allocated  a new file's blocks are reserved first
direct     all writers bypass the page cache
cached     none does
large      parcels are four times as large
"""
import argparse
import ctypes
import mmap
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

WRITERS, FILE_BYTES, PARCEL_BYTES, FILES_EACH = 24, 32 << 20, 640 << 10, 3
FALLOC_FL_ZERO_RANGE = 0x10


def open_file(path: str, ways: set[str], direct: bool) -> int:
    file = os.open(path, os.O_WRONLY | os.O_CREAT | (os.O_DIRECT if direct else 0))
    if "zeroed" in ways:
        ctypes.CDLL(None).fallocate(file, FALLOC_FL_ZERO_RANGE, ctypes.c_long(0), ctypes.c_long(FILE_BYTES))
    elif "allocated" in ways:
        os.posix_fallocate(file, 0, FILE_BYTES)
    return file


def write(folder: str, ways: set[str], args: argparse.Namespace, deleter: ThreadPoolExecutor, writer: int) -> list[tuple[int, float]]:
    """Returns the bytes of each parcel, and the seconds that its write and sync took."""
    parcel = mmap.mmap(-1, 4 << 20, flags=mmap.MAP_PRIVATE)
    parcel.madvise(mmap.MADV_HUGEPAGE)
    parcel.write(os.urandom(len(parcel)))
    size = PARCEL_BYTES * (4 if "large" in ways else 1)
    direct, overwrites = "direct" in ways or ("cached" not in ways and writer % 2 == 0), bool(ways & {"reused", "zeroed"})
    period = size * WRITERS / (args.mb_per_s * 1e6)
    done: list[tuple[int, float]] = []
    began, number = time.monotonic(), 0
    while time.monotonic() < began + args.seconds:
        file = open_file(f"{folder}/{writer}-{number % FILES_EACH if overwrites else number}", ways, direct)
        if "new" in ways and number >= FILES_EACH:
            deleter.submit(os.unlink, f"{folder}/{writer}-{number - FILES_EACH}")
        for _ in range(FILE_BYTES // size * (WRITERS if number else writer + 1) // WRITERS):  # so that the writers' files end apart
            time.sleep(max(began + (len(done) + writer / WRITERS) * period - time.monotonic(), 0))
            at = time.monotonic()
            os.write(file, memoryview(parcel)[:size])
            os.fdatasync(file)
            done.append((size, time.monotonic() - at))
        os.close(file)
        number += 1
    return done


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--mb-per-s", type=float, default=800)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("ways", nargs="+")
    args = parser.parse_args()
    for way in args.ways:
        with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(6) as deleter, ThreadPoolExecutor(WRITERS) as writers:
            device = os.stat(folder).st_dev
            counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
            before, began = counters.read_text().split(), time.monotonic()
            done = [parcel for part in writers.map(partial(write, folder, set(way.split("+")), args, deleter), range(WRITERS)) for parcel in part]
            took = time.monotonic() - began
            each_s = [(int(b) - int(a)) / took for a, b in zip(before, counters.read_text().split(), strict=True)]
        ms = sorted(1000 * seconds for _, seconds in done)
        print(f"{way}: {sum(size for size, _ in done) / took / 1e6:.0f} MB/s, sync {ms[len(ms) // 2]:.0f}/{ms[len(ms) * 99 // 100]:.0f}/{ms[-1]:.0f} ms;",
              f"a second: {each_s[4]:.0f} writes, {each_s[11]:.0f} discards in {each_s[14]:.0f} ms, {each_s[15]:.0f} flushes in {each_s[16]:.0f} ms,",
              f"busy {each_s[9]:.0f} ms", flush=True)


if __name__ == "__main__":
    main()
