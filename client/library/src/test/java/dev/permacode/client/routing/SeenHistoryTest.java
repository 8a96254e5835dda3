package dev.permacode.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogClient;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeenHistoryTest {
  private static final String USERS = "00000000000000a1";
  private static final String OTHER = "00000000000000b2";
  private static final String FIVE = "a:1,b:1,c:1,d:1,e:1";

  @TempDir Path folder;
  private int reads;
  private final Queue<Runnable> beforeRenames = new ArrayDeque<>();

  /** A new program's memory. */
  private SeenHistory open(String dictionary, String addresses) {
    return open(dictionary, addresses, "c1");
  }

  private SeenHistory open(String dictionary, String addresses, String cluster) {
    return new SeenHistory(contextAt(addresses), new Head(0, 0, 0), dictionary, cluster);
  }

  private ClientContext contextAt(String addresses) {
    Scheduler scheduler = new SystemScheduler();
    Transport nowhere = (to, request) -> new CompletableFuture<>();
    Disk disk =
        new LocalDisk(folder) {
          @Override
          public File open(String name) {
            reads++;
            return super.open(name);
          }

          @Override
          public void rename(String from, String to) {
            Optional.ofNullable(beforeRenames.poll()).ifPresent(Runnable::run);
            super.rename(from, to);
          }
        };
    List<Address> all = Address.parseList(addresses);
    CatalogClient catalog = new CatalogClient(scheduler, nowhere, all);
    return new ClientContext(
        scheduler, nowhere, disk, Optional.of(disk), all, catalog, ClientOptions.defaults(), 32);
  }

  private static Head head(long version) {
    return new Head(version, 10 * version, -version, 0);
  }

  private static Lineage through(long version) {
    return new Lineage(head(version), List.of(), List.of());
  }

  private void store(String name, long version, Duration age) throws IOException {
    long at = Instant.now().minus(age).getEpochSecond();
    Files.writeString(
        folder.resolve(name), "%d %d %d 0 %d a:1\n".formatted(version, 10 * version, -version, at));
  }

  @Test
  void aVersionCountsAtAnyAddressAtWhichItWasSeen() {
    open(USERS, "a:1,b:1").note(through(5));
    open(USERS, "copy:1", "c2").note(through(3));
    open(USERS, "b:1,c:1").note(through(4));
    assertThat(open(USERS, "b:1").heads()).containsExactly(head(5));
    assertThat(open(USERS, "c:1", "c3").heads()).containsExactly(head(4));
    assertThat(open(USERS, "copy:1", "c2").heads()).containsExactly(head(3));
    assertThat(open(OTHER, "a:1").heads()).isEmpty();
  }

  @Test
  void aVersionCountsAtEveryAddressOfItsCluster() {
    open(USERS, "a:1").note(through(5));

    assertThat(open(USERS, "b:1").heads()).containsExactly(head(5));
  }

  @Test
  void aResumeAnswersForVersionsThatWereSeenBeforeAMove() {
    DictionarySpec users = new DictionarySpec(0xa1, "users", 7, 1, 1, 64, 1);
    open(users.identity(), "a:1").note(through(5));

    assertThat(
            SeenHistory.highestLost(
                contextAt("moved:1"), users, new Lineage(users.emptyHead(), List.of(), List.of())))
        .contains(head(5));
  }

  @Test
  void aStateFolderIsMadeOrRefused() throws IOException {
    List<Address> nodes = Address.parseList("127.0.0.1:1");
    Path state = folder.resolve("new/state");
    Permacode.connect(nodes, ClientOptions.defaults().withStateFolder(state)).close();
    assertThat(state).isDirectory();

    ClientOptions inAFile =
        ClientOptions.defaults().withStateFolder(Files.createFile(folder.resolve("file")));
    assertThatThrownBy(() -> Permacode.connect(nodes, inAFile))
        .hasMessageContaining("state folder");
  }

  @Test
  void aLoadReadsItsFileOnceAtItsBeginningAndTwiceAtItsCommit() {
    open(USERS, FIVE).note(through(1));
    reads = 0;
    SeenHistory load = open(USERS, FIVE);
    assertThat(load.heads()).containsExactly(head(1));
    load.note(through(1));
    load.note(through(2));
    assertThat(reads).isEqualTo(3);
    assertThat(new LocalDisk(folder).list()).hasSize(1);
  }

  @Test
  void aSlowWriterNeverTakesTheFileBack() {
    beforeRenames.add(() -> open(USERS, "a:1").note(through(3)));
    open(USERS, "a:1,b:1").note(through(2));

    assertThat(open(USERS, "a:1").heads()).containsExactly(head(3));
    assertThat(open(USERS, "b:1", "c2").heads()).containsExactly(head(2));
    assertThat(new LocalDisk(folder).list()).hasSize(1);
  }

  @Test
  void whatHasNotBeenSeenForOverAYearIsRemoved() throws IOException {
    store(OTHER + ".seen", 1, Duration.ofDays(401));
    store(OTHER + ".seen.1f", 1, Duration.ofDays(401));
    store("00000000000000c3.seen", 1, Duration.ofDays(399));
    store("notes", 1, Duration.ofDays(401));
    open(USERS, "a:1").note(through(1));
    assertThat(new LocalDisk(folder).list())
        .containsExactly(USERS + ".seen", "00000000000000c3.seen", "notes");
  }

  @Test
  void aVersionThatIsSeenAgainDoesNotLapse() throws IOException {
    store(USERS + ".seen", 1, Duration.ofDays(399));
    open(USERS, "a:1").note(through(1));
    StateFile file = new StateFile(new SystemScheduler(), new LocalDisk(folder), USERS);
    assertThat(file.read().values())
        .hasSize(2)
        .allSatisfy(seen -> assertThat(seen.at()).isAfter(Instant.now().minus(Duration.ofDays(1))));
  }

  @Test
  void aDamagedLineCostsOnlyItself() throws IOException {
    store(USERS + ".seen", 2, Duration.ZERO);
    Path file = folder.resolve(USERS + ".seen");
    Files.writeString(
        file,
        "\n\0\0\n1 2 x 4 5 b:1\n1 2 3 4 " + Long.MAX_VALUE + " b:1\n" + Files.readString(file));
    assertThat(open(USERS, "a:1,b:1").heads()).containsExactly(head(2));
  }

  @Test
  void theFilesOfFormat2AreTakenOver() throws IOException {
    Files.writeString(folder.resolve(USERS + "@a:1"), "7 70 -7 0\n");
    Files.writeString(folder.resolve(USERS + "@b:1"), "2 20 -2 0\n");
    assertThat(open(USERS, "a:1").heads()).containsExactly(head(7));
    open(USERS, "b:1").note(through(3));
    assertThat(new LocalDisk(folder).list()).containsExactly(USERS + ".seen");
    assertThat(open(USERS, "a:1,b:1").heads()).containsExactly(head(7), head(3));
  }
}
