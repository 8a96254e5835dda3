# A small worker passed its budget

- **Found by:** an independent tester (a model), reading the manual
- **How it showed:** A worker is promised to stay within `--memory`. With `128m`, one reached 188 MiB in a load of 1.2 million UUIDs. With `256m`, one reached 203 MiB on the same files.
- **Cause:** Under `256m` the launcher's heap leaves too little for the JVM itself.
- **Fix:** `worker --memory` and `cluster start --worker-memory` refuse less than `256m`, as a voter does.
- **Test:** `LocalWorkerTest.aClusterCanDoWithoutOneAndASmallOneSpills`.
- **Cost:** A smaller worker must be given that much.
