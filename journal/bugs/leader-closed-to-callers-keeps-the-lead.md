# A leader that could not be called kept the lead

**Found by** an independent tester (a model), reading the code. Cases: `leader-closed-to-callers-keeps-the-lead`, `leader-that-writers-cannot-reach-stays`.

**How it showed.** With its port closed to all, or only to writers, every load failed for as long as that lasted.

**Cause.** Its letters and their answers use connections that it opened, so its followers were content. They only sent callers on to it.

**Fix.** Followers call their leader (`Knocks`), and say in their answers to its pulses when they can't, though they can call a majority. It hands over
when a majority say so. No rule of voting changes. A follower that stood for election by itself would have deposed a sound leader over one bad link.

Where only writers are cut off, moving the lead would serve some at the cost of others. So `CatalogClient` asks a follower to pass the request on, beside
the direct call, and the leader's own answer comes back.

**Test.** `UnreachableLeaderTest`, and `LeadershipTest.aLeaderThatNobodyCanCallHandsOver` and `followersThatCanCallNobodyCostItNothing`.

**Cost.** One letter a second from each follower. A caller's first request takes 1.5 s longer on a detour. A leader that is only slow gets a probe, and no second request.
Voters of earlier releases neither call nor pass on.
