# A node whose log hung stopped its heartbeats

A readout that logged to its own hung disk still served events, but was shown as silent and blocked `run start`.

**Found by** the tester of the core, once (`other_disks_hang.py tcp outage logs`). It showed again at the first try.

**Cause.** A line was written to standard error by whoever logged it, under the logger's lock. So every goroutine that logged anything stopped, in any role. A pipe whose reader stands still does the same.

**Fix.** One goroutine writes the log, etcd's lines too. A line is waited for up to 50 ms, so that the last lines before a crash are kept. While the log hangs nobody waits, 1 MiB of lines is kept, and the rest are counted.

**Tests.** `internal/util/logout`, and the script, which now ends under `readout_disk`.

**Cost.** None found.

**Not covered.** A site's own driver and algorithms write their own output.
