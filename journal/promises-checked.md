# The promises, checked against a record

A recorder that shares no code with the product or with [the fault check](fault-checks.md) drove real processes, and a checker compared what clients sent and got back with each promise.
It is one Python script, kept outside this repository, since it needs root.

## The set-up

Three to five nodes and three workers each have a network namespace behind one router. Beside them run a local worker, two gateways and MinIO, all on four cores.
Each worker has a folder that no other can see. In some runs each node has an ext4 image, which drops what was not synced when it loses power.

| What fails | How |
|---|---|
| Nodes | Killed, stopped, paused, cut off (one way too), wiped, rolled back, drained; all killed at once |
| Disks | Power lost, full, frozen, dead; files flipped, cut or removed |
| Workers, gateways, MinIO | Killed and paused. Workers are also cut off, and restarted in a load of own files while another is held up. |
| Commands | About 3 in 10 are meant to get SIGKILL, SIGTERM, SIGINT or a pause of up to 12 s; some end first. |

Most requests carry strings that no other has, so the final export tells which runs committed, and in which version.

## The promises

| Promise | Source | How it was checked |
|---|---|---|
| A confirmed load is saved for ever | The brief; [promises](../docs/promises.md) | Each confirmed version, size and code is in the final export. |
| One to one, and dense | The same | The export has the codes 1 to N, and no string twice, in any spelling of its kind. |
| A pinned read sees all of v and nothing later; encoding and decoding agree | The same | Every answer, miss and "no such version" is compared with the export, cut at v. |
| All or nothing | The same | A version's new strings are exactly those of one run of each part. No load is confirmed with two of three nodes down, while pinned reads work. |
| "Latest" has all that anyone had seen | promises | By the times of the calls. |
| Exit 1 commits nothing; an id commits once | promises | Each version needs a run that was not refused. Reruns bring other strings. |
| Outputs are whole, and follow the commit | promises | They are read back after failures too. A count of a folder is right or refused. |
| `--split` needs one listing | promises | Writers are given different ones. |
| One fault costs only time | promises | In long outages a load, a gateway's load and a read must each work within three tries. No command may take 150 s. |
| A cluster heals itself | promises | After each fault `status` must be clean within 120 s, helped only by the `give-up` that it prints. A dead node's replicas must be rebuilt. `verify` must pass at the end. |
| Spare copies may follow the commit, but a majority may not | [architecture](../docs/architecture.md) | As soon as a reader sees a large load's commit, a node is wiped, often after all have been killed or lost power. Every byte must come back. |
| Workers give the same codes and files, and redo a lost batch | [workers](../docs/workers.md) | Hours go by every route, and are judged like other loads. |
| With `--own-files` all take part, or nothing commits | workers | One worker has a bad file, or restarts. Rival runs of one id send other strings ahead. |
| Relays change no answer | architecture | Five nodes with a fan-out of 2. |
| S3 has the rules of a disk | [s3](../docs/s3.md) | Inputs, outputs, tables, backups and the witness are in MinIO. |
| Several columns: one version in each dictionary, and a refusal changes none | [hourly-job](../docs/hourly-job.md) | Each column is judged as a load, with the command's exit status. |
| A higher revision replaces, and a lower is refused | hourly-job | The first revision is retried after the second. The folder must have just the second's rows. |
| `get_or_assign` commits whole calls | [java-client](../docs/java-client.md) | A version's new strings are exactly those of the calls whose own strings it has. |
| A backup has the latest version, and restores with its codes and ids | [backups](../docs/backups.md) | Two busy dictionaries are backed up again and again, then dropped, restored and compared. |
| Import keeps codes, refuses clashes and holds loads | [moving-in](../docs/moving-in.md) | In *lifetimes*: a dictionary is imported, loaded, backed up, erased from, renamed, dropped, restored and rolled forward. The checker replays each on a model. |
| An erased value decodes to null at every version, keeps its code, and leaves backups and disks | [erasing](../docs/erasing.md) | Lifetimes. Also, with no faults, an erase right after a large commit, and a search of the nodes' files for the bytes. |
| Rename keeps codes and marks; drop frees the name and the files | [dictionaries](../docs/dictionaries.md) | The same two ways. |
| Tables of bitmaps count exactly | [tables](../docs/tables.md) | `--by`, `--of` and `decode` are compared with sets of the input's strings. |
| The rule for values holds through `alter` | [values](../docs/values.md) | Each version must fit a rule that held during its load. |

