package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a start makes of a log's file that was torn or damaged. */
class LogFileTest {
  private static final Address SELF = new Address("self", 1);
  private static final Owner OWNER = new Owner(1, 3, SELF, List.of(SELF));
  private static final Owner BLANK = new Owner(5, 0, SELF, List.of(SELF));
  private static final int ENTRIES = 4;

  @TempDir Path root;
  private Path file;
  private byte[] sound;
  private long lastPage;

  private Folder folder() {
    return new Folder(new SystemScheduler(), new LocalDisk(root));
  }

  @BeforeEach
  void writeAPageForEachEntry() throws IOException {
    Folder folder = folder();
    Log log = new Log(OWNER, Snapshot.NONE);
    file = root.resolve(LogFile.NAME);
    for (int entry = 1; entry <= ENTRIES; entry++) {
      lastPage = entry == 1 ? 0 : Files.size(file);
      log.setTerm(entry, 7);
      log.append(Entry.of(entry, new byte[] {(byte) entry}));
      folder.save(log.takeUnsaved(), log::snapshot);
    }
    folder.close();
    sound = Files.readAllBytes(file);
  }

  @Test
  void damageBeforeTheLastPageCostsTheVotersIdentity() throws IOException {
    for (int at = 0; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] = (byte) (damaged[at] ^ (1 << (at % Byte.SIZE)));
      Files.write(file, damaged);
      Folder folder = folder();
      Log log = folder.open(BLANK);
      boolean torn = at >= lastPage;
      assertThat(log.owner().id()).as("byte %d", at).isEqualTo((torn ? OWNER : BLANK).id());
      assertThat(folder.hasSetAside()).isEqualTo(!torn);
      assertThat(log.lastIndex()).isBetween(torn ? ENTRIES - 1L : 0, ENTRIES - 1L);
      assertThat(file).hasBinaryContent(damaged);
    }
  }

  @Test
  void aLastPageThatIsCutAnywhereIsDropped() throws IOException {
    for (int length = (int) lastPage; length < sound.length; length++) {
      Files.write(file, Arrays.copyOf(sound, length));
      Log log = folder().open(BLANK);
      assertThat(log.owner()).isEqualTo(OWNER);
      assertThat(log.last()).isEqualTo(new Position(ENTRIES - 1, ENTRIES - 1));
    }
  }

  @Test
  void aLaterPageOverrulesEntries() {
    Folder folder = folder();
    Log log = folder.open(BLANK);
    folder.save(log.takeUnsaved(), log::snapshot);
    log.cutAfter(1);
    log.setTerm(9, 0);
    log.append(Entry.of(9, Roster.of(3, List.of(new Peer(1, SELF)))));
    folder.save(log.takeUnsaved(), log::snapshot);
    folder.close();
    Log read = folder().open(BLANK);
    assertThat(read.last()).isEqualTo(new Position(9, 2));
    assertThat(read.roster()).isEqualTo(log.roster());
  }

  @Test
  void damageThatRunsFromInsideAnEarlierPageToTheEndIsNoTornWrite() throws IOException {
    byte[] damaged = sound.clone();
    Arrays.fill(damaged, (int) lastPage - 10, damaged.length, (byte) 0);
    Files.write(file, damaged);
    assertThat(folder().open(BLANK).owner().id()).isEqualTo(BLANK.id());
  }

  @Test
  void aLogThatEndsBeforeItsOwnCommittedEntriesIsDamaged() throws IOException {
    Folder folder = folder();
    Log log = folder.open(BLANK);
    log.commitThrough(ENTRIES);
    folder.save(log.takeUnsaved(), log::snapshot);
    folder.close();
    byte[] whole = Files.readAllBytes(file);
    for (int length = 0; length < whole.length; length++) {
      Files.write(file, Arrays.copyOf(whole, length));
      Log read = folder().open(BLANK);
      assertThat(read.owner().id())
          .as("%d bytes", length)
          .isEqualTo((read.lastIndex() == ENTRIES ? OWNER : BLANK).id());
    }
  }

  @Test
  void aCheckFindsAnOldCopyThatIsLongerThanTheLog() throws IOException {
    Folder folder = folder();
    Log log = folder.open(BLANK);
    log.append(Entry.of(ENTRIES, new byte[] {9}));
    folder.save(log.takeUnsaved(), log::snapshot);
    assertThat(folder.check()).isEmpty();
    assertThat(Files.size(file)).isLessThan(sound.length);
    Files.write(file, sound);
    assertThat(folder.check()).containsExactly(LogFile.NAME);
    folder.close();
  }
}
