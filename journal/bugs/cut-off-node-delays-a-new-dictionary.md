# A node that is cut off delays the first calls on what it has missed

**Open, and costs only time. Found by** an independent tester (a model), as calls that timed out.

**How it shows.** One of three nodes is cut off from the others, but not from clients, and a dictionary is then created. A gateway's first `encode` on it took 5.7 to 6 s, as did that on an older one after a load.
With twelve callers, each one's first call took about 6 s, and none of the next 2,700 took over 1 s. No call failed with a timeout of 10 s or the default, and `load`, `encode` and `decode` were not delayed.

**Likely cause.** The node tries to fetch what it lacks before it refuses, for 3 s a request, one request at a time. It answers probes meanwhile, so the caller is slow to give it up.

**Fix.** None has been tried.
