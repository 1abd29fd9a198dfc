# A transfer gave up too soon, and piled up versions

Trials against SeaweedFS, some behind a gateway that answered as Amazon's S3 can, found four faults. None lost data. A person could work around each, but a transfer that runs by itself could not.

| Fault | Cause | Fix |
|---|---|---|
| One 503 ended a transfer | The S3 library cannot repeat a request whose body is a stream. Blocks had retries of their own, but the write of the lock had none | The bucket repeats a request after a 5xx or 429. A conditional write that finds its own contents has succeeded. The test refuses each request of a transfer in turn |
| A transfer could not resume once files were on tape, and blamed the keys | A resumed transfer read every file back, and S3 answers 403 for a file in GLACIER | Such a file is accepted by its size if a sound manifest or the ledger shows that it was read back before. Otherwise it is copied again |
| With Object Lock, a run of 90 s left 17 locks and 37 manifests, ten times the bytes of the last | The lock was rewritten every 5 s, and the manifest every second or two | See below. The same run now leaves 2 locks and 7 manifests, 2.1 times the bytes of the last |
| A second member of a group could not resume | Folders were made 0755, and tables 0644, whatever the umask | The umask decides |

## The lock

A bucket's lock is a lease, and its holder showed that it lived by rewriting the file. That is 8,600 versions in 12 hours, and some servers allow 10,000. The holder now only reads the file. A second writer marks the file as *asked*, and the holder answers by rewriting it. So the number of versions follows the number of writers, and not the time.

An earlier version of Kestrel does not ask. It would take the lock after 30 s, and the holder would stop at its next write. There is still only one writer.

## The manifest

The whole manifest is rewritten to list new blocks, so the bytes of all its versions grow with the square of a run's length. A manifest in append-only parts would cure that, and free blocks promptly. It was not built, because it changes a released format that users read with `jq`, and every reader would have to merge the parts of an unfinished run.

Instead, if the server gives a version to what is written, the interval between manifests is a third of the transfer's age, up to 15 minutes. By arithmetic that makes about 70 manifests in 12 hours. The cost is that a block waits up to 15 minutes to be listed and freed. Other destinations are as prompt as before.

## A manifest on tape

A manifest that was itself on tape stopped the transfer until a person restored it. Writing it afresh would be unsafe, since it may be another site's, or may list blocks that this site has lost. The transfer now asks the bucket to restore it. A command waits for that, and a mover tries again by itself. `TestATransferGoesOnWithItsManifestOnTape` failed before. It uses a model of Amazon's answers, and no real tape was tried. The cost is one paid request for each such manifest. The checks of other runs ask for nothing, and pass over such a manifest.
