# Upgrading from the last release, and installing

The system tests upgrade small sites. This is a check of the manual's own steps, with the released program.

## A site of `e605018`, under beam

[`upgrade.sh`](../bench/production/upgrade.sh) follows [the manual](../docs/upgrading.md) on eleven loopback hosts, at 4,000 events/s.

1. The old program takes and drains run 1, exports it raw, and transfers it to a folder.
2. It holds stage two and starts a fill, so the backlog grows from here on.
3. Each host in turn gets the new program, then the old one again, and then the new one. A new run begins after each round. The old program reads run 1 after it has come back.
4. `upgrade finish` raises the site's version, with about 120 blocks waiting. Stage two is resumed, and the fill is drained and scrubbed.
5. The new program must list the same decisions and event hashes for run 1 as the old one did, from the site and from the folder. It also reads the old export, and audits and exports every run.

| New program | Events | Dead time, incomplete | Worst residence before the finish, ms | Result |
|---|---|---|---|---|
| `52283076` | 564,000 in five runs | 0, 0 | 291 | Passed |
| `f16926dc` | 552,000 in five runs | 0, 0 | 222 | Passed |

The script does not cover stored releases, payloads, movers or TCP feeders.

## Installing

Both ways in [the manual](../docs/install.md) were followed at `0852b38e`, and again at `f16926dc`. One cloned a bare repository by its `file://` URL and gave `go install`. The other gave `deploy/release` in that clone, checked the sum, and unpacked the archive for amd64. Each program then passed `kestrel fill` in an empty folder, with no Go on its path. The archive for arm64 was built and not run.
