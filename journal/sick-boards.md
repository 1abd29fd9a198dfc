# Keeping the physics when a board fails

## The problem

With one board of 24 silent, every event was rejected unjudged and archived whole on two stores, and no alarm was raised. A board
whose counter slipped gave intact fragments of the next collision, which were saved as whole events. And readers took the number
of boards from the site file, so changing it made a backlog save 0 of 29 events, with a clean audit.

## Comparing beam times

| ns to verify a record of 250-byte fragments | 60 boards | 1 board |
|---|---|---|
| No comparison (`6fac9ee`) | 846 | 27.9 |
| A vote on every event, after verifying (`Index`, then `Outvote`) | 1,269 | 34.7 |
| One more compare in the kernels, and a vote only where records disagree (`Clock`) | 888 | 30.2 |

These are medians of 60 interleaved runs with the record in cache, on 32 cores under a load of 66, so 10% is noise. A vote on
every event would cost more in a builder, where the slice has left the cache by then. The third is in use.

The vote happens once, in the builder, and outvoted fragments are not stored. Voting in `event.Parse` instead would have made
events that the releases saved read as incomplete. A tie goes to the earliest time: calling every board absent would lose the whole
event for half a cause, and a board that misses a trigger reports a later time.

## What quarantine keeps

Both stages judge an incomplete event as they would a whole one, and only the last step (`Verdict.Finish`) differs. With board
200 of 480 silent for 90,000 events, quarantine had 417 of the 428 that the same seed saves in health, and the stores wrote 915 MB
against 934 MB.

Leaving out each of the 424 tracker boards in turn, on four seeds of about 1,000 saved events, the median board kept 97.4% and
the worst 94.6%; one case of the 1,696 was under 95%. The median is 91% with 120 boards and 82% with 48, since the reference track
finder wants a hit in all six layers. Bridging a hole was considered and not built: in the four inner layers it is simple, but
the two outer ones seed the search, and their boards are among the worst.

Unselected events are sampled within the bytes of the whole events saved on the same sheet. That needs no state, and the audit can
check it for each block. A board that is dead throughout earns no samples, but then the selected events show the fault. The builder
passes candidates on as parked, since a final verdict that said "quarantined" could not later be trimmed.

## Whose detector

A run records its boards and cabling. But a held event also tells the size of its detector: each board is in its bytes, named by its
verdict, or masked. Stage two uses that alone, and so do readers of runs that have no record, so nothing is migrated and nothing is guessed.

The audit's seed cannot be inferred so. Trying the site's scenario on a few stored events would accept one whose `bad` shares had changed, and then report
false violations. So a run records its scenario, and one that has none, and no copy left by a fill, is audited without a seed.

## A wrong guess

The record of an alarm kept its last message. Rates are taken over 2 to 4 s, so history gave 42 events a second for a board that had cost 2,000.
It now keeps the message with the highest rate.
