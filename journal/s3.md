# S3

**The problem.** Hours arrive in object stores. A job had to download them, load, and upload, and the upload wasn't atomic. Worse, `--out s3://lake/coded`
exited with 0 and wrote to a local folder named `s3:`. Every path option now goes through `Locations`, which also refuses `s3:/lake`, since Python's and
Java's path classes make that of the URL.

All of this was run against MinIO 2025.01.20 on loopback. None of it was run against AWS.

## Reading

Each GET names the ETag that the listing gave, and the answer's ETag is compared too. So a replaced object can't give mixed bytes, and the second look at a
file's size and time, which a disk needs, is left out.

| Choice | Why |
|---|---|
| Ranged GETs of 2 MiB, up to six ahead | One open-ended GET was not built. A reader that seeks would have to drop its connection, and one connection gives too little on AWS. A cut piece is simply asked for again. |
| Readers say what range they expect | A Parquet column is a small part of its file, and guessing would fetch the columns after it. |
| The first and last 256 KiB are kept | The text reader opens a file several times to judge its head, and Parquet's footer is read for each pass. A small object now costs one GET. |
| A listing's status goes to `Source`, and `Location.statuses` asks about a folder's files together | A status is two requests, a HEAD and a listing of `key/`, and the code for disks asked for several for each file, one after another. |

## Writing

A draft is a multipart upload to the file's own key, and a small *ticket* under the draft's name, with the upload's id and its parts' ETags. Listing the
uploads themselves would need no ticket, but an upload has no name of ours to say whose it is, and a listing of parts that races with an abort could complete a short file.
A file of several parts gets a first ticket before any part, so that a killed run's parts can be found. A file of one part saves those two requests, and a kill
between its first and third leaves an upload that only a lifecycle rule removes.

[The rule for output folders](output-folders.md) assumes that a completed upload can't be published again. On MinIO it can't: not after the file was replaced
or deleted, and not by six publishers at once (`S3TrapsTest`, `StoreContractTest`). AWS is reported to answer 200 to a second completion
([MinIO issue 13318](https://github.com/minio/minio/issues/13318)), and to let a delete that came after an upload *began* win over it
([boto3 issue 4476](https://github.com/boto/boto3/issues/4476)). So no entry deletes a name that it publishes. Still open on AWS: of two overlapping runs of `bitmap` or
`export`, the later revision's file may lose to an upload that began later. The writer notices only if the sizes differ, and Permacode's readers refuse it by its checksum.

A store that ignores `If-None-Match` is found by sending a process's first such write twice. A key of its own for the probe would be left in listings by a kill.

## Wrong guesses

- **That the SDK retries a cut answer.** A proxy that cuts answers found three ways in which it doesn't: a date header that was cut in half, a
  completion's body of blanks, and a body that ends before its first byte, which escapes as `UncheckedIOException`. Headers
  that end early could likewise pass for a 200 with no ETag. `WholeAnswers` now checks what each answer must have.
- **That a part of an aborted upload gets `NoSuchUpload`.** Through the proxy the client saw only a closed connection, as the store answers before 8 MiB are sent.
  After a failed part, the writer asks whether the upload is still there.
- **That a wildcard in the class path would do.** A cache of classes needs the jars in the order it was made with, and a folder's order can change with a copy.

## Starting

The SDK's 35 jars are on the class path only if an argument has `s3://`, so other commands start as before. A small load from S3 loaded 2,685 classes
that the usual cache lacks. Adding them to that cache would slow every command, so S3 has its own, which is trained against a stand-in of 150 lines, and leaves 243.

