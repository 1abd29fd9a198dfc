# Two commands answered too early

**Found by** the tester of the operator's tools.

**`node retire`** returned as soon as the status showed the store as empty. In three of nine tries, control's disks and a rack were lost in the next milliseconds, and `recover` then waited for the retired store and offered only `--lose-data`. The status does not wait for the mirrors. The command now ends with a call that does.

**`transfer trust URL`** said that every destination was trusted, if it was given before a mover had looked at the replaced storage. The alarm came seconds later. The command now says that no mover sees other storage there, and to give it again. It does not trust storage in advance, since a missing mount would then pass for the replacement.

**Tests.** `TestARetirementReturnsOnlyOnceTheMirrorsKnowThatTheStoreIsEmpty` and `TestATrustThatComesBeforeTheMoversLookSaysToRepeatIt`.

**Cost.** One more call at the end of a retirement.
