# A control node on a new machine made no majority

Two of three control machines were lost, and one was replaced at another address, as the manual advises. There was no leader until the survivor was restarted with the new site file.

**Found by** the tester of the operator's tools.

**Cause.** The survivor had given the newcomer its seat, but still asked for that member's report at the address in its own site file. So it never saw a majority, and never refounded control.

**Fix.** A member calls the machine that holds a seat, if that machine answers at the address that it gave. Otherwise it uses its site file, as before. Only one machine holds a seat at a time, so no member is counted twice.

**Test.** `TestAMajorityIncludesAMemberThatHasMovedSinceTheOthersStarted` failed without the fix.

**Cost.** A call to a member that has moved takes one more round trip, until the caller has the new file.
