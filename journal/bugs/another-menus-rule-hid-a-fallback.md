# Another menu's rule hid a fallback

After a late switch, 554 events of a menu that waits were judged with the previous payload, and not with that menu's fallback. Their blocks counted as good.

**Found by** the tester of the record.

**Cause.** Where two menus' rules differed, that of the block's expected menu held, although it might have no event there.

**Fix.** A rule that waits holds before one that does not.

**Test.** `TestAMenuThatWaitsKeepsItsFallbackInAnotherMenusBlock`.

**Cost.** The other menu's events in such a block fall back too, since a block has one payload.

**What remains.** The script still finds 82 such events. The likely cause is that a block whose other events were decided first keeps their payload, with no mark: `TestOpenBugADecisionUnderAnotherMenuHidesAFallback`.
