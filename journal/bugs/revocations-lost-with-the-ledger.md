# Revocations were lost with the ledger

**Found by** reading, as what [an earlier fix](revoked-users-return-with-an-empty-ledger.md) had left.

| How it would show | Cause | Fix | Test |
|---|---|---|---|
| After a power cut, control starts on empty disks before the stores do, and obeys a revoked operator | Readouts and farm nodes speak for the stores, but had the list only in memory | They store it too. They do so in the background, so a hung disk stops no heartbeat | `TestAReadoutStillKnowsWhoIsRevokedAfterAPowerCut` |
| A recovery loses a revocation while the nodes that know of it are away. Another user is then revoked. The nodes return, and the first user stays in for good | The later list replaced the earlier one whole | A ledger that has been recovered takes back any name for which its history has no undo | `TestALostRevocationReturnsEvenIfTheListHasChangedSince` |

**Cost.** One small file on up to eight readouts and eight farm nodes. `b2c413b` ignores it.

**What cannot be fixed.** Control may start on empty disks while no store and none of those nodes runs. It then has exactly what a new site has, so it cannot refuse the one without refusing the other. The user is shut out again as soon as one of those nodes calls.
