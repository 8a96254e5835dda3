# An unfinished request stopped loads

**Found by:** an independent tester (a model), reading the code.

**How it showed:** A request of 64 MiB that came a byte a second kept all large requests out. Its header alone ended a node of 96m.

**Cause:** The length in the header was allocated whatever the heap, and any byte restarted the limit on silence.

**Fix:** A request over an eighth of the heap (16 to 64 MiB) is refused at its header, and its body is passed over. Small requests are counted from their
header too. A request that moves under 8 KiB a second for 3 s loses its connection if others need its memory. A caller that keeps just above that rate can
still slow loads down: a higher rate would cut off honest writers on slow links.

**Test:** `OverloadTest.aRequestOverTheLimitIsRefusedAtItsHeader` and `aRequestThatTricklesInGivesUpTheMemoryThatOthersWaitFor`.

**Cost:** A very slow writer has to send again while a node is short of memory.
