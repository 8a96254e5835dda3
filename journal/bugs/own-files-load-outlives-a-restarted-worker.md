# A load of own files never ended after a worker restarted

**Found by** a tester (a model) who restarted a worker that had read its files, while another was still reading.

**How it showed.** `load --on-workers --own-files` ran on past any `--timeout`. Nothing was committed or lost.

**Cause.** The command's next `Join` made an empty job in the new process. `OwnPart.finish` then waited for a load that had never begun, while the worker went on answering `Join`s, and so never seemed lost.

**Fix.** A part that has read nothing refuses to finish. The command names the worker and exits with 3, as for any worker that is lost after reading.

**Test.** `OwnPartTest`.

**Cost.** None.
