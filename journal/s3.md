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
([boto3 issue 4476](https://github.com/boto/boto3/issues/4476)). So no entry deletes a name that it publishes. Of two overlapping runs of `bitmap` or
`export`, the later revision's file may lose to an upload that began later. [That run then fails](bugs/overlapping-uploads-on-aws.md).

A store that ignores `If-None-Match` is found by sending a process's first such write twice. A key of its own for the probe would be left in listings by a kill.

## Wrong guesses

- **That the SDK retries a cut answer.** A proxy that cuts answers found three ways in which it doesn't: a date header that was cut in half, a
  completion's body of blanks, and a body that ends before its first byte, which escapes as `UncheckedIOException`. Headers
  that end early could likewise pass for a 200 with no ETag. `WholeAnswers` now checks what each answer must have.
- **That a part of an aborted upload gets `NoSuchUpload`.** Through the proxy the client saw only a closed connection, as the store answers before 8 MiB are sent.
  After a failed part, the writer asks whether the upload is still there.
- **That an aborted upload is no longer listed.** With curl alone: if a part is on its way during the abort, MinIO takes it and lists the upload again. A second
  abort doesn't remove that, and it can't be completed. The writer aborts again all the same, as AWS advises.
- **That a wildcard in the class path would do.** A cache of classes needs the jars in the order it was made with, and a folder's order can change with a copy.

## Starting

The SDK's 35 jars are on the class path only if an argument has `s3://`, so other commands start as before. A small load from S3 loaded 2,685 classes
that the usual cache lacks. Adding them to that cache would slow every command, so S3 has its own, which is trained against a small stand-in, and leaves 243.

## Requests in turn

A proxy counted 125 requests for a load of one small file on one worker, nearly all one after another. 42 were the worker looking for keys, backups and nodes' folders, and 20 the command looking for tables above its input.
One listing of each folder now rules most names out, and a folder that is absent takes one request. That leaves 66. On loopback the time was within the noise (0.93 s, then 0.85); a store across a network has not been timed.

## The fault check

The trial `s3` keeps inputs, outputs and the witness in MinIO, behind a link that fails. Its first run had 169 faults, 1,406 confirmed loads and no violation. No bug was planted to try it.

## Figures

Four cores ran the command, three nodes and MinIO, on a host that took about half of their time. Runs were in turns. Each output's rows were compared with its
input's, and its codes were one to one and dense, except in the runs of 1,000 rows and of 500 files, and some local ones, which were only timed.

| Run | Seconds | Command's core-seconds |
|---|---|---|
| 1,000 rows, local | 2.4, 2.6, 3.3 | 2.1 to 2.9 |
| From and to MinIO, with the usual cache | 6.6, 9.9, 10.9 | 7.7 to 8.7 |
| With S3's cache, a few minutes later | 5.1, 5.4, 5.7 | 7.0 to 7.4 |
| The same with the flags for small inputs | 4.6, 4.7, 5.0 | 3.0 to 3.5 |
| 10 million rows, local | 10.5, 10.8, 11.4 | 13.3 to 16.0 |
| From and to MinIO, which took 6 to 7 core-seconds more | 14.8, 18.7, 18.8 | 24.3 to 26.1 |
| 5,000 and 50,000 files of ten rows, local, one run each | 28; 182 | 15; 86 |
| From MinIO, to a disk | 44; 291 | 47; 186 |
| 500 and 5,000 from and to MinIO | 40; 244 | 29; 108 |

Time grows no faster than the number of objects. 50,000 were not written to MinIO, which would have taken 40 minutes there.

What is left, largest first:

- **Six requests to write a small file:** begin, part, ticket, read the ticket, complete, delete the ticket. One PUT would do, but it could be repeated after a delete.
- **Only as many files are opened or written at once as there are cores,** and folders are listed one by one. With AWS's round trips that will cost far more than here.
- **The launcher can't see an S3 input's size,** so a small load pays for the optimising compiler.
- **A file is fetched twice,** to load it and to write it, and over plain HTTP the SDK hashes every part that it sends.

## The hour in a worker

On 32 cores of Zen 3 at 740adf3c, in turns, with every code checked:

| | Six hours, s | Prepare | Read | Join and commit | Write | Worker's core-s |
|---|---|---|---|---|---|---|
| Local | 1.92, 1.39, 1.56, 1.47, 1.45, 1.42 | 0.02 | 0.34 | 0.84 | 0.14 | 16.5 |
| MinIO | 2.10, 2.17, 2.14, 1.95, 2.11, 2.17 | 0.08 | 0.64 | 0.89 | 0.33 | 21.3 |

That is 1.45 times, where it was 1.8, and the goal is 1.3. MinIO shares the cores and the disk. At a twentieth of the size, on four cores, seven hours gave 0.82 s (worst 0.97) against 0.65 (1.06), or 1.26 times.
There curl took 0.06 s to get the input, which is what reading loses, and 0.045 s to put the output, which is half of what writing loses. The rest is requests in turn.

**`store_s` was wrong at first.** One curl, which has one thread and saved what it fetched, took 11.6 s at full size: five times the whole load. That would have met the goal falsely. There is now a curl for each core, and it keeps nothing.

| Change | Its effect, on four busy cores |
|---|---|
| A worker makes 150 rounds of requests of a stand-in, and one of each root | With the next two: a worker's first load of 1,000 rows in S3 took 1.07, 1.24 and 1.30 s, and now 0.41, 0.43 and 0.43. It costs 10 core-seconds at the start |
| One listing rules out a folder's records; a status's two requests go together | A trace had 32 requests in turn before the first byte. About 10 are left, with the next |
| The output is [opened beside the read](several-columns.md#writing-before-the-commit) | Preparing, for both: 0.12 to 0.17 s, then 0.04 to 0.06 |
| Pieces of 4 MiB, from a pool | MinIO's core-seconds for 133 MB: 0.33 to 0.39, then 0.23 to 0.26, with the fewer listings |

The stand-in took 22 s at first, as each answer waited for a delayed acknowledgement. Any `AWS_` variable set it off at first, which took a worker of 256 MB past its budget; it now needs a region, profile or endpoint, and 512 MB of heap. It was not tried on many machines.

Left: a large file's upload and first ticket could begin during the join, and a writer need not read its own tickets back. Each is about 30 ms by the trace.
Neither was built, as the goal needs 0.22 s. [The store's own time](release-check.md#the-stores-own-time) was measured later.

**A large first write was no probe.** A store refuses it by hanging up, so a backup failed with no fault. An empty object beside it is now the probe.
