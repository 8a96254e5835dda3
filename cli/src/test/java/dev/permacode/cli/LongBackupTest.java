package dev.permacode.cli;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.values.Rule;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.Frame;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.StoredHead;
import dev.permacode.records.StoredRule;
import dev.permacode.records.StoredSpec;
import dev.permacode.records.VersionRecord;
import dev.permacode.testkit.Cli;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup of three weeks of a load every second. No load added a string. */
class LongBackupTest {
  private static final int VERSIONS_PER_DAY = 86_400;
  private static final DictionarySpec SPEC = new DictionarySpec(1, "d", 2, 1, 1, Long.SIZE, 1);
  private static final RuleRecord RULES =
      new RuleRecord(
          List.of(new RuleRecord.Term(0, StoredRule.of(Rule.DEFAULT))),
          0,
          List.of(),
          0,
          0,
          0,
          0,
          Optional.empty(),
          new long[0]);

  @TempDir Path folder;
  private Head head = SPEC.emptyHead();

  private VersionRecord nextVersion() {
    long number = head.version() + 1;
    VersionRecord record =
        new VersionRecord(
            VersionRecord.Kind.LOAD,
            StoredHead.of(head),
            "load-" + number,
            number,
            new long[] {1},
            0,
            0,
            new int[0],
            new int[0],
            new long[0],
            1,
            0,
            new long[0],
            0,
            "",
            Optional.empty(),
            0);
    head = record.version().head();
    return record;
  }

  private void backUpDay(int run) throws Exception {
    List<VersionRecord> versions = new ArrayList<>();
    while (versions.size() < VERSIONS_PER_DAY) {
      versions.add(nextVersion());
    }
    BackupManifest manifest =
        new BackupManifest(
            StoredSpec.of(SPEC),
            RULES,
            StoredHead.of(head),
            versions,
            new long[1],
            List.of(),
            0,
            1);
    Files.write(
        folder.resolve("%08d.manifest".formatted(run)),
        Frame.encode(BackupManifest.class, manifest));
  }

  private Cli.Result check() throws Exception {
    return Cli.in(folder)
        .with("PERMACODE_JAVA_OPTS", "-Xmx256m -Xmn64m")
        .run("restore", "d", "--from", folder, "--check-only");
  }

  @Test
  void itIsReadWithinTheCommandsMemory() throws Exception {
    for (int day = 1; day <= 21; day++) {
      backUpDay(day);
    }

    check().succeeded();
  }
}
