"""Measures the repair of one dead disk of twelve, under beam. Needs root, Go, 3 cores and 12 GB of memory.

repair.py CHECKOUT

Few machines have twelve disks to spare. So the stores are kept in memory, and the program is built with a change that
makes each store's reads and syncs take turns at DISK_BYTES_PER_S. The rest of the program is as in the checkout.
"""
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from lab import Lab, isolate

STORES, DISK_BYTES_PER_S, BACKLOG_BYTES = 12, 50_000_000, 5e9
KEYS = """racks: 4
scenario: {rate: 800, detector: {boards: 48, event_bytes: 120000}, busy: {fraction: 0}, menu: {saved: 0.001, stage1_pass: 0.5}}
"""
SLOW_DISK = f"""
var busy sync.Mutex
var freeAt time.Time

func use(bytes int) {{
    if len(os.Args) > 1 && os.Args[1] == "store" {{
        busy.Lock()
        wait := max(time.Until(freeAt), 0) + time.Duration(bytes)*time.Second/{DISK_BYTES_PER_S}
        freeAt = time.Now().Add(wait)
        busy.Unlock()
        time.Sleep(wait)
    }}
}}

type slowFile struct {{ file; unsynced int }}

func (f *slowFile) ReadAt(p []byte, at int64) (int, error) {{ use(len(p)); return f.file.ReadAt(p, at) }}
func (f *slowFile) WriteAt(p []byte, at int64) (int, error) {{ f.unsynced += len(p); return f.file.WriteAt(p, at) }}
func (f *slowFile) Sync() error {{ use(f.unsynced); f.unsynced = 0; return nil }}
func (f *slowFile) SyscallConn() {{}} // hides the real method, so that no read bypasses ReadAt
"""


def build(checkout: Path, folder: Path) -> str:
    source = checkout / "internal/util/disk/folder.go"
    text = source.read_text().replace("import (", 'import ("sync"; "time"').replace("return file{f}, nil", "return &slowFile{file: file{f}}, nil")
    assert "slowFile" in text, f"{source} has changed"
    (folder / "folder.go").write_text(text + SLOW_DISK)
    (folder / "overlay.json").write_text(json.dumps({"Replace": {str(source): str(folder / "folder.go")}}))
    subprocess.run(["go", "build", "-overlay", folder / "overlay.json", "-o", folder / "kestrel", "./cmd/kestrel"], cwd=checkout, check=True)
    return str(folder / "kestrel")


isolate()
with tempfile.TemporaryDirectory() as folder, Lab(build(Path(sys.argv[1]).resolve(), Path(folder)), 6, STORES, KEYS) as lab:
    for store in range(STORES):
        lab.mount(store, "-t", "tmpfs", "tmpfs")
    lab.start()
    lab.run("run start")
    lab.run("stage2 hold")
    lab.until(lambda s: s["buffer"]["used_bytes"] > BACKLOG_BYTES, 300)
    lab.nodes["store-0"].kill()
    held = sum(path.stat().st_size for path in lab.mounts[0].rglob("*.seg"))
    lab.until(lambda s: s["storage"]["under_replicated"] > 0, 30)
    began = time.monotonic()
    status = lab.until(lambda s: s["storage"]["under_replicated"] == 0, 300)
    took = time.monotonic() - began
    lab.run("run stop")
    share = 2 * held / took / (STORES - 1) / DISK_BYTES_PER_S  # each byte is read once and written once
    print(f"{held / 1e6:.0f} MB were repaired in {took:.1f} s, which is {share:.0%} of the other disks' speed")
    print(f"worst residence {status['residence_ms']['max']:.0f} ms, prescale level {status['prescale_level']}")
    lab.run("stage2 resume")
    lab.until(lambda s: s["backlog"]["open_blocks"] == 0, 600)
    blocks = lab.run("blocks --run 1")
    print("highest level", max(block["prescale_level"] for block in blocks), "and dead time", sum(block.get("dead_time", 0) for block in blocks))
