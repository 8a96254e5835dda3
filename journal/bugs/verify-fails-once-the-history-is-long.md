# `verify` rereads every dictionary's history

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** `verify` of an empty dictionary timed out on a healthy cluster, beside another dictionary with a million versions. A stream in 4,096 shards seals 3 GB a day, so at 300 MB/s the default of 60 s lasts six days.
- **Cause:** `Scrub.sharedItems` lists the whole catalog as one file of 0 bytes, and `Verifier.checkFiles` gives a file time by its bytes. The daily check of that file has no pace either.
- **Test:** `SealedFileStallsTest.verifyReadsNoHistoryOfAnotherDictionary` is expected to fail. It counts the reads, and doesn't reach the timeout.
