# Overlapping loads strike busy nodes without end

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** 64 writers of overlapping loads struck three healthy nodes of 256m thousands of times, and for over 15 s no load committed. Four writers commit in turn.
- **Cause:** `Incoming` refuses small requests when it has no room, and `Delivery` gives the node a strike for that. A strike starts the staging again at the other holders, which then refuse too.
- **Test:** It has none. The refusals come from the real transport, which the simulator lacks, and on real processes it takes 5 GB and goes by times.
