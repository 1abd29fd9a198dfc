# A damaged manifest passed for other decisions

**Found by** reading what an earlier fix had left. If damage had changed `saved`, `summaries` or `decisions` in a manifest of tables, the transfer said that the site had decided the block otherwise.

**Cause.** While it wrote a manifest afresh, the transfer still compared the site with the damaged entries. A changed digest, or a count that had risen, could even go into the new manifest under a good checksum.

**Fix.** It makes each table again, and takes a fresh entry if the listed file has the same checksum. If the files differ and the entry has other decisions, it says that it cannot tell, and replaces neither the file nor the manifest.

**Tests.** `TestADamagedManifestOfTablesIsNotTakenForOtherDecisions` and `TestADamagedManifestOfTablesStaysIfATableDiffers`.

**Cost.** Mending such a manifest takes as long as an export of the run.
