# A lifecycle rule that had been removed still deleted freed events (M1)

**Found by** the tester of outside programs. A bucket on SeaweedFS 4.18 had a rule that deleted files after 30 days, so freeing was refused. The operator removed the rule, and Kestrel freed the run into the files that were already there. Once their dates were put back by 40 days, all 238 saved events were gone.

**Cause.** SeaweedFS stamps a file with a time to live, and removing the rule does not take the stamp off. Kestrel judged every file by the present rules.

**Fix.** `Witness.Vouch` alone says that a bucket's file will last. Unless the server is known to go by its present rules, the freeing process must have watched the rules since it wrote the file, or it writes the file again. That covers archives, releases and the manifest, for the command, the movers and control's check of a script's claims. [The design](../evidence-that-a-file-will-last.md) has the options.

**The same mistake elsewhere.** On that server, a rule that is disabled or narrowed goes on stamping even new files. So SeaweedFS gets no only copy while the bucket has any rule, and an unknown server gets none under a disabled rule. The refusal says how to mend the bucket.

**Tests.** `TestACommandWritesAgainWhatARemovedRuleMayHaveStamped`, `TestAMoverWritesAgainWhatItHasSeenUnderARule`, `TestNothingIsFreedIfARuleComesWhileFilesAreWrittenAgain` and `TestAWitnessVouchesOnlyForWhatWasWrittenWhileItWatched` failed without the fix. `TestAReleaseIsWrittenAgainOnceEvenIfTheSiteHasLostIt` covers releases. `TestEventsAreFreedIntoALockedBucketAndNotIntoAnExpiringOne` now asks a real SeaweedFS for the stamps. It used to free beside a rule for another prefix, and now expects a refusal there until the rules are deleted.

**On real processes** with that server, no only copy kept a stamp in any of three cases: a mover of this program took over 14 files that `52283076` had written under a rule; a rule stood for a second while a run waited to be freed; and a rule was narrowed. With no rule and `free: true`, none of 13 files was written again.

**Cost.** On a server that is not known, a file that is freed later than it was copied is usually uploaded and read back once more, and a bucket with versions keeps both uploads. A process that may free there asks for the rules once a second while it works.
