# An export needed 4 GiB of addresses and of file size

An export of under a megabyte failed under a batch slot's limits.

**Found by** the tester who compared Kestrel with the kernel and the loader.

**Cause.** Each worker's exchange was a memory file of 4.3 GB, which both sides mapped whole.

**Fix.** Under such limits the file is smaller, and Kestrel maps only a part of it. A batch whose tables do not fit is tried again one event at a time. A single event that does not fit gets an error that names the limit, and no decision.

**Test.** `TestWorkersRunWhereFilesAreLimited`.

**Cost.** None without such limits. A release that was built with an earlier version has the whole size compiled in, and must be built again to run under them.

**Smaller limits.** The tester of the clients found that `export` and `replay` still failed under a limit of 100 MiB, since the memory for their events is a file too. They now keep fewer events in flight there, which makes them slower. Below 20 MiB the error names the limit. `TestAReplayWithManyWorkersFitsASmallLimitOnFiles` failed without that, and the tester's script passed 3 times of 3.
