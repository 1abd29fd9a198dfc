# A refill depended on one source

**Found by** the tester of the movers, as three leads. On real processes, a first destination with a new URL got none of its freed blocks, although three others had them. A refill also waited for a hung destination while another was sound, and only logged a source whose file was spoiled.

**Cause.** Only the folder into which a block had been freed could be filled from the others, and it asked them in turn with no limit. Every other destination read from that one folder alone.

**Fix.** Each of the site's destinations now gets a freed block from the first folder that has it with the ledger's checksum (`refill.go`). A source that is silent for 5 s goes last, and is waited for only if no other has the file, so a slow tape still serves. A source with other bytes has a loss of its own, which raises the alarm and is mended. With one source gone, one hung and one spoiled, the new destination was full after 7 s.

**Not chosen.** Asking all sources at once would leave a thread in the hung mount for each block. The movers also do not move a freed block's record to the new URL, since that is an operator's decision. `transfer --free` does it.

**Tests.** `TestAFirstDestinationWithANewURLIsFilledFromTheOthers`, `TestARefillDoesNotWaitForAHungSourceWhileAnotherIsSound`, `TestASpoiledSourceHasALossOfItsOwn` and `TestALossAtAnotherDestinationIsNotCountedAgainstTheJobsOwn`.

**Cost.** One more request for each freed block that is copied, for the file's size.

**What its tester found.** If every source had been silent, the refill waited for the first of them for ever, although the second had only stalled for 10 s. It now asks them all at once, and takes the first that answers, which costs one more reading of that file. `TestARefillTakesTheFirstSilentSourceThatAnswers` shows it.
