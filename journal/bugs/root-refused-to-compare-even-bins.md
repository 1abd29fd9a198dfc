# ROOT refused to compare an exported histogram with one of the same bins

**Found by** the tester of the field's tools (row Z6). `KolmogorovTest` returned 0 against a `TH1D` with the same three numbers and the same values.

**Cause.** The library that writes ROOT files gives every axis a list of edges, and ROOT takes such an axis for an uneven one.

**Fix.** An even axis has its list removed before it is written. The library has no method for that, so the field is reached by reflection, and the test fails if the library renames it.

**Test.** `TestOnlyAnUnevenAxisListsItsEdges`.

**Cost.** None.
