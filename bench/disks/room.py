"""Measures the disk that a parked byte needs, on ten racks. Needs root, 3 cores and 21 GB of memory.

room.py KESTREL

Stage two is held until prescales begin. A rack is then destroyed, and must be repaired in the room that is left.
The buffer holds about 100 s of beam where production's holds three days, so protected_reserve is scaled from 2 h to 3 s.
"""
import shutil
import sys

from lab import Lab, isolate

STORES, DISK_BYTES, FIXED_RESERVE_BYTES = 10, 2 << 30, 256 << 20
KEYS = """racks: 10
buffer_bytes: 1TiB
protected_reserve: 3s
scenario: {rate: 1000, detector: {boards: 48, event_bytes: 120000}, busy: {fraction: 0}, menu: {saved: 0.001, stage1_pass: 0.5}}
"""

isolate()
with Lab(sys.argv[1], 4, STORES, KEYS) as lab:
    for store in range(STORES):
        lab.mount(store, "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs")
    lab.start()
    lab.run("run start")
    lab.run("stage2 hold")
    status = lab.until(lambda s: s["prescale_level"] > 0, 600)
    # Packing would flatter the result, so the parked bytes are counted as they lie on the disks.
    parked, fills = status["buffer"]["used_bytes"] / 2, sorted(shutil.disk_usage(m).used / DISK_BYTES for m in lab.mounts)
    print(f"prescales began with the buffer {status['buffer']['fill']:.1%} full, and the disks {fills[0]:.1%} to {fills[-1]:.1%} full")
    print(f"a parked byte needs {STORES * (DISK_BYTES - FIXED_RESERVE_BYTES) / parked:.2f} bytes of disk, besides 256 MiB on each store")
    lab.run("run stop")
    lab.run("run start --rate 2")  # under beam, repair may not use the buffer's room
    lab.nodes["store-0"].kill()
    lab.until(lambda s: s["storage"]["under_replicated"] > 0, 30)
    lab.until(lambda s: s["storage"]["under_replicated"] == 0, 60)
    print("the lost rack was repaired under beam")
    for command in ("stage2 resume", "run stop --drain", "audit --run 1"):
        lab.run(command)
    print("dead time:", sum(block.get("dead_time", 0) for block in lab.run("blocks --run 1")))
