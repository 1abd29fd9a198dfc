# An unfinished audit broke the rule `readable`

**Found by** the checker, with `-summaries -seed 247 -drill wipe -failing 0.004 -for 10s`. It failed in three of four tries. Each time an `audit` under beam met a store of the rack that was being wiped, and exited as unfinished.

**The rule was wrong.** It wanted every read to succeed while two racks are untouched. But an audit reads every copy, and the manual promises that it fails as unfinished if a store does not answer. To exit with 0 would vouch for a copy that it has not seen. The rule seldom applied to an audit, since most checks have faults in several racks. By reading, it would also have been broken by an audit that rightly finds a copy destroyed.

**Fix.** An audit under beam may fail only for what a fault has made true. Each store that it calls silent must have been hit in the last 3 s. Each violation must name a store whose copies were destroyed, or say that a block is not in two racks after such a fault. To excuse every failed audit under a store's fault would have been shorter, but would have hidden one that blames the wrong store.

**Test.** `TestAnAuditUnderBeamMayFailOnlyForWhatAFaultDidToAStore` has three excused failures and eight that are not. The three failing records pass the new rule.
