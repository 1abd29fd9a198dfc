# A cut that was indented too far meant something else

YAML joins an item to the one above if its dash is one space too far in, and the result was a valid formula.

**Found by** the tester of decisions: `pt > 3` above `abs(eta) < 2.4` became `pt > 3 - abs(eta) < 2.4`, which rejects the central muons.

**Fix.** A line that begins with a dash and continues a list's item is refused, with its number. So is a chain of comparisons that points both ways, or an empty window, as plain cuts always were. A stored menu with such a chain keeps its meaning, and gets a warning.

Checking the chain alone, as was first proposed, misses `pt > 3` above `d0 > 0.2`, whose comparisons point one way.

**Tests.** `TestAnItemThatIsIndentedTooFarIsRefused` and `TestAChainThatIsNoWindowIsRefusedWhenNewAndKeptWhenStored`.

**Cost.** An unquoted formula in a list can no longer be broken before a minus.
