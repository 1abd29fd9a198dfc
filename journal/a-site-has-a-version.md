# A site has a version

## The problem

An upgrade stopped every node, and had no way back. A real site's buffer is never empty during the season, and its software is patched every few weeks. Reading the code showed what a mixed site would have met:

- Heartbeats and hellos demanded equal protocol numbers.
- Orders were decoded into a struct, and encoded again to be relayed or stored. An old readout would have dropped a new field and passed the orders on under the same version.
- A sheet of a higher version was reported as damage, and so was a record of an unknown type. Repair would have called such a segment unmendable. A salvage would have skipped the record, lost its parcel, and then removed the file.
- `recover` took a mirror that it could not open for a damaged one, and went on to an older mirror.

The program that is released first must already play the old side well, since it cannot be mended afterwards.

## The design

The ledger's head has one number, the site version. A program speaks its own version and the one before. Pebble's format versions and CockroachDB's finalisation were the models. Only this design was built. The other options below were dropped on paper.

| Question | Chosen | Dropped, and why |
|---|---|---|
| How do two nodes agree on a wire format? | They do not negotiate. A sender uses a new frame once the site's version allows it, and a receiver reads both | A version for each connection. It is a second mechanism, and would let new messages flow before the finish, which is when a site wants the least change |
| How does a node learn the version? | From a header on every reply of the leader, refusals included | In the orders. A refused node gets no orders, and orders go out before they are mirrored if the mirrors have stalled |
| May nodes tell each other? | No. They only refuse peers by what they know themselves | Gossip. One farm machine that came with its folder from a test site could have stopped every old node |
| How does an old program keep off newer files, with control down? | A note in each folder, which is written before any such file | A rule for each of a dozen file formats. Segments and sheets have one as well, because a store can be sent them before it has written its note |
| What does an old leader do with an unknown field? | It refuses to lead | Keeping the field and going on. The field may forbid a deletion |
| What does a refused node do? | It sends one heartbeat, so that control names it, and exits | Staying up. A service manager would then show it as healthy |

Three cases needed rules of their own:

- **An empty ledger has no version until the stores have shown it to be current.** If it took the program's newest at once, then losing control's disks halfway through an upgrade would shut out the old nodes, including the stores that `recover` needs.
- **Nodes are told only once the finish is mirrored.** `recover --lose-data` can still go back behind it. The ledger then takes the version up again from any node that has noted it under the same ledger's ID.
- **Old programs may read after the finish, but may give no command.** An old `transfer --free` would free kinds of data that it had not copied.

## Keeping later changes honest

A test reads the source with `go/types`, and lists about 1,700 fields and constants of stored and sent types. It takes about 7 s. Reflection would have been shorter, but most stored types are unexported, and a new type would be missed unless somebody listed it. The test follows the arguments of `encoding/json` instead. It knows types by their Go names, so a mere rename has to be repeated in the recorded list.

## What was run

No next version exists yet, so the system test builds one from a patch. That program sends new fields in orders, heartbeats and hellos at once. After the finish it writes a new sheet format, which reaches the archives, a new kind of frame, and a new field and kind of record in the ledger. A commit that was later reverted would have shown the same once, but would never test a later checkout as the old side.

The site has 11 nodes and no spill, with stage two on hold except on the way back. Each rack is restarted three times, half of its nodes by SIGKILL, and a further farm node is killed each time. Three nodes are away at the finish. The old program is then started in each role, and must be refused.

| On two shared cores | Events | Dead time or incomplete | Saved, the same as by the twin |
|---|---|---|---|
| 200 events/s, with 2 minutes of readout memory, as in CI | 16,900 | 0 | 505 |
| 1,000 events/s, with 2 s of readout memory | 80,000 | 0 | 2,444 |

A second test takes a backlog under `f2fe9f4`, kills the new program 13 times during its first start, and then starts it beside old nodes. That site also saved the same events as its twin. No migration had to be written, since each old format is read as it is.

The manual's steps, with `node drain` and one `kestrel up` for each of 14 nodes, took 45 s at 400 events/s with no spill. There was no dead time, and the worst residence was 0.39 s.

Nothing was run at a high rate or on many machines.

## What was missed at first

- The check of a caller's versions let through operators' scripts by naming their kind of access. A calibration job's script, whose kind of access was added at the same time, would have been refused. The test now goes through every call.
- A refused node's one heartbeat made it count as running. A service manager restarts such a node without end, so `node resume` took it to be back. This showed when the manual's steps were run with the wrong program.
- `kestrel up` writes a local site's file afresh, with every key. A later program's new keys would keep the old one from starting, so the site file's keys are in the recorded list too.

## A node with the wrong program, while control is down

This detail comes from [the manual](../docs/upgrading.md), which keeps what a user must know.

This holds while control is down too. Every node notes the site's version in its folder, as a file named `site-version-…`, and an older program does not start on such a folder. A node that was away has no such note, and so runs until it hears from control, but the readouts and farm nodes refuse its connections. Do not remove the note in order to go back: the stores may already hold files that the old program cannot read.

If control's disks are lost during an upgrade, `kestrel recover` restores the site's version with the rest of the ledger.
