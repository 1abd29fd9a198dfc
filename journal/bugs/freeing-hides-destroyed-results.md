# Freeing a block hid its destroyed results

**Found by** the second tester of decisions, by reading: `events` and `replay` exit 0 for a partly destroyed block once it is freed. It was not shown on running nodes.

**Cause.** The readers' check left out freed blocks, though control reports only true holes for those.

**Fix.** It applies to every block.

**Test.** `TestFreeingABlockDoesNotHideItsDestroyedResults`.
