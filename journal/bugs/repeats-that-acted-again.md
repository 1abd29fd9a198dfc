# A repeated acknowledgement, scrub or freeing acted again

A try whose answer was lost acknowledged an alarm that had got worse since. A repeated `blocks/free` undid a later move of the blocks, and a repeated `scrub` began another.

**Found by** the tester of the core, by reading `alarms/acknowledge`. The others came from reading every call that changes something.

**Cause.** These calls ignored `Kestrel-Command`.

**Fix.** The monitor stores the tokens of the last 256 acknowledgements, in the commit that has their effect. The ledger remembers a scrub, and a freeing once it has returned 0. The client gives a token to each acknowledgement and scrub.
`Kestrel-Unchanged` is no longer set on a refusal, or on a note that is stored.

**Tests.** `TestARepeatedAcknowledgementDoesNotActAgain`, `TestARepeatedScrubBeginsNoOther`, `TestARepeatedFreeDoesNotUndoAMove`.

**Cost.** One more record in the logbook, which earlier releases ignore.

**Left as they are.** `menus/put` stores by content. Notes are in the leader's memory, and each has one writer. `recover` is a poll, and replaces the ledger that would remember it.
