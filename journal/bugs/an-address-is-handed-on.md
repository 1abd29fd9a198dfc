# Stores started empty when their machine's address went to another

A machine with several stores got a new address, and the site file gave its old one to another machine. Its stores started on new folders, beside their data.

**Found by** reading, after an [earlier fix](a-store-starts-empty-beside-its-machines-data.md) for machines with one store. `address_is_handed_on.py` then showed it: 50 of 74 saved events could be read.
The fourth tester of the operator's tools found the later edit (`old_address_is_used_again.py`), and two processes in one folder (`two_stores_share_a_folder.py`), which destroyed about 500 released events.

**Cause.** The machine's record of addresses gave the folders to the old address, which was still listed. That record was never removed, so the same happened if the address was handed on in a later edit.

**Fix.**

- A store that runs at a new address removes the records of its earlier ones.
- If all the folders that other listed addresses claim are claimed by one other host, a store at a new address refuses to start empty, and names every file to rename.
- A store locks its folder. A second process at another port had salvaged and unlinked the first one's open segments.

**Tests.** `TestSeveralStoresWhoseAddressHasGoneToAnotherMachineDoNotStartEmpty`, `TestAnAddressThatStoresHaveLeftMayGoToAnotherMachine`, `TestAStoresFolderHasOneProcessAtATime`.

**Cost.** That refusal, also for a new store in a folder that two hosts share. Making its folder lets it start.

**Not covered.** If the empty machine calls from the old address before control has [the new entry](an-empty-machine-at-the-old-address.md), it is the store's replacement, as the manual promises. The real disk is then refused, and its data counts as lost until the other is stopped.
`node_mismatch` now says which to stop (`TestTheOperatorIsToldWhichOfTwoDisksStartedEmpty`).
