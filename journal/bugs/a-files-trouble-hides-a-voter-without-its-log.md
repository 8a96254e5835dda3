# A file's trouble hides that a voter is without its log

- **Found by** a seed of the simulator, after an unrelated change had made it another run.
- **How it showed.** A voter was still fetching the catalog, and also had a passing trouble with an index file. `status` told only of the file. The storm took the catalog for whole, copied every disk, and the restored cluster then lacked that voter's log.
- **Cause.** A node told of its catalog's trouble only if its replicas had none.
- **Fix.** It tells of both.
- **Test.** That seed failed before the fix and passed after it. There is no scripted test; `AllIsWell` is the check that depends on it.
- **Cost.** None.
