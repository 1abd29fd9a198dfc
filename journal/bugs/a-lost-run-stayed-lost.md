# A lost run stayed lost when its disks were back

**Found by** the tester of old leads. `recover --lose-data` went on from old disks, without run 2. All the real disks then returned. The run's 48 saved events stayed unreadable, although every archive was on a running store.

**Cause.** The ledger kept such files, but took nothing from a mirror of the other history. It overwrote that mirror as soon as its store called.

**Fix.** The leader reads a mirror from before a lossy recovery first, if it reaches to a number that is lost or skipped (`ledger/foundruns.go`). It takes back each lost fill that had drained, with its runs, blocks, files and menus. The merged records must load and pass the invariants, and are then stored as a recovery's are. Runs that were taken since the recovery stay.

**Test.** `TestALostRunIsTakenBackWhenAMirrorThatHasItReturns`.

**A way that was not taken.** Recovering afresh from the returned mirror is simpler, but loses whatever was done since the first recovery. A command for the purpose would come too late, since the mirror would be gone by then.

**Cost.** A returned store gets no orders while its mirror is read. Taking runs back ends the leader's term. If control dies between those few commits, it needs `recover` again.

**What is left.**

- A fill that had not drained stays lost (`TestALostRunWithABacklogIsTakenBack`, which is expected to fail). Its backlog depends on payloads, holds and readouts, which both histories have changed.
- So do the lost runs of a fill that both histories have, and a lost fill that follows one which is still open.
- Releases and payloads that only the lost history had are not taken back, because their names and ranges could change what later runs use.
- The first mirror that has a fill drained is used. If a later one had freed its blocks, those count as destroyed.
