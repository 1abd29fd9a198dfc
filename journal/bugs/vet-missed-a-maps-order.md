# `menu vet` missed a map's order behind `maps.Keys`

**Found by** the tester of the clients, who also listed by reading `maps.Values`, `maps.All`, `hash/maphash`, and products that reach a sum through an element or an argument.

**Cause.** It looked only for a `range` over the map itself, and followed a product only through plain assignments in one file.

**Fix.** Each function that gives a map's order is a finding, unless its result goes straight to `slices.Sorted`, `maps.Collect` or `maps.Insert`. So is `hash/maphash`. Products are followed through a whole package: elements, literals, `append`, `range` and arguments.

**Test.** `TestEachBreachIsFoundAndNothingElse`, with eleven more findings. `faults/found/clients/vet_misses_map_order.py` (in commit `f2fe9f4`) passes, with its control.

**Cost.** Source that passed can have new findings. The examples and the reference algorithms have none.

**Limits.** It does not follow a product into another package, through an interface, or through a second name for a slice or function.
