# `ok-to-stop` agreed to a rack that had both copies

After a disk was moved into another rack, that rack was said to be safe to stop while paged segments had both their copies in it.

**Found by** the tester of the disks.

**Cause.** The check of pages and manifests left out the stores of the rack that was asked about.

**Fix.** A store of that rack is an obstacle while a page or manifest has it in another, or while a sweep is due after it has moved.

**Test.** `TestARackWithBothCopiesAfterAMoveIsNotOKToStop`.

**Cost.** That rack waits until repair has been through every such page.
