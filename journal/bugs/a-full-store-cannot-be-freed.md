# A full store was written to its last byte, and could then not be freed

Results and archives went on into a full store's reserve, and `transfer --free` needed that same store to write before it could give up anything.

**Found by** the testers of the stores and of the readers.

**Cause.** Stage two chose its stores at random, and only buffer segments were admitted by room. Only an archive's holders could write the archive without events that replaces it.

**Fix.** A store's first reply to a Put gives its room outside the reserve, and one with none is used only if there is no other pair. Repair makes no new copy there.
Any two stores with room write the replacement, reading the old archive from its holders.

**Tests.** `TestResultsTakeAStoresReserveOnlyIfNoOtherPairHasRoom`, `TestAStoreWithNoByteLeftIsFreedByTheOthers` and `TestAStoreStripsAnArchiveThatOnlyOthersHold`.

**Cost.** One more connection for a Put that first tries a full store.
