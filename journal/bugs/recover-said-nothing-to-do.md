# `recover` said that there was nothing to do

A trial lost control's disks and two stores. Plain `recover` rightly waited for those stores, and was interrupted. `recover --lose-data` then printed "Nothing to do", although it had just rebuilt the ledger and made the run numbers skip to 32,188,610. No data was lost.

**The cause.** The command polls control, and it inferred that it had done something from having seen a reply that said "stale". The call that completes a recovery also ends the leader's term, so its reply is always lost, and the repeat finds a current ledger. Usually earlier polls have said "stale" while the mirror was being read. After an interrupted command the mirror was already read, so the very first call completed the recovery. The same inference was wrong for a ledger that is not stale, and that `--lose-data` only lets go on without silent stores.

**The fix.** The command first makes a call that changes nothing. It compares that reply with the last one: whether the ledger was stale, and which entry of the history is the newest about a recovery. It also says when run numbers skip, and who last recovered a ledger that needs nothing.

**An option that was not built.** Other commands carry a token that the ledger records with their effect. A recovery can end with no records at all, when the only mirror of a new site is lost, and then there is nowhere to keep the token.

`TestARecoveryThatFollowsAnInterruptedOneSaysWhatItDid` gets the wrong answer from the earlier command.
