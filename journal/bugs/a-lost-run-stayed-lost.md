# A lost run stayed lost when its disks were back

**Found by** the tester of old leads. `recover --lose-data` went on from old disks, without run 2. All the real disks then returned. The run's 48 saved events stayed unreadable, although every archive was on a running store.

**Cause.** The ledger kept such files, but took nothing from a mirror of the other history. It overwrote that mirror as soon as its store called.

**Fix.** The leader reads a mirror from before a lossy recovery first, if it reaches to a number that is lost or skipped (`ledger/foundruns.go`). It takes back each lost fill that had drained, with its runs, blocks, files and menus. The merged records must load and pass the invariants, and are then stored as a recovery's are. Runs that were taken since the recovery stay.

**Test.** `TestALostRunIsTakenBackWhenAMirrorThatHasItReturns`.

**A way that was not taken.** Recovering afresh from the returned mirror is simpler, but loses whatever was done since the first recovery. A command for the purpose would come too late, since the mirror would be gone by then.

**Cost.** A returned store gets no orders while its mirror is read. Taking runs back ends the leader's term. If control dies between those few commits, it needs `recover` again.

## Fills with a backlog, and fills with payloads

**Found by** reading what the first fix had left, and by the tester of the operator's tools. A fill that had not drained stayed lost. So did every fill once a payload had been first used in the lost time, or a store had joined then. The mirror was overwritten all the same.

**Cause.** The merge took only drained fills. It copied the sets of payloads, but not the payloads, their ranges or the stores that the records name.

**Fix.** Any fill that was wholly lost is now taken back (`ledger/foundfills.go`), with its pages, payloads, ranges, releases, stores and holds. A release keeps its name only if the name is free. A fill that was lost under beam ends where the stores' results end. A page that also lists an older fill's segments is taken without them.

A backlog must come from the last mirror of its history, since judging it again from an earlier one could change a decision. So the returned mirrors are read newest first, and are left as they are until all racks but one are back. An operator can end that wait with a second `recover --lose-data`. It also ends if the site has no two other racks to mirror its commits. A mirror whose fills could not be taken is kept on the same terms.

**Tests.** `foundruns_test.go`. Each of its new tests failed on the old code.

**Wrong guess.** I first counted a store as back only if it had a mirror. Only one store in each rack has one, so the wait never ended. A store's mark now counts too. A new leader cannot see marks that have been overwritten, so an election during the wait can make the operator's word necessary.

**Cost.** If the returned stores are needed as mirrors and too few are back, commits stall for 10 s. Do not go back to `b2c413b` while a page of two fills that was taken back still waits, since it would enter the other fill's segments twice.

**What is left.** If the recovery knew the start of a fill, the rest of that fill stays lost, apart from parked events, which get a late run (`TestALostRunOfAFillThatBothHistoriesHaveIsTakenBack`, which is expected to fail). I worked out two merges on paper, and built neither. Replacing the fill would undo decisions that were shown since the recovery. Appending the lost blocks makes a finished run grow, and the block in which the histories part has two ranges. A single segment with events of both a lost fill and a known one is kept, but its lost events count as dead time.
