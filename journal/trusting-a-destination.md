# When a destination may have the only copy

`--free` went on into a folder whose freed files had vanished, and into a bucket that was set to delete them. Two transfers could write one folder, and a resumed one trusted a file's size.

## One writer

A folder has a `flock` on a file, which exports take too. A bucket has a lease in a file, written with `If-Match`. SeaweedFS 4.18 honours that, with Object Lock as well.
The lease is released by overwriting it, since keys for an archive may not be allowed to delete. A successor watches it for 30 s, and so needs no shared clock.
That wait would follow every `kill -9`, and would let a second command displace one that is only suspended. So the lease names its process, and on the same machine the answer is immediate.
The manifest is now written before the first block, and keeps other sites out for good.

## Lost files

| Check | Cost for a fill of 43,200 blocks, by arithmetic |
|---|---|
| On resuming, read everything back before freeing more | 15 TB of reads. Sizes alone would miss a flipped bit, and leave the manifest wrong |
| At each checkpoint, look for 1,024 listed files in turn | All of them would be 43,200 requests every 31 s |
| Before freeing, look for the first 64 blocks of every other run there | It finds a mount that fell away, and not one file lost from the middle of an old run |

A file that was lost before its block was freed is copied again, but that command frees nothing; the operator's next one does. Blocks lost for good do not count toward the eight failures that end a transfer,
or the rest of their run could never be moved elsewhere. A lost or outdated file leaves the manifest, which is then not `complete`.

## Expiry: a wrong guess

The plan was to read `x-amz-expiration`, as Amazon sends it, and that passed against a mock. SeaweedFS, given a rule of one day, sends no such header, and the third release freed 8 blocks into that bucket.
So the bucket's rules are read too. The header is still needed, for keys that may not read the rules. A server that gives neither cannot be checked.

## Object Lock

Amazon wants a checksum with each file. SeaweedFS does not, so only the mock shows the refusal. The library computes `Content-MD5` by holding the whole file in memory, which is 350 MB for each of 32 workers.
A trailing checksum needs a chunked encoding, and parts leave uploads behind when a transfer is killed. Neither was built. The block is read from the stores twice instead:

| 393 MB to SeaweedFS on loopback, three runs each, at a load of about 45 | MB/s | User CPU seconds |
|---|---|---|
| No checksum | 446 to 596 | 1.1 |
| `Content-MD5`, read twice | 407 to 557 | 2.4 |

## Keys

minio-go's reader of `~/.aws` runs `credential_process` and calls sign-on portals, and its chain drops errors and goes on without keys. Kestrel now reads the two files itself, takes only keys that are written there, and says why when it finds none that it can use.

## Reading back past the cache

`FADV_DONTNEED` is advice. It leaves mapped pages alone, which is how the test defeats it, and OpenZFS ignores it. Files are now read with `O_DIRECT`.
OpenZFS had no direct I/O before 2.3, and whether a given read passed its cache by cannot be told from outside, so `--free` refuses ZFS. That was not tried on a real pool.

## Reading a run with no site

The manifest answers as the ledger does, and a block's one "store" is the folder's URL, as for freed blocks. So the six commands have no code of their own for `--from`.
Counting each block's verdicts from its file would need no new key, and is what is done for earlier and incomplete manifests. But `export` and `--stream` list all blocks first, and would read every sheet of a fill.
So a complete manifest carries the ledger's records. Incomplete ones leave them out, since they are rewritten up to 1,400 times in a fill. The keys are optional, so the version stays 1.

Trying this against a site of the third release found a fault that no test had: its records name no fill, the readers took the fill for 0, and an export wrote 8 empty files with no error.
A complete block with no verdicts is now an error, whatever the cause.

## The rules for a folder that disagrees with the site

This detail comes from [the manual](../docs/transfer.md), which keeps what a user must know.

- Readers refuse a manifest that does not match its checksum. A transfer writes a damaged manifest afresh, but only if the run is `done` and the site can give every block.
- A file stays listed if the site has since lost results that the file has. An intact archive that the manifest has lost is listed again. Its entry has `adopted` if nothing shows which site wrote it.
- A folder with blocks that the site has lost in a recovery is refused, and stays readable. If it has no manifest, it gets one that lists its files.
- If a recovery makes the site decide a complete block again, and the decisions differ, the block's earlier archive and tables stay listed. The transfer fails for that block, and it is not freed. Transfer the run to another destination by command, and raise `from_run` past it.
- A transfer removes a block's earlier archive only if this site's own manifest has listed it, and the archive that is listed now has all its decisions and events.
- Any other archive that the manifest does not list may be another site's only copy. It stays, with a warning if the listed archive has all that it has, if it is a destroyed block's damaged file, or if a block was freed into it. Otherwise the transfer fails until you move it out.
