# `scrub` passed while an unheard farm wrote to an unheard store

Control heard neither the farm nor one store. A store in another rack was wiped, and `scrub` said that all was on two racks. The loss of the unheard store then destroyed 271 released events.

**Found by** the tester of the stores' fixes, as what an [earlier fix](an-unheard-store-counts-as-swept.md) left. `all_clear_beside_an_unheard_farm.py` shows it.

**Cause.** Control learnt of writes to a silent store only from farm nodes' heartbeats, so a silent farm node counted as writing to nobody.

**Fix.** While some IDs are unclaimed and a farm node that is present is silent, every silent store counts as written to.

**Test.** `TestNoAllClearWhileAnUnheardFarmMayWriteToAnUnheardStore`.

**Cost.** Control cannot tell a dead rack from one that is cut off from it alone. So with a store and a farm node both down under beam, a restart, retirement or silence of a store in another rack
leaves `store_awaited` and `under_replicated` on. They end when the dead store is back or written off, or the farm nodes are back or declared absent, or every ID is claimed.

**Not chosen.** Asking the dispatcher which builders it has. In such a partition there may be a second dispatcher, which control does not hear.
