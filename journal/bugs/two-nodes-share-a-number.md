# Two nodes shared a number

After the site file was shortened, two new stores both became store-3, and a farm node took the name, and the retirement, of another.

**Found by** the second tester of the operator's tools. The stores swapped address at every report, and 4,000 of 4,000 events were dead time. The farm node got no work, and 3,824 of 10,000 were.

**Cause.** A node without data takes its number from its place in its own site file, which may be newer or older than control's. An empty store stepped aside only for a listed one, and a farm node for none.

**Fix.** Both take the number of the member at their address, and never that of a member elsewhere. Control tells a farm node its number, and the process starts again under it. A second address for a live store is refused, listed or not.

**Tests.** `TestTwoEmptyDisksNeverGetOneNumber`, `TestAFarmNodeIsKnownByItsAddress`.

**Cost.** An empty store that joins from a new address with a used `--index` gets a new number, and the old one must be written off.
