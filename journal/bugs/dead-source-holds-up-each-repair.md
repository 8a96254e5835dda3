# Beside steady loads, a dead machine's replicas were never rebuilt

**Found by** tracing why `SteadyLoadsTest` took over its 15 s on 7 of 30 other seeds.

**How it showed.** With a node that neither answers nor refuses, as when a machine is off or paused, its drain had not ended after a minute.

**Cause.** Not `Chase`. Each pass of a repair asked a shard's holders in order, and forgot which had failed. So each could wait 5 s for the dead one, which is as long as commits ever wait for a moving replica.

**Fix.** A node whose last call failed gets 200 ms, until it answers. It gets its full time in the search of every node, which a failing repair makes every 5 s.
Asking it last was tried too. It is then still waited for whenever the others have yet to follow the newest version, and 1 of 60 seeds took 15.7 s.

**Test.** `SteadyLoadsTest.soAreThoseOfAMachineThatRefusesNoCall`. The older test's seed and limit are unchanged. Its steps take at most 7.6 s on seeds 1 to 150, and the new one's 7.7 s on seeds 1 to 40.

**Cost.** If a shard's only source is slow and has failed once, its repair waits 5 s more.
