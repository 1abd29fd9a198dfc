# One flipped bit in a transfer's manifest gave wrong answers

With no site the manifest is the only ledger. After one flip, `events --from` listed 257 of 284 saved events, or `blocks` and `lumi` gave wrong figures, with exit status 0.

**Found by** the second tester of the readers, with `flipped_bit_in_the_manifest.py`.

**Cause.** The manifest had no checksum.

**Fix.** It has one, and readers refuse a manifest that does not match. A transfer writes it afresh from the ledger.

**What failed.** The first fix took every entry to be checked anyway. The tester of that fix showed, with `transfer_seals_a_flipped_bit.py`, that the entry of a block that the stores have lost is kept as it is, and so got a new checksum. A transfer then refused an altered manifest of a run with such a block.
That left three ways to the same end: a manifest that no longer parses, and stores that are dead but not yet written off, both shown by the next tester (`fixes6/garbled_manifest_unlists_last_copies.py`, `manifest_is_mended_beside_dead_stores.py`); and, by reading, the `withdrawn` entry of a block that is open for its salvage.
Now one rule covers them: a damaged manifest is replaced only for a finished run that has lost nothing, and only after every block has been placed anew.

**Tests.** `TestAnAlteredManifestIsNotReadUntilATransferHasMendedIt`, `TestAnAlteredManifestGetsNoNewChecksumIfTheStoresCannotVouchForIt`, `mend_test.go`.

**Cost.** One more key, which earlier readers ignore. A manifest that is edited by hand must lose that key. A follower whose manifest is damaged during the run must wait for its end, or have the manifest moved away.

**Not covered.** An earlier release's manifest has no checksum until its run is transferred again.
