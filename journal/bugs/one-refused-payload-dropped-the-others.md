# One refused payload made a block drop its sound ones

The farm refused a block's previous `gains`, and a full buffer then gave it the default of `field` too. A protected line lost 77 of 78 events.

**Found by** the tester of the clients, on [the fix of refused fallbacks](a-refused-fallback-was-dead-time.md).

**Cause.** Control blamed every payload that the block had inherited.

**Fix.** It gives up the fewest that leave a set which the farm has not refused. It begins with those that the refusing algorithm reads. That alone would not do, since one algorithm can read several.

**Test.** `TestARefusedPayloadCostsABlockNoneOfItsOthers`.

**Cost.** Each wrong guess costs the farm a set-up that fails.

**What the first form missed.** A run still passed over every late payload that the refusing algorithm reads (the tester of the fix, by reading). The same search now chooses those: `TestARunPassesOverOnlyTheLatePayloadThatItRefuses`.

That search then found no way past a second late payload, and stage two stalled (the same tester). It now chooses conditions, each with all its refused payloads: `TestARunPassesOverSeveralLatePayloadsThatItRefuses`.
