# Wide menus outgrew commits and requests

With thousands of lines, unfiling a volume made a commit that etcd refused, and four manifests made a request that control refused. Both were repeated for ever.

**Found by** the tester of the stores: a lost store was never repaired, and listing one block cut every store off.

**Cause.** Volumes, commits and requests were bounded by count, and refused by size.

**Fix.** A commit has no limit now. A large one is staged in pieces, takes effect with the last, and is finished by the next leader if need be. Manifests go to the ledger in pieces. New volumes and pages of blocks end by size.

| Message | Reader's limit | Bound at the sender |
|---|---|---|
| Transaction of etcd | 32 MiB | 8 MiB and one record, or a part of one |
| Frame of a mirror | None | 4 MiB and one record or commit. After a commit of over 32 MiB the mirrors start from a snapshot |
| Piece of a mirror | 32 MiB | 8 MiB |
| A store's report | 32 MiB | 100,000 ranges and one segment's; four pieces of manifest of 2 MiB; lists of 1,024 or 4,096 names |
| Orders, in a call, a status or a heartbeat's reply; a setup | 16 MiB | Two menus, or 1 MiB of them |
| A menu, alone | 16 MiB | 2 MiB |
| Grant, piece, assignment, report | 16 MiB | 16,384 events |
| Report of blocks | 32 MiB | 2,048 blocks, with no counts |
| A task's commit | [None](a-block-too-large-to-commit.md) | One segment's ranges, or one block's counts |
| Page of blocks; new manifest | None | About 16 MiB of JSON |
| Lists of runs, menus and notes; page of history | None | None in bytes. The reader's limit of 256 MiB is gone |
| Read from a store | 1 MiB | The same |

**Tests.** `TestACommitMayBeLargerThanATransaction`, `TestAStagedCommitThatIsCutShortIsMadeWholeOrNotAtAll`, `TestALargeCommitIsMirroredInSmallFrames`, `TestALargeManifestIsSentInPieces`, `TestAManifestIsPutTogetherFromPiecesThatMayRepeat`, `TestPagesAndVolumesOfWideBlocksEndBySize`.

**Cost.** A commit of over 8 MiB is written twice. A store reads a manifest again for each piece.
