# A voter that was given up could go on refusing another

**Found by** an independent tester (a model), reading the code. It was shown on one voter in a test, not on a cluster of two releases.

**How it showed.** A voter ignores runs of another that have not come to it, unless the term has leapt since: the other may then have done without it. The third release leaps by 2^32 terms,
and this one looked for 2^42. So after a `give-up` among mixed releases, the voter that returned would ignore one that had restarted meanwhile. Nothing would be lost.

**Cause.** It measured from the term in which it had last heard the run, so its threshold had to be above any number of elections.

**Fix.** It measures each single step of its term, which tells either release's leap from an election.

**Test.** `RunsTest`.

**Cost.** A voter that runs, but is cut off for some 4,000 elections, also takes that for a leap.
