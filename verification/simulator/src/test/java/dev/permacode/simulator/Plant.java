package dev.permacode.simulator;

import java.util.List;

/**
 * A bug to be planted in a copy of the product's source. When that source changes so that an edit
 * no longer applies, move the edit to wherever the rule is now kept.
 */
record Plant(String name, String command, Edit... edits) {
  private static final String STORMS = "run 1 5000 1";
  private static final String OPERATIONS = "operations 1";
  private static final String BYTES = "bytes 1";
  private static final String ONE_HAS_ROTTED =
      "test FullNodesTest noCopyGoesWhileAnotherHasRottedUnseen";

  Plant(String name, Edit... edits) {
    this(name, STORMS, edits);
  }

  /** Replaces the one place in the class that reads as {@code sound}, spacing aside. */
  record Edit(String className, String sound, String broken) {}

  static final List<Plant> ALL =
      List.of(
          new Plant(
              "R1 a commit doesn't check the head",
              new Edit("server.catalog.Catalog", "!log.head().equals(commit.parent())", "false")),
          new Plant(
              "R2 a new string gets a code when it is offered",
              new Edit(
                  "server.replica.Replica",
                  "load.candidates.add(",
                  "for (int i = 0; i < found.missCount; i++)"
                      + " found.codes[found.misses[i]] = size + 1 + i;"
                      + " load.candidates.add(")),
          new Plant(
              "R3 a lookup trusts the hash",
              new Edit("storage.SlabReader", "stored.equal(0, strings, index)", "true")),
          new Plant(
              "R4 a stale replica answers",
              new Edit(
                  "server.replica.Replica", "holding.provenThrough(version)", "holding.chain()")),
          new Plant(
              "R4 pages are read unchecked",
              "test RottenStringTest itIsReadRightWhicheverCopyIsTheSoundOne",
              new Edit(
                  "storage.Slab", "!Pages.isSound(into, start, header.salt(), page)", "false")),
          new Plant(
              "R4 a miss is worked out once",
              new Edit("storage.SecondSearch", "if (found) {", "if (false) {")),
          new Plant(
              "R4 a new index is let out whatever its check says",
              new Edit(
                  "storage.SlabCheck",
                  "if (!indexIsSound || balance != 0) {",
                  "if ((!indexIsSound || balance != 0) && link.last().version() > 0) {")),
          new Plant(
              "R4 an index that was found on disk proves a miss unchecked",
              new Edit("storage.Slab", "return checked;", "return true;")),
          new Plant(
              "R5 a lost piece reads as empty",
              new Edit(
                  "server.replica.Candidates",
                  "held.byNumber.size() != held.total",
                  "held.total < 0")),
          new Plant(
              "R5 a run that lost doesn't look for its strings",
              new Edit("client.load.Run", "!withMisses(pieces).isEmpty()", "false")),
          new Plant(
              "R6 the rebase starts from the highest base",
              // Few, since the second edit alone is caught too, but only after hundreds.
              "run 1 20 1",
              new Edit(
                  "server.replica.Candidates",
                  "held.checkedSize).min()",
                  "held.checkedSize).max()"),
              // The second search would refuse such a load for ever, which takes minutes to play.
              new Edit("storage.SecondSearch", "if (found) {", "if (false) {")),
          new Plant(
              "R7 a replica keeps the result of a rebase that lost",
              new Edit(
                  "storage.StagedSegment",
                  "dropRivals(slab, chain, size);",
                  "if (checkedSize == origin().checkedSize())"
                      + " dropRivals(slab, chain, size);")),
          new Plant(
              "R7 one acknowledgement is enough",
              new Edit("server.leader.Quorums", ">= layout.spec().majority()", ">= 1")),
          new Plant(
              "R8 staged files go before their outcome is recorded",
              new Edit("storage.ShardHolding", "progress.isClosed(id.attempt())", "true")),
          new Plant(
              "R8 a full node gives up its copy on the others' word",
              ONE_HAS_ROTTED,
              new Edit("server.replica.Room", "&& othersPass(wanted, others::verifies)", "")),
          new Plant(
              "R8 a full node gives up its copy for one other",
              ONE_HAS_ROTTED,
              new Edit("server.replica.Room", "shards.spec.replicas() - 1", "1")),
          new Plant(
              "R8 full nodes count on each other's copies",
              "test FullNodesTest holdersThatAreAllFullTakeTurns",
              new Edit(
                  "storage.Ballast", "slabs.forEach(slab -> slab.markDamaged(\"makes way\"));", ""),
              new Edit(
                  "storage.Ballast",
                  "holdings.shards().forEach(shard -> shard.forget(wasteful.file()));",
                  "slabs.forEach(slab -> slab.markDamaged(\"too late\"));"
                      + " holdings.shards().forEach(shard -> shard.forget(wasteful.file()));")),
          new Plant(
              "R8 a node with room to spare gives up a copy that others have",
              new Edit("server.replica.Upkeep", "replicas.needsRoom() &&", ""),
              new Edit("storage.Compaction", ".and(MergePolicy::hasRoomToGive)", ""),
              new Edit(
                  "storage.Compaction", "file.liveBytes() <= roomToShrink(freeBytes)", "false")),
          new Plant(
              "R9 a move doesn't wait for its copy",
              new Edit("server.leader.Mover", "!health.isBehind(dictionary, move.shard())", "true"),
              new Edit(
                  "server.replica.Replica",
                  "!Shards.lacks(h, prove.at().version()) && shards.history.contains(prove.at())",
                  "true")),
          new Plant(
              "R10 a wiped node at an old address counts twice",
              new Edit(
                  "server.catalog.Topologies",
                  "occupant.map(Member::id).orElse(members.size())",
                  "members.size()"),
              new Edit(
                  "server.leader.Admissions", "endsADrain = member.draining() &&", "endsADrain ="),
              new Edit("server.replica.Membership", "envelope.node() != id()", "false")),
          new Plant(
              "R11 a replaced leader says what is latest",
              "test LatestTest aLeaderThatWasReplacedInItsSleepDoesNotAnswer",
              new Edit(
                  "server.leader.Leader",
                  "office.barrier(); Reply.Versions newest =",
                  "Reply.Versions newest =")),
          new Plant(
              "a pack file is not synced",
              new Edit("storage.PackWriter", "writing.file().sync();", "")),
          new Plant(
              "a pack file's name is not synced",
              new Edit("storage.PackWriter", "disk.syncDirectory();", "")),
          new Plant(
              "a sync that failed is tried again",
              OPERATIONS,
              new Edit(
                  "storage.PackWriter",
                  "writing.file().sync();",
                  "try { writing.file().sync(); } catch (PermacodeException e) { writing.file().sync(); }")),
          new Plant(
              "the word on one dictionary opens all after lost disks",
              "test OldCatalogTest theWordOnOneDictionaryOpensNoOther",
              new Edit("server.catalog.Catalog", "closeAll(halt.reason());", "{}")),
          new Plant(
              "a resume below a code that a node has seen is taken",
              new Edit("server.catalog.LostHistory", "after < highestSeen", "false"),
              new Edit(
                  "server.catalog.Catalog", "resume.after() < closure.highestCode()", "false")),
          new Plant(
              "a merged file that spans the fork is let go",
              new Edit("storage.PackHoldings", "discard(isKnown);", "discard(header -> true);")),
          new Plant(
              "a late alter undoes a later one",
              new Edit("server.catalog.Catalog", "old.revision() == set.revision()", "true"),
              new Edit("server.leader.Leader", ".revision() == request.revision()", " != null")),
          new Plant(
              "a load commits under a rule that it did not read by",
              new Edit("server.leader.Loads", "report.rule() != rule", "false"),
              new Edit("client.Load", "id != participation.values.rule().id()", "false")),
          new Plant(
              "a rerun reads by today's rule",
              new Edit("server.catalog.VersionLog", "rules.at(version.version())", "rules.now()")),
          new Plant(
              "a commit forgets its spellings",
              new Edit("server.catalog.VersionLog", "commit.values().spellings()", "List.of()")),
          // The rest are what the first release did.
          new Plant(
              "R4 a read of a lost version is answered from another history",
              new Edit("server.replica.Replica", "!shards.history.contains(version)", "false")),
          new Plant(
              "R10 a node takes the id of whoever has its address",
              new Edit("server.leader.Admissions", "requireStillAsking(join);", ""),
              new Edit("server.leader.Admissions", "join.rack(), before)", "join.rack())"),
              new Edit("server.leader.Admissions", "-> mustGiveWay(member, join)", "-> false"),
              new Edit("server.leader.Admissions", ".filter(now -> isUnchanged(now, join))", ""),
              new Edit("server.leader.Admissions", "now.id() == former.get().id()", "true"),
              new Edit(
                  "server.replica.Membership", "identity.node() >= 0 ? identity.node() :", "")),
          new Plant(
              "R10 a copy of a folder takes turns with the original",
              new Edit("server.leader.Admissions", "-> mustGiveWay(member, join)", "-> false")),
          new Plant(
              "a late first Join ends a drain",
              new Edit("server.leader.Admissions", "requireStillAsking(join);", "")),
          new Plant(
              "a draining node is given the replicas that it was copying",
              new Edit("server.leader.Mover", "plan::wants", "_ -> true")),
          new Plant(
              "R8 an old pulse lets an unreadable file go",
              new Edit(
                  "storage.PackHoldings", "progress.isClosedThrough(lastAttemptFound)", "true")),
          new Plant(
              "R7 the first acknowledgement is taken for the truth",
              new Edit(
                  "server.leader.Quorums",
                  "int alike = 0;",
                  "int alike = 0; if (answers(shard).anyMatch(slot -> !answer.equals(said.get(slot)))) return;")),
          new Plant(
              "verify reads the cache",
              BYTES,
              new Edit(
                  "storage.PackCheck", "pack.disk().openUncached(name)", "pack.disk().open(name)")),
          new Plant(
              "verify skips what a node has in memory",
              BYTES,
              new Edit(
                  "storage.PackCheck",
                  "inFileOrder(slabs).forEach(extent -> read(stored, extent, pace));",
                  "")),
          new Plant(
              "verify reads a replaced file through its old handle",
              BYTES,
              new Edit("storage.PackFile", "Disk disk() {", "Disk.File kept; Disk disk() {"),
              new Edit(
                  "storage.PackCheck",
                  "try (Disk.File stored = pack.disk().openUncached(name)) {",
                  "try { if (pack.kept == null) pack.kept = pack.disk().openUncached(name); Disk.File stored = pack.kept;")),
          new Plant(
              "an aborted load's file is kept while its shard is behind",
              new Edit(
                  "server.replica.Shards",
                  "!committed.containsKey(id) || !lacks(shard,",
                  "committed.containsKey(id) && !lacks(shard,")),
          new Plant(
              "a restart puts the scrub off",
              new Edit(
                  "server.replica.CheckLog",
                  "this.whole = saved.whole();",
                  "this.whole = scheduler.now().toEpochMilli();"),
              new Edit("server.replica.CheckLog", "checked.put(each.name(), each.at())", "{}")));

  @Override
  public String toString() {
    return name;
  }
}
