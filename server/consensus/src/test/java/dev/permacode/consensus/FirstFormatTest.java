package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog's folder as the first release left it, whole and otherwise. */
class FirstFormatTest {
  private static final Path STORED =
      Path.of("../../cli/src/test/stored/format-1/cluster/node-0/catalog");
  private static final String GROUP = "raft/00000000-0000-0000-0000-000000000001/";
  private static final String SEGMENT = GROUP + "current/log_inprogress_3735";
  private static final List<Address> SEEDS = Address.parseList("a:1,b:1,c:1");
  private static final Owner BLANK = new Owner(5, 0, SEEDS.getFirst(), SEEDS);

  @TempDir Path root;
  private int copies;

  private Path copy() throws IOException {
    Path folder = root.resolve("copy-" + copies++);
    try (Stream<Path> paths = Files.walk(STORED)) {
      for (Path path : paths.toList()) {
        Files.copy(path, folder.resolve(STORED.relativize(path)));
      }
    }
    return folder;
  }

  private static Log convert(Path folder) {
    Scheduler scheduler = new SystemScheduler();
    FirstFormat.convert(folder, Setup.of(SEEDS.getFirst(), SEEDS, false, 1 << 30), scheduler);
    return new Folder(scheduler, new LocalDisk(folder)).open(BLANK);
  }

  private static void flip(Path file, int at) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[at] = (byte) ~bytes[at];
    Files.write(file, bytes);
  }

  @Test
  void itBecomesTheSameVoterWithEveryEntry() throws IOException {
    Path folder = copy();
    Log log = convert(folder);
    assertThat(log.snapshot().at()).isEqualTo(new Position(3, 4096));
    assertThat(log.lastIndex()).isGreaterThan(4096);
    assertThat(log.roster().voters()).hasSize(3).first().returns(log.owner().id(), Peer::id);
    assertThat(folder.resolve("raft")).doesNotExist();
    assertThat(folder.resolve("voters"))
        .content(StandardCharsets.ISO_8859_1)
        .startsWith("PCVOTER4");
    assertThat(convert(folder).last()).isEqualTo(log.last());
  }

  @Test
  void aConversionThatWasCutShortStartsAgain() throws IOException {
    Log whole = convert(copy());
    Path folder = copy();
    Files.writeString(folder.resolve("log"), "left by a crash");
    Files.writeString(folder.resolve("log.new"), "and this");
    Log log = convert(folder);
    assertThat(log.last()).isEqualTo(whole.last());
    assertThat(log.owner()).isEqualTo(whole.owner());
  }

  @ParameterizedTest
  @ValueSource(strings = {"voters", SEGMENT, GROUP + "sm/snapshot.3_4095"})
  void damageCostsTheVotersIdentityAndNoFile(String name) throws IOException {
    Path folder = copy();
    flip(folder.resolve(name), 20);
    Log log = convert(folder);
    assertThat(log.roster().names(log.owner().id())).isFalse();
    assertThat(new LocalDisk(folder).list()).anyMatch(it -> it.startsWith(Folder.SET_ASIDE));
  }
}
