# Tests that were loosened after they failed

Judged by a model that wrote none of them. The simulator's runs were at 0938f8c, with each excuse taken out or counted. A seed is another run on other source, so the old failures were not replayed.

| Change | What was run | Verdict |
|---|---|---|
| `AlterDrill` keeps a bytes load's numbers from the others (f6f7bfc) | The old form on seeds 22301 to 22900, the old 22553 among them. Only 22377 failed, and was traced. | The drill was wrong. A late copy of a lost `alter --as bytes` took effect, and the load committed under that rule, which allows two spellings. But see below. |
| `AlterDrill`'s backups (25a5771) | Read only | The drill was wrong: its old image, without a log that is being replaced, is none that a power loss leaves. |
| `OldPulseDrill` waits for a pulse (25a5771) | The same 600 seeds: the wait was never needed | As strict. It is only the preparation. |
| `DeletesOnlyTheNeedless` excuses harmed disks, and files that their writer gave up (67026f6) | Those seeds, and 900 with harm in every storm | No bug seen. Harm excused 4 deletions in 3 seeds, each by a node whose disk was harmed while it ran. They were not traced further. The other excuse was never used. |
| `OneCodeEach` excuses a false miss in an offer | The 600 seeds: 85 misses in 70 drills | The old check was wrong. The drill causes that miss, and every code that a client gets is still checked. |
| `ScrubDrill` counts by time (604c8de) | The 600 seeds: 23 repairs, 4 with the file gone already | As strict. Only the count of cases changed. |
| Operators who run `give-up` | The 600 seeds: 63 times | With three or five voters, always after a harmed disk or a move, which are [known](no-fix-is-possible.md) [limits](move-and-restart-need-give-up.md). 15 were with one voter; in the one traced it had swapped folders with another node. The promises assume three. The simulator's operator would still hide a need for it after mere crashes. |
| The simulator spares a sole voter's log, and the only seed | Read only | The log has no other copy. The seed is a [known issue](init-founds-a-second-cluster.md). |
| The recorder allows `NOT_FOUND` for abandoned histories | Read only | The check was wrong: a lost version must not be read. |
| `each-relay` cuts off one node (f9c6115) | Read only | The trial was wrong: two can be a shard's majority. |
| `MemoryTest` with 256m (a5afbbc) | Read only | Put back already: it runs with 64m too. |
| `StoppingTest`'s timeout of 8 s (e8a462f) | Read only | As strict. Its assertions are the same, and it now waits until the gateway is ready. |
| `cut.csv` left out for short ids and text (9b14beb) | Counters and real ids, cut by 2, 4, 5 and 9 bytes, by hand | The cut of a whole row [leaves no trace](no-fix-is-possible.md), but leaving tables out was less strict. Each now has a cut, of half its last id if that is short. `user` and `4808` are refused; `user_99` for `user_999` loads. The matrix was not run again. |
| `one-column.txt` and `tabs-csv` got another true option (aa91413) | Read only | As strict on codes: the matrix also tries them without each option. |

**Seen on the way.** In seed 22377 of the old drill, a load was open as attempt 31 when every folder was restored. `Begin` then answered with attempt 30, but the writer went on
reporting 31, was told `Stopped`, and began again, about 300 times a second for 2 s, until it got a higher attempt. No code was wrong. It has been [fixed](open-load-spins-after-a-restore.md).

**Skips.** The test of SIGHUP was skipped under `nohup`, and those on Java 17 where that JDK was missing. The first now resets the signal, and `.ci/run` installs the JDK.
Tests that need `strace`, a mount namespace, root, or files' birth times are still skipped on a machine that denies those.
