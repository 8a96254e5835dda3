# Every `alter` failed behind a relay of the third release

**Found by** an independent tester (a model), in a record of 35 nodes during a rolling upgrade.

**How it showed.** With one old node of 33, each `alter` changed the rule and then exited with 3, saying that too few nodes had written it down.

**Cause.** That node was its group's relay. It encodes each pulse afresh, without the leader's milestone, which it doesn't know. The new nodes behind it went on telling of an older one.

**Fix.** The leader prefers a relay of its own release, which it knows by the testimony in a node's answer. A group that has none needs no milestone.

**Test.** `OldRelayTest`.

**Cost.** None. A new leader's first round of pulses may still go through an old relay, and the nodes behind it then act as under a leader of that release.
