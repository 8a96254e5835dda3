# A worker's root held a node's linked folders

- **Found by:** an independent tester (a model)
- **How it showed:** A node's `data/` and `catalog/` were links to a disk that was also a `--root`. A job read `catalog/voters`, and wrote among the node's files.
- **Cause:** A node was known only by `data/identity` below a folder, and the links' targets had other names.
- **Fix:** Each of the two folders is known by a file of its own, `identity` or `voters`, if that is small and has the node's magic. Users' files of those names pass.
- **Test:** `GuardTest.aNodesFoldersAreKnownUnderAnyName`, which failed without the fix.
- **Cost:** Two more `stat` calls for each folder of a job.
