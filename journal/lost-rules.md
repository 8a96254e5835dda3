# Rules that a restore can't lose

## The problem

A catalog that was restored from before an `alter` stopped, since nodes remembered a digest of all rules. But `alter` was refused until `resume`, and `resume` opened the
dictionary under the old rule. On real processes, one load in between gave a UUID in upper case a second code, and the `alter` was then refused for good. And any one
dictionary's `resume` forgave the digest for all, so that `--nothing-lost` passed over a lost `--max-new`.

## Options

| What nodes remember | What settles the loss | Verdict |
|---|---|---|
| One digest, as before | Any `resume` | It can't say which dictionary lost what. |
| Each altered dictionary's revision | Any `alter`, or `--old-rule` | The first plan, dropped on paper. With two lost alters, repeating one clears both, and so does a script's unrelated `--max-new`. Revisions are random, so nothing says which of two nodes' is the later. And the operator is not told what to repeat. |
| The whole rule | `resume` sets it by itself | A rule has up to 1,000 nulls of 256 characters, and would go to every node in every pulse. Its forms and strays are facts about lost strings, so the audit must run again, which may take long or refuse. |
| **A number, and the rule's options as text** | The catalog's rule has the same text, or `--old-rule` | Chosen. |

The number plays the part that the highest code has for versions. The closure keeps the highest that it hears of, `resume` moves the dictionary's own past it, and so a node that
comes late with an earlier lost rule stops nothing, while one with a later rule stops that dictionary again. The text is about 10 to 50 bytes, and at most about 600: a long list
of nulls is cut to a digest.

`alter` now works on a stopped dictionary. It audits the surviving head, and the version that `resume` commits is the first under the new rule.

## What nearly went wrong

- Counting every `SetRule` would have made voters differ after an upgrade: one replays old alters from its log, and another finds them in a snapshot that has no count. So the command says whether it counts.
- Nodes hear the stopped dictionary's new alters as soon as another dictionary is open. The second of those outnumbered the lost rule, and took its place. So only milestones that the log lacks are evidence.
  `LostRuleTest.altersThatBringBackOnlyPartOfItAreNotEnough` has the story.
- The number alone was not enough, since [each history counts its own alters](bugs/alters-hide-another-historys-rule.md).
