# Outliving control's disks

## The problem

Restoring a minute-old backup of control deleted 11,912 of 12,486 saved events from intact stores in 2 s. The old ledger took every
archive that it did not know for the output of a dead lease. With no ledger at all, nothing could be read.

Two attempts at an event can differ, and a block that is still open already answers lookups. So the files alone do not say what users were told.

## Options

Only the last was built. The others were dropped on paper.

| Option | Verdict |
|---|---|
| Scan the segments, and choose winners again | Reads every sheet of a year, and may choose another winner in an open block. Needs a rule for each kind of record: menus, masks, strikes, run numbers |
| Mark each winner on its own two stores | One more sync on two stores for each segment, and still no place for menus or numbers |
| Send every commit to every store | 200 times the traffic, and each leader's snapshot of a backlog to all of them |
| A fixed set of stores as a second quorum | Two dead stores stop all deletion, and so in the end the beam. Changing the set is consensus again |
| bbolt on those stores | No compaction to write, but a bad sector under its map kills the store, and it cannot use the test disk |
| **Every commit, as opaque records, to any one store in each rack; a mark on all** | Built |

The mirror knows nothing of what is in a record, so fields that were added in the meantime were recovered without a line of code.
It rides on the stores' existing call. A new leader always starts a new file, which removes appending after a crash, and makes that one path serve for compaction and scrubbing too.

Recovery is no separate judgement either: it opens the newest mirror, and applies to it the check that every new leader applies to itself.

The price is in availability. With stores in only one rack, no run starts and the newest decisions are not told. A new leader waits for the stores of all racks but one.

## Manifests

[Filing](filing-closed-blocks.md) had rejected records on the stores, because the list of what to repair would be on the stores that had failed, and every step that reads would have to pause.
A copy in every rack answers the first. The second goes if a volume is only ever filed or unfiled whole: repair, reopening and deletion see ordinary records, and a store simply repeats its offer until they are back.
That also replaced two packed formats with the records' own JSON.

| | Filed in etcd | Manifests |
|---|---|---|
| etcd, for each 12-hour fill | 3.6 MB | 0.1 MB |
| Lines, and for reading the old records | 866 | 593 and 159 |
| Listing old blocks | Needs control | Needs one store too |
| Repair after a lost store | Rewrites the pages | Rewrites every manifest |

On 32 shared cores at a load average above 100, three empty members recovered 40 fills in 3 s, and four hours of backlog in at most 146 s.

## What went wrong

The simulation found these within its first 25,000 schedules:

- A scrub gave the all-clear while the only copy of released data was on a silent store, and again under a new leader that had yet to see the wiped store's inventory.
- An archive with one copy, on a silent store, was filed. The next leader never saw that store silent, and left it with one copy.
- A store took the ledger's name before any mirror existed, so a site that lost control in its first second could never recover.
- A leader whose term was lost with control's disks had told a store the same inventory number as its successor, and the store ignored the second.
- A restored control and a rolled-back rack agreed with each other before the other rack had called. A leader that meets a restarted store now gives the rest their 5 s.

The benchmarks found two more. A store lost its feed after a second's silence; with 1.7 million segments, calls queued for longer than that, each
takeover began a snapshot, and no mirror ever finished. Lateness is now counted in a rival's calls, and a snapshot starts in constant time.
And one lost store has a few archives in every volume, so a limit on archives under repair let its repair unfile every run at once.

A third showed only in a model whose stores call once a second: a leftover archive had its volume unfiled, which was filed again before the store had described it, for ever.

At a load average of 400, data was lost when a second rack was wiped after `under_replicated` had ended. The cause was not established: the script also takes a status that
times out for an all-clear. Reading the code for it gave two real ways, both now closed. A result written before the wipe could commit after the all-clear, and the alarm ended while the last copies were on silent stores.

An upgrade by hand showed that `kestrel up` gave up on a stale ledger after a minute, and so stopped the nodes that `recover` needs.

## What a recovery could still forget

**A first start.** An empty ledger went on once two racks of empty stores had answered. Seed 94007648 had a used site look just so: control and one rack wiped, a second rack
silent, and a third that had not yet written its mirror. The ledger lost its menus, and shut the silent store out when it came back. DESIGN.md promises that what intact stores hold can be read again, so the product was wrong.

| Option | Verdict |
|---|---|
| Wait for all stores once a readout reports a run | It was this. It misses menus, and runs that are over |
| Also once any node has had orders | Not built. Nodes forget them in a power cut |
| **Always wait for all stores** | Built, with less code. A new site with a dead store needs the operator's word, which is `run start --partial`. At first that was `node absent`, whose guard then refused it |

**Orders in a stall.** After 3 s without a mirror, orders went out and were confirmed, so that the beam could be stopped. In a script, events from ID 44 were decided under a mask that the recovered run had from ID 246.

| Option | Verdict |
|---|---|
| Get masks back from the nodes or the results | Not built. The readouts may be wiped too, and the offers carry no setting |
| Send the last safe masks with the newest stop | Not built. It needs two versions of the orders, and a new leader does not know the safe one |
| **Refuse masks, menus and moves in a stall; send the rest, but do not confirm it** | Built. A mask from the 3 s before a stall holds back a stop until the mirrors are back |

The client repeats an unconfirmed command for 15 s. A store's write-off is not held to this, since it may be what ends the stall, and forgetting it only makes the ledger wait again.
The simulation's operator had repeated every command after a recovery, and its checker excused such masks. Now only those on stores are repeated, and nothing is excused.

A drawn fault that stalls the mirrors then failed 1 of 6,000 schedules. A run's end had gone out in the stall, and control was restored from a backup that lacked no safe commit, and so was not stale.
The dispatcher had heard of the end only from another readout, and never reminded control. It now does, and each new leader gives the orders a new version, so that they replace any such others.

**Told dead time** yielded to any late result while a written-off store was back, and in any reopened block. It now yields only to what that store offers up to the end of its first round.
A late attempt that reaches the store in those moments cannot be told from one that it had. Keeping writers off it for that time was not built: a site of two racks would stand still.

**A finished run** was taken up again by a site's only readout, back on a disk from before the stop with control down. It grew from 64 IDs to 301, by whole events and the dead time before them.
The ledger cannot refuse those results, which were released. Builders now take no slice of a run that control has told them is over. If the whole farm has restarted too, no
running node knows of the end, and rule 5 extends the run.

## Weak verdicts

Reporting lost IDs as unavailable, and closing the holes after a round of the stores, is how runs now end, and it keeps the rule that dead time is provisional.
It would replace the grade of dead time. It would not replace the other: an event that a restarted readout lacks is still judged on the other boards, and may be kept in quarantine.
That is a result, which must lose to a whole one that was released earlier, and so still has to wait for the round.
