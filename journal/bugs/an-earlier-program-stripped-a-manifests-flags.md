# An earlier program stripped a manifest's flags (M9)

**Found by** the testers of the readers and of the operator's tools. A user checked a run's only copy by repeating `kestrel transfer` with `e605018`. That wrote the manifest again without its flags, and flagged blocks were then listed as good.

**Cause.** A transfer refuses a manifest with a key that it would drop, but it passed over `run`, which is where the flags are.

**Fix.** From site version 4 on, a manifest has `flags_edition` at its top level, which every earlier program refuses. This program also refuses unknown keys inside the flags. A manifest that has the key keeps it, since a node that has just restarted does not yet know the site's version. `upgrade finish` has the movers write the manifests of flagged runs once more, so that those get the key too.

**Tests.** `TestEarlierProgramsCannotWriteAManifestBackOnceTheUpgradeIsFinished`, `TestFinishingTheUpgradeHasTheManifestsOfFlaggedRunsGuarded`, `TestALaterFlagGuardsAManifestOfAnEarlierRelease` and `TestFlagsOfALaterProgramAreNotDropped`.

**Cost.** Earlier programs can read such a copy, but can no longer check or resume it. The key cannot be written before `upgrade finish`, since a mover of `52283076` must still be able to take over.
