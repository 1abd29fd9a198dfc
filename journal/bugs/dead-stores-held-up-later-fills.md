# Stores that had died long ago held up every later fill

**Problem.** Two of twelve stores died between fills, in different racks, and their data was repaired. No later fill could end, because every fill waited for every store that was present. Builders were still told of those stores, so the ledger could not rule out that they had results.

**Fix.** A store that is silent or faulty when a fill starts is left out of the orders, and its record says from which fill. When it works again, a commit puts it back, and builders hear of it only once that commit is mirrored.
A store stays in the orders if farm nodes say that they still write to it, or if the other copies of its parcels have yet to be found.

A new leader would have hung in a second way: it noticed both stores' silence at once, and its sweep then waited for both. Stores that are left out no longer enter a sweep.

**Options that we did not build.** A list in each fill's record says the same at 200 numbers a fill. Having each store ask control before its first write of a fill would put control on the beam's path. Writing stores off automatically gives up data, which stays a person's decision.

**Cost.** A store that returns while control is down gets no writes until control is back.
