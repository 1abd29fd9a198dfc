# After an upgrade, earlier fills showed no masked events (U2)

**Found by** the tester of the operator's tools. A fill of `f2fe9f4` with a readout masked throughout was shown as 100% recorded (`upgrade_hides_a_fills_masked_events.py`).

**Cause.** Old sums have no count by setting, and the missing count was shown as 0.

**Fix.** The count is worked out from the IDs that the run's masks covered. That is exact unless the run also had dead time or incomplete events, and the row then stays estimated. Reading every old manifest again would be exact always, but would need control to rewrite old sums.

**Tests.** `TestMaskedEventsThatAnEarlierVersionDidNotCountAreNotShownAsNone`.

**Cost.** None.