**Not checked here:** the brief's scale and skew; memory limits; TLS and roles; upgrades; Spark, Flink, SQL and the Python package; AWS itself; lost history and forks; a copy of a running node;
bits flipped in memory; outputs after the writer's own loss of power; `--append`, `forget` and `mark`; and a lifetime's steps racing each other.

## The checker can fail

After each run, up to 25 wrong records are planted in copies of the real one, such as a code that is off by one, a stale "latest", a refused run that committed, half a joined call, a short restore or an erased value that is back.
A run fails unless each is reported under its own rule.

## Counts

| | 76680ac4 | 70680cc6 | ce92da3e |
|---|---|---|---|
| Seeds; minutes under faults | 11 to 16; 26 | 21; 5 | 31 to 33; 12 |
| Rounds of faults of nodes, disks, gateways or MinIO | 91 | 16 | 36 |
| Faults of workers; commands signalled | 91; 326 | 20; 112 | 48; 209 |
| Versions; those of several joined calls | 8,755; 1,369 | 1,834; 231 | 4,465; 610 |
| Runs of loads, one for each part and column; their codes | 7,362; 504,342 | 1,712; 218,328 | 4,105; 340,754 |
| Answered reads; answered `get_or_assign` | 11,853; 7,584 | 2,734; 1,274 | 6,774; 3,362 |
| Hours' folders read back; those in S3 | 246; 68 | 88; 19 | 124; 46 |
| Questions to tables | 177 | 68 | 99 |
| Lifetimes; backups of busy dictionaries | 40; 22 | 7; 9 | 16; 27 |
| Faults right after a large commit; those seen to leave under three copies | 23; 9 | 3; 2 | 6; 1 |
| Slowest recovery; slowest command | 56 s; 57 s | 15 s; 21 s | 20 s; 26 s |
| Plants caught | 127 of 127 | 25 of 25 | 72 of 72 |
| Violations | 0 | 0 | 0 |

Seed 22 was stopped as it began, to move on to ce92da3e, which has the fix of erasure in e1ad3699. Two scripts without faults also pass there:

- Nine mixes of string lengths are loaded by a worker that uses vectors, encoded by a cold command, and decoded before and after an erasure. Then three large loads start at once.
- Four times, an erase or a drop comes right after a large commit, and no node's files keep the bytes.

The check was repeated at 141f4bc2, which has the product's last change. Seeds 41 to 43 ran for 150 s each, with 21 rounds of faults, 36 faults of workers, 2,005 runs of loads and 3,694 reads.
There was no violation, all 69 plants were caught, and both scripts passed.

## Finds

No loss, wrong answer or hang. The checker raised two false alarms, and was corrected:

- It looked for the list of invalid rows under an earlier name.
- In seed 11, a second run of one `--split` part saw a late file, and exited with 0 as a replay. The checker wanted every listed file in the version, but a part answers for its own share, which was right.
  All three runs exited with 0, yet `bitmap` refused the folder, since its parts had shared out different files.

One message contradicts itself. When a shard loses its majority under `--own-files` with `--also`, the command rightly exits with 1, but says both "The load may have committed" and "this run committed nothing".
Several columns are staged outside `OwnPart`, which would have removed the first.

The 56 s and 57 s are both from seed 13, which had frozen, full and dead disks. Its logs were not kept, so their cause is not known.

The recorder missed the leak that e1ad3699 fixes, which [the simulator](../docs/simulator.md) found: it never searches the disks for erased bytes after a fault.

## Up to 66 nodes, at 78d2137f

An independent tester (a model) recorded six runs, of 3 to 66 nodes: 35,886 requests, 5,629 versions and 50 faults. They included Java and Python calls, Spark in local mode,
`--own-files`, S3, marks and forbidden requests. None showed a violation. Its checker caught 152 of 154 planted errors. One miss is caught when planted alone. The other is a gap: once
`erase` names an unreached node, decodes of that value at earlier versions are excused. Flipped bits, rot, memory, upgrades, formats, SQL, and lost or delayed packets were not judged.

Its three finds came from reading the code: [a lost crew](bugs/send-ahead-commits-without-the-crew.md), [an unwitnessed base](bugs/load-base-shows-an-unwitnessed-version.md) and [a relay's cut link](bugs/relays-cut-link-strikes-sound-nodes.md).
