# Ten corrections of the judge, read by someone else

The judge of clients' records had ten rules corrected, each after the rule had rejected a record. A reader who wrote none of them compared each with the manual, [the list of promises](promises.md) and the code at `e0003bb8`. The records of seeds 9200, 9204, 9205, 9210, 9226, 9230 and 9234 were judged again with their timelines. No site or test was run, and no rule was changed.

**Nine rules were wrong, and one was right: the eighth correction excuses a wrong answer of the product.** Corrections 1, 3, 5 and 6 also excuse more than they need to, though not in the records that prompted them.

## The corrections

1. **A move from a menu to itself needs no line in the history (9200, 9226). The old rule was wrong, and the new one is too loose.** P89 promises a line for each change, and `MoveBacklog` writes one exactly if the run's moves change. Neither run had an earlier move in the history, so nothing changed. But a move from a menu to itself is also how an earlier move is undone, and then a lost line would be excused. The rule should demand that no earlier move of that run took effect.

2. **A block may stay unfreed if control's clock was ahead (9202). Sound.** [The appendix](../../docs/multiple-faults.md#a-step-of-the-clocks) says that such blocks are freed late. The new rule needs a policy that frees by age, and a forward step between the block's start and its first sighting as closed. It takes a step on any control node, where only the leader's matters. The record itself still fails the rule `goes-on`, so it shows nothing about whether those six blocks are freed in the end.

3. **The rule on flips of a mask applies only with sound boards and readouts (9204). The old rule was wrong, and the new one is too loose.** P85 lets a mask cover earlier events that wait for the board, and `coverLostBoards` covers only slices with no fragment of it. All 220 covered events were sent without board 9, and `mask_exceptions` lists them. But the rule is now off for every site that is not strict. It could stay on wherever the readouts are sound, and skip the listed exceptions. The rule is new, so no earlier check was lost.

4. **A run may end before its stop, if it was cut short and its tail reaches the stop (9205). Sound.** That is P310, and the record has the history's line and a tail that begins at the run's last ID. The rule takes a line about any run, where it should ask for this one. The tail must still be of the same fill, so that hides no lost event.

5. **A block may have one payload with and without the mark `fallback` (9210). The old rule was wrong, and the new one is a little too loose.** The payload is the same, and `gating/twomenus.go` marks it on purpose for the menu that would have waited. The rule demands `fell_back` of the block, so the block is not good, which is the safe side. It does not demand a move or a late switch, nor that the marked menu waits. The manual does not give this cause of a fallback, and P425 leaves it out.

6. **IDs past a fill's end may be in no run, if their only readout was cut off until it lost its disk (9230). Right for this record, but the promises lack the exception, and the rule is too loose.** The readout was cut off from control and the whole farm from 29.4 s to 42.7 s. It missed the stop at 30.2 s, took IDs 11,763 to 15,392, and was wiped at 36.2 s. Those IDs lie past the stop and had 4 boards of 12, so they could only have been `incomplete` events of a tail. No node that survived knew of them. Still, the first promise and P218 speak of every event and block that a readout takes, and should name this case. The rule should demand that the IDs lie past a stop, and that the readout was cut off from the farm too. As it is, a cut from one control node is enough.

7. **A move covers its run's tail (9232). Sound.** [The glossary](../../docs/glossary.md) says so, and `WithSequels` does it. The rule gives a tail only the moves of the last ordinary run before it in the same fill.

8. **Events that overflow a ring just after a restart may be `incomplete` instead of dead time (9234). Not sound.** See [below](#the-eighth-correction).

9. **A `block flag` that fails with "the site has the flags" has taken effect (9237). Sound.** Only `spreadFlags` gives that message, and it runs after control has confirmed the flags. The judge now demands those flags in every later reading. It could demand the history's line too.

10. **The history's actions are `flag bad` and `flag good` (9201). Sound.** P511 promises a line and does not give its name. The judge had expected the command's name, and still demands a line for each command.

## The eighth correction

P108 says that an ID in no packet is dead time "if overload had filled the ring". [The ladder](../../docs/overload.md) makes one exception, for a readout that "was away and they filled its ring". In seed 9234 the farm was cut off from the stores, and nothing past ID 3,464 was released.

| Time | What happened |
|---|---|
| 24.11 s to 24.41 s | `readout-0` is down |
| 24.64 s | It has caught up, and has lost nothing |
| 24.91 s | One of its rings overflows, at ID 5,830 |
| 25.02 s | The ring of `readout-1`, which was not away, overflows at ID 5,906 |

So the overload filled both rings, and the restart did not. Yet 71 events were rejected as `incomplete`, with five sound boards named, and `board_silent` was raised at 27.4 s. The cause is `offered` in `readout/feed/merge/regard.go`, which treats a readout as away for half of `readout_buffer` after its return, whatever filled its ring.

No more physics is lost, since those events would have been dead time. But the loss has the wrong reason and points at the wrong culprit, and the old rule was right to reject it. The new rule also allows more than the code does. It takes any fault of the readout in the last whole `readout_buffer`, and does not limit how long the stretch lasts. The record should count as a find, which is not fixed.

## Two commits

**`77f73ffe` plays a late parcel again. Sound.** It adds a test and loosens no other, since only that test sets `forgetsLateChanges`. Its scripts leave no node that has saved the place of the change, which is the documented limit, and they still allow no loss. It has two gaps. The excuse holds for every seed, and no seed is required to reach the flip. And the rule against a flip after the change has begun on record covers only masks, so the menu's case has no such check.

**`a78ec1c0` lets a stray archive be deleted. It cannot delete a needed copy.**

- The only new answer is "not in this volume" for a manifest that has left memory. It comes from `Listed`, which was filled from that volume's whole manifest, so it is the answer that the manifest gave before.
- `Listed` cannot go stale. A volume's manifest never changes, and freeing or repairing a block unfiles the volume first. Filing it again, or a new leader, makes a new `Volume` whose `Listed` is nil, which means "may be listed".
- It compares names and not whole IDs, which can only err towards keeping a file. A volume that is due to be unfiled still protects every name in its range.
- A stray then goes to `TakeOrphan`, which deletes it only once its replacement is proven. That guard is unchanged.

A volume with no archive leaves `Listed` nil, but its range of names is empty, so it is never asked.
