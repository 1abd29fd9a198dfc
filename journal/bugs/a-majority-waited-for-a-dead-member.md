# A majority waited for a control node that was long dead (H9)

With one control node dead, the restart of another left no leader for 13 s, or for 21 to 28 s if the first was paused.

**Found by** the checker's drill `majority` (K63).

**Cause.** Before it [refounds control](../control-with-a-majority.md), a majority waits 10 s for the other members, which may be restarting too. It did so even for one that had been down for hours. Each survey of the members also waited 3 s for a hung one.

**Fix.** A member that fails to answer for 5 s while the quorum works is *absent*, and the members' reports say who is. Surveys wait 0.3 s for an absent member, and a majority waits 2 s. The question stays open for its full 3 s, so a slow member that has returned is still heard. Safety never rested on these waits: the rule for the founder, the stores' word and the new cluster ID are unchanged.

Silence counts only beside a working quorum. Otherwise the first machine to boot after a power cut would find the others absent, and control would be refounded without the last one.

**Tests.** `TestAMajorityWaitsLongOnlyForAMemberThatMayJustBeRestarting` failed without the fix. `TestAnAbsentMemberThatAnswersSlowlyIsCountedAgain` and `TestOnlySilenceBesideAWorkingQuorumMakesAMemberAbsent` are the opposite cases.

On a site under beam, the next leader came 5.5 s after the restart beside a killed node, and 7.5 and 5.9 s after it beside a paused one. Every decision of that run was right.

**Cost.** A report has one more key. The full wait remains if both nodes fail within a few seconds, or if every node restarts, since the missing one may then be about to return.
