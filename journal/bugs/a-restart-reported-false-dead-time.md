# A restart reported false dead time

After a restart of a site's only readout and of its dispatcher, the banner and the history told of 46 to 376 lost events. No block had any.

**Found by** the tester of the clients.

**Cause.** A readout frees its ring at once, and saves its releases up to half a second later. After both restarts nobody knew of the last releases. Those events were built again as dead time, and reported, although their whole results won in the ledger.

**Fix.** If a dispatcher finds that every readout has resumed the fill from its disk, it reports no dead or incomplete result up to 0.75 s of beam past the saved mark.

**Test.** `TestEventsThatAnEarlierDispatcherMayHaveReleasedAreNotReported`.

**Cost.** A true loss among those events, as in a power cut, is counted only when its block closes. A journal on a slow disk can be further behind, and the rest is then still reported too soon.
