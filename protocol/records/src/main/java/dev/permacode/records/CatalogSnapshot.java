package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * The start of a snapshot of the catalog. The {@link VersionRecord}s that are not sealed follow,
 * dictionary by dictionary.
 *
 * @param heads the newest version of each of the topology's dictionaries
 * @param halted only from format 1, which closed all dictionaries at once
 * @param formerClusters the identities that the cluster had before it was copied or moved
 * @param witness the identity of the one that it has adopted, or 0
 * @param rules one for each dictionary, from format 3 on
 * @param lastResumeAt as in {@link Command.Resume}
 * @param lastOfDropped what the witness is to keep of each dictionary that format 6 has dropped
 * @param withStandbys as in {@link Command.NoteStandbys}
 * @param leftBehind the nodes that have not followed since voters or the witness were given up
 */
public record CatalogSnapshot(
    @Tag(1) StoredTopology topology,
    @Tag(2) long[] heads,
    @Tag(3) long lastAttempt,
    @Tag(4) List<Attempt> attempts,
    @Tag(700) List<StoredWorker> workers,
    @Tag(5) String halted,
    @Tag(30) List<Closure> closures,
    @Tag(10) long[] formerClusters,
    @Tag(20) long witness,
    @Tag(55) List<RuleRecord> rules,
    @Tag(31) StoredPosition lastResumeAt,
    @Tag(400) List<Hold> holds,
    @Tag(600) List<UnfinishedRestore> restores,
    @Tag(601) List<LastBackup> backups,
    @Tag(800) List<SealedVersions> sealed,
    @Tag(value = 21, since = 5) List<WitnessedVersion> witnessed,
    @Tag(value = 810, since = 6) List<NotedLists> notedLists,
    @Tag(value = 740, since = 7) List<Sweep> sweeps,
    @Tag(value = 870, since = 6, anyLength = true) List<WitnessEntry.Reached> lastOfDropped,
    @Tag(value = 880, since = 7) long[] withStandbys,
    @Tag(value = 881, since = 7) int[] leftBehind) {}
