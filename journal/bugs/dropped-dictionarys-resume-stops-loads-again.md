# A dropped dictionary's `resume` stops loads again

**Found by** the simulator's seed 1134 in 0.7.0, which fails `Histories` with "'b' has stopped, though nothing more was lost". It is open. The stop is needless, but nothing is lost and no answer is wrong.

**How it showed.**

1. The dictionary `a` was held and resumed.
2. Behind a cut, the side of [a replaced voter](replaced-voter-makes-a-second-majority.md) committed a move of replicas that it could not confirm. The node n0 kept that as its milestone, and after the cut loads stopped, as they should.
3. The operator dropped `a`. While n0 was cut off again, the operator resumed `b`, and loaded into it.
4. When n0 returned, its old milestone stopped every dictionary a second time.

**Cause.** A `resume` forgives a milestone, unless that lists [a `resume` which the catalog lacks](abandoned-resume-forgives-a-later-one.md). Then only a `resume` that the leader takes after hearing of it counts.
`Catalog.milestone` lists the resumptions of present dictionaries only. So after the drop, `Milestones.isResumedSince` took the resumption of step 1, which both histories share, for a rival's. That method is the same in `f77c00bd`.
With that one resumption counted as the catalog's own, loads went on and the seed passed.

**Test.** `AbsentFromAResumeTest`, which is expected to fail. It needs a leader that has heard of the lost change from no other node.

**Meanwhile.** Run `resume --after` again for each dictionary, with that node running. In this seed both then took loads, and still did a minute after the leader had restarted.

| Option | Verdict |
|---|---|
| Keep a dropped dictionary's resumptions in the catalog | The likely fix, not built. It adds to the stored catalog, and `mayBePutAside` reads the same list. It was found after the release's formats were frozen. |
| Ignore a node's resumptions of dropped dictionaries | A milestone doesn't say whose each one is. And one may be a true rival's, from before the drop. |
| Let any `resume` that the node has not seen forgive it | That gave up confirmed versions, which is why the rule exists. |

**Wrong guess.** The stop followed a voter that ran twice, so we first suspected a second unconfirmed change that the drill had not noticed. But n0 had not rewritten its milestone since step 2.
