# A dead disk halved its neighbour's buffer after a reboot

**Found by** the tester of the machines' set-ups.

**Cause.** Stores whose notes have one device number share that device's room. After a reboot the sound disk got the dead one's number, which was still in the dead one's note.

**Fix.** A store that finds its place without a disk says so in its note, which then counts for no share. Comparing the IDs of boots would not cover a number that is given out again while the machine runs.

**Test.** `TestAPlaceWithoutItsDiskSharesNoRoom`.

**Cost.** The note has a new optional key, which older programs ignore.
