# One flipped bit in a transfer's manifest gave wrong answers

With no site the manifest is the only ledger. After one flip, `events --from` listed 257 of 284 saved events, or `blocks` and `lumi` gave wrong figures, with exit status 0.

**Found by** the second tester of the readers, with `flipped_bit_in_the_manifest.py`.

**Cause.** The manifest had no checksum.

**Fix.** It has one, and readers refuse a manifest that does not match. A transfer writes it afresh from the ledger.

**What failed.** The first fix took every entry to be checked anyway. The tester of that fix showed, with `transfer_seals_a_flipped_bit.py`, that the entry of a block that the stores have lost is kept as it is, and so got a new checksum. A transfer now refuses an altered manifest of a run with such a block.

**Tests.** `TestAnAlteredManifestIsNotReadUntilATransferHasMendedIt`, `TestAnAlteredManifestGetsNoNewChecksumIfTheStoresCannotVouchForIt`.

**Cost.** One more key, which earlier readers ignore. A manifest that is edited by hand must lose that key.

**Not covered.** An earlier release's manifest has no checksum until its run is transferred again.
