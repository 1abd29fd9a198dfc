# A masked readout that nobody could call kept the duty

Behind a firewall, a readout took over dispatch and kept it after it was masked. Farm nodes that restarted could not reach it, and got no work.

**Found by** the tester of the core under load, with `masked_readout_keeps_the_duty.py`. [The fix for one lacking link](a-dispatcher-that-lacked-one-link-kept-the-duty.md) had brought it in.

**Cause.** Only that readout reached itself, so it lacked fewer readouts than any other node, and none was allowed to challenge it. Masked readouts counted too.

**Fix.** What a node lacks leaves out the readouts that are wholly masked or absent. A host then takes the duty back.

**Test.** `TestAReadoutThatNobodyCanCallLosesTheDutyOnceItIsNotNeeded`.

**Cost.** None that we know of. Until the mask, such a readout still dispatches.
