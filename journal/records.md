# Records that can change

## The problem

In 0.1.0 a record was its components in order, and an alternative was its class's name. One added field or enum constant read as
`DAMAGED`, which for a pack file means "delete it once repaired". One protocol byte was tested for equality, so any new request made
every other release a stranger, and every upgrade a full stop. Nine types were both messages and stored records, so a field for
`status` would have changed the catalog's log. Nearly every planned change adds a field.

## The codec

All figures are from one 32-core machine that was busy with other builds (load average 25 for the first table, and 88 for the
others). Only the differences mean anything.

First use in a new JVM, median of 7, in ms:

| | No class cache | With one |
|---|---|---|
| protobuf-java 4.36.2's generated classes: build, write and parse one message (its own `Api`) | 147 | 41 |
| Its `CodedOutputStream` and `CodedInputStream` alone | 41 | 14 |
| The first annotation that a JVM reads | 55 | 29 |

Generated classes would also have meant `protoc` in the build, and either builders all through the code or a second copy of each of
about 90 records, with conversions both ways. `bytes` fields are `ByteString`s, which cost a copy on the way back to an array.

**Chosen:** the library's two streams under the existing Java records, with a `@Tag` on each field. The library parses, checks lengths
and skips unknown fields. What is left to us is the mapping from records to fields.

The whole command, before and after, in turns, 31 times each, with class caches, in ms:

| | Wall: least, median, worst | CPU, median |
|---|---|---|
| `versions`, before | 548, 682, 809 | 1,009 |
| `versions`, after | 603, 721, 880 | 1,065 |
| `load` of 1,000 rows, before | 481, 699, 918 | 1,284 |
| `load` of 1,000 rows, after | 571, 702, 960 | 1,341 |

So it may cost 5% of a tiny command's CPU. A log of class initialisation in one `versions` puts under 1 ms on the library's classes, and 9 ms on
reading the first tags, of which 3 make the annotation's proxy class. picocli has paid for the JVM's first annotation by then, and
`load` reads the tags on a spare core.

Encoding and decoding one request, warm, best of 12 rounds, two runs each, in µs:

| | Before | After | Bytes before, after |
|---|---|---|---|
| `Probe` | 0.3, 0.4 | 0.3, 0.3 | 25, 26 |
| `Offer` of 64 pieces of 1 KiB | 20, 17 | 39, 38 | 65,930; 66,260 |
| `Offer` of 16 pieces of 256 KiB | 1,029, 636 | 896, 697 | 4,194,474; 4,194,582 |
| `Decode` of 65,536 codes | 448, 460 | 687, 604 | 653,336; 653,348 |

A piece costs 0.3 µs more, because each level of nesting needs its length before its bytes, and measures what is under it again. At
250 writers and 4,096 shards that is a third of a core-second in an hour's load (worked out, not measured). Strings are copied as often as before:
not at all into a large request, and once out of it.

Two things showed only on trying:

- protobuf-java 4.33.4, which the gateway had, calls `sun.misc.Unsafe` as soon as a stream is made. Java 25 then prints four lines of
  warnings in every program that uses the client. 4.36.2 does not.
- Spark has its own, older protobuf. The shaded client relocates ours.

## What a reader does with what it doesn't know

Protobuf's own rule, to skip every unknown field, is wrong here. An older node that skipped a condition on a commit would commit, and
a voter that skipped part of a command would part ways with the others. Options:

| | Verdict |
|---|---|
| A version for each message, agreed when a connection opens, as in Kafka | Relays pass on replies as bytes, and the simulator has no connections. A request that doesn't use the new field would be refused or need a second form. |
| Skip everything, and trust the format level to keep dangerous fields away | One forgotten check is a silent wrong result. |
| The tag says whether it may be skipped, as a PNG chunk's name does | Chosen. |

Tags from 1,000 on may be skipped, and any other unknown tag is `TOO_NEW`. A field at zero is not written. So forgetting to think
gives a refusal, and only when the new feature is really used. Nothing stored may be skippable, and a test holds that.

The cost: a record that is cut short between two fields is well formed, where 0.1.0's was not. Frames and network messages have a
length and a checksum, which are checked first.

## Messages apart from records

A full second set of commands, converted to and from the ones that the code handles, would have made each new command four edits.
Commands are only ever stored, so they *are* the stored type. Only the values that both sides need have a twin (`StoredHead`,
`StoredLayout` and so on), with its conversions beside it. The new danger is a field that is added to one and forgotten in the other,
so a test fills every field of a topology and sends it through its twin.

## Reading format 1

The first plan was frozen types, each with a method that builds today's record. Every later field would have broken those methods,
and invited an edit of the frozen file. Instead the frozen types carry today's tags. They are read by position, written by tag, and read
again as today's record, in which newer fields are zero. That is three passes over a few hundred bytes for each old file.

A slab's table of contents lies inside its pages and has no version. It keeps its bytes, and is now written out by hand like the
blocks beside it.

## The format level

The level is in the topology, which every node and client has already. A tag may name the level that it needs, the codec works out the level of any
value, and four places compare the two: the leader's proposals, the leader's intake of requests, calls to a node, and frames. So new
code is held back without a check of its own. A frame's version is the level that its content needs, not the writer's.

One limit: a client compares with the level that it last saw. A feature that starts with a new request to a replica, and not to the
leader, must fetch the topology first.

**From 0.1.0 there is no waiting for `upgrade`.** Holding loads back would be worth it only if the way back stayed open meanwhile, and that
needs code that writes format 1: even an election writes. And nothing needs holding back, since any node that can speak to the cluster
at all knows level 2. So 0.1.0's catalog counts as level 2.

What keeps 0.1.0 off a newer folder, tried with its real build:

| | 0.1.0 |
|---|---|
| A folder that the new release has run on | refuses to start, naming `identity`; no file changes |
| A voter's folder without `identity` and `witness`, or one that was converted and never joined | refuses to start, naming the catalog; no file changes |
| Its client, at new nodes | fails at its timeout: "it runs a release of Permacode with another network protocol" |
| Its nodes, for a new client | `TOO_OLD` at once |
| One voter left on it | The others wait for it. At first they said only that it "does not answer", which invited a drain; now they say what it runs. |

That message is why the connection's preamble was raised, and not the old protocol byte: an answer to that byte would have had to be in the old encoding.

`upgrade` refuses while a node is down even when there is nothing to raise. The release of a silent node is unknown, and after a full
stop the node that was missed is exactly the one that looks down.

## The test with two builds

`UpgradeTest` copies the running build's jars, and compiles into them one more level, a skippable field in every request and two
replies, and a held-back field in one request and one command. Under checked loads and reads from the older client it upgrades a node,
takes it back, upgrades all, raises the level, and tries the older release on a raised folder. In its first run the slowest load around
a restart took 691 ms, against medians of 67 to 106.

Planning it showed one gap. Newer followers understand a new request and name the older leader, which refuses it, so the client would have gone round until its
timeout. It now stops when the voter that the others name has said `TOO_NEW`.
