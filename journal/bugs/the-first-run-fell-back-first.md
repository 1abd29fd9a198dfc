# The run that was put first was the first to get stale constants

Two runs waited for payloads, the newer was put first, and the buffer filled. Nine of its blocks fell back, and only two of the older run's. That lost 53 of 181 signal events.

**Found by** the tester of the review's leads.

**Cause.** A full buffer opened every waiting block, and left the choice to the queue. For the same reason, the newest blocks could fall back while older ones lay in pages.

**Fix.** Pressure opens the oldest waiting blocks, in memory or in pages, as far as they should free the room. It opens more only when the farm runs out of work again, so a segment that cannot be read causes no dead time.

**Test.** `TestAFullBufferOpensTheOldestBlocksWhateverTheQueuesOrder`, with and without pages.

**Cost.** Making room can wait for up to 2 s while a page is read.
