# A stray archive unfiled volumes for ever

## The problem

Seed 770 of the simulation found that two stores kept archives of no use for two minutes after the last fault. The ledger wrote over a thousand manifests meanwhile. Nothing was lost.

A run had been freed while a store was down, so its archives were written again under new names, and the store came back with some old ones. An archive with no record may belong to any volume whose range of names covers it. The ledger checks the manifests that it has in memory, and unfiles the other volumes. But it keeps only 16 manifests, and more volumes than that covered these names. Each one that was filed again pushed another's manifest out, so the question was never settled.

## The options

| Option | Verdict |
|---|---|
| Go by the block that the store says the archive is for | Not built. If a filed archive's block had been renumbered, a good copy would be taken for a stray and deleted |
| Remember each stray that a volume lacks | Not built. It grows with the strays times the volumes |
| **Remember a volume's names, once a stray has been looked up in it** | Kept. Each volume is unfiled at most once for any number of strays, and only those volumes cost memory |

`TestAStrayArchiveUnfilesEachVolumeOnceAtMost` fails without the change.
