# A second reading of changed tests

Someone who wrote none of these changes read them, and asked whether each is as strict as what it replaced.

| Change | Verdict |
|---|---|
| `TestLimitADiskThatMayHaveALastCopyWaitsForAPerson` took the place of an expected failure | As strict. It has the same steps and the same condition, and fails if the store is written off. |
| `TestOpenBugMenusThatAreOutOfUseStayInMemory` measures the heap, and no longer adds up texts | As strict. It still holds until a menu takes less than its text. The old sum would have taken shared storage for a cure. The part that was fixed has an ordinary test, with a bound of a tenth. |
| `TestRandomDestroysOneRackAtMost` leaves `reboot` out | As strict. That step is new, every older one must still be drawn, and the test fails if `reboot` is. The rule on racks is unchanged. |
| The production fill counts the 2 s of incomplete events back from a mask's first event, and no longer from its command | Stricter at the start, and looser at the end. A mask begins about a second after its command, so that whole second could have been incomplete, although the manual excuses a missing fragment from the command on. The first form was wrong too, since an order takes a heartbeat to reach the builders. The reader now also refuses incomplete events later than 0.3 s after the command. That bound has not yet met a fill at full size. |
| The simulation lets drawn schedules keep results after `--lose-data` | Looser: it excused every result that was on a store then, whatever the ledger knew. It now also needs a break in the ledger's record, and an entry `segment kept` that names the file. Seed 2316 and the script pass with that. |

## Is the wait for a dead store a limit?

Yes, in both cases that [the promises](../../docs/promises.md#waits) name.

- **After a power cut.** [The two histories](../bugs/a-disk-that-died-in-a-power-cut.md#why-the-wait-is-a-limit) leave the same running disks. I looked for a witness that would tell them apart. A record of each write's intent does not, since an intent with no result is also what the harmless history leaves. A record of each release must be synced before the release, and its disk can come back old too. A rule that writes the store off in one history therefore gives up a last copy in the other.
- **In a recovery beside an empty store.** [That argument](../a-disk-has-an-identity.md#the-wait-that-stays) holds as written.

The promises left out one cost, which the journal had: control writes off no other dead store meanwhile. They now say so.
