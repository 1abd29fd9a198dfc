# Evidence that a file in a bucket will last

[A removed rule deleted freed events](bugs/a-removed-rule-still-deleted-freed-events.md), because the server had stamped their files with a time to live.

## What SeaweedFS 4.18 does

The server's own interface shows each file's `TtlSec`. No S3 request that we tried does: HEAD, GET, a listing, the tags and the attributes show nothing of it.

| A file is written | Its time to live |
|---|---|
| Under a rule of 30 days | 30 days |
| After that rule is narrowed to another prefix | 30 days |
| After it is disabled | 30 days |
| After a PUT of a configuration with no rule ([the bug](bugs/an-emptied-list-of-rules-passed-for-none.md)) | 30 days |
| After the whole configuration is deleted, even over a stamped file | None |

By the server's source, adding a rule also stamps the files that are already there.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Note in the manifest or the ledger which files were seen under a rule | It misses a rule that came and went while nobody looked, and all that earlier programs wrote |
| Mark each file that was written with no rule, in its metadata | It covers earlier programs, but not a rule that was added and removed while the file waited to be freed |
| Copy each file onto itself on the server | The server may keep the same chunks, in a volume that expires |
| Always write again before freeing | It is safe, but doubles every upload, and the stored bytes under Object Lock. It also brings files back from tape |
| Write again unless this process has watched the rules since the write | Chosen. It stores nothing, so a restart, another mover and an earlier program are all the same case. `transfer --free` of a new run, and a mover that keeps its turn, write each file once |

Amazon's S3, MinIO and Ceph are documented to apply their present rules and to give each file's date, so their files are never written again. They are known by the header `Server`. None of the three was at hand to test. A proxy that hides that header only causes more writes, and refusals under hidden or disabled rules.

A file is written again without the folder's lock, which a mover's copying may hold. That is safe because the bytes are the same: an archive is checked against its checksum before it is sent, and a manifest is written only over the version that was read.

## What cannot be seen

- A rule that comes and goes between two looks, which are a second apart, or three at most.
- A narrowed rule on a SeaweedFS whose name a proxy hides, and a time to live that is set on the server by other means than S3.
- The stamps of files that an earlier program has already freed. The changelog says how to move those.
