package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.permacode.client.Contribution;
import dev.permacode.client.Crew;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Receipt;
import dev.permacode.client.RowStream;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loads whose strings come from several clients: as parts, or as one writer's crew. */
class CrewTest {
  private LocalNodes nodes;
  private Dictionary users;

  @BeforeEach
  void start(@TempDir Path folder) {
    nodes = new LocalNodes(folder, 3);
    users = nodes.client().create("users");
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  private static Strings ids(int from, int to) {
    return Strings.of(IntStream.range(from, to).mapToObj(id -> "user-" + id).toList());
  }

  private static RowStream fill(RowStream stream, Strings values) {
    stream.add(values);
    stream.end();
    return stream;
  }

  record Member(Contribution contribution, RowStream stream) {}

  private Member member(Load load, Strings values) {
    Contribution contribution = nodes.client().dictionary("users").contribute(load.ticket(), true);
    return new Member(contribution, fill(contribution.newStream(), values));
  }

  static class Members implements Crew {
    private List<Receipt> receipts;
    List<Member> members;

    Members(Member... members) {
      this.members = List.of(members);
      this.receipts = this.members.stream().map(m -> m.contribution().promise()).toList();
    }

    @Override
    public List<Receipt> receipts() {
      return receipts;
    }

    @Override
    public void deliver(List<Receipt> astray, Ticket ticket) {
      send(ticket);
    }

    void send(Ticket ticket) {
      receipts = members.stream().map(m -> m.contribution().deliver(ticket)).toList();
    }
  }

  private void assertCodes(RowStream stream, Strings values) {
    Codes codes = Objects.requireNonNull(stream.nextCodes());
    assertThat(codes.array()).isEqualTo(users.latest().encode(values).array());
  }

  @Test
  void onlyTheListedContributionsAreCommitted() {
    try (Load load = users.begin(LoadOptions.defaults())) {
      Member first = member(load, ids(0, 600));
      Member second = member(load, ids(400, 1000));
      Member stray = member(load, ids(900, 1100));
      Member twin = member(load, ids(0, 600));
      stray.contribution().deliver(load.ticket());
      twin.contribution().deliver(load.ticket());
      assertThatThrownBy(() -> twin.contribution().fetchCodes(load.ticket()))
          .hasMessageContaining("only after");

      assertThat(load.commit(new Members(first, second)).size()).isEqualTo(1000);

      assertThat(load.wasCommittedByAnother()).isFalse();
      assertThat(second.contribution().fetchCodes(load.ticket())).isTrue();
      assertCodes(second.stream(), ids(400, 1000));
      assertThat(twin.contribution().fetchCodes(load.ticket())).isTrue();
      assertCodes(twin.stream(), ids(0, 600));
      assertThat(stray.contribution().fetchCodes(load.ticket())).isFalse();
      assertThatThrownBy(stray.stream()::nextCodes).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void piecesThatDiedWithANodeAreSentAgainOrReplaced() {
    try (Load load = users.begin(LoadOptions.defaults())) {
      Member survivor = member(load, ids(0, 500));
      Member lost = member(load, ids(5000, 6000));
      Members crew =
          new Members(survivor, lost) {
            @Override
            public void deliver(List<Receipt> astray, Ticket ticket) {
              members = List.of(survivor, member(load, ids(500, 700)));
              send(ticket);
            }
          };
      crew.send(load.ticket());
      nodes.stop(1);

      assertThat(load.commit(crew).size()).isEqualTo(700);

      assertThat(survivor.contribution().fetchCodes(load.ticket())).isTrue();
      assertCodes(survivor.stream(), ids(0, 500));
      assertThat(users.latest().find(ids(0, 700)).gaps()).isZero();
    }
  }

  /** The writer's own heartbeat can bring about the commit while the crew is being asked. */
  @Test
  void aCrewThatThrowsIsACertainFailureOnlyIfNothingWasCommitted() {
    for (int call = 1; call <= 3; call++) {
      int failAt = call;
      long before = users.latest().version();
      try (Load load = users.begin(LoadOptions.defaults())) {
        fill(load.newStream(), ids(100 * call, 100 * call + 10));
        AtomicInteger calls = new AtomicInteger();
        Crew crew =
            new Members() {
              @Override
              public List<Receipt> receipts() {
                if (calls.incrementAndGet() < failAt) {
                  return List.of();
                }
                LocalNodes.await(() -> failAt == 1 || users.latest().version() > before);
                throw new IllegalStateException("The job was cancelled");
              }
            };
        Throwable failure = catchThrowable(() -> load.commit(crew));
        assertThat(failure).hasMessageContaining("The job was cancelled");
        assertThat(
                failure instanceof PermacodeException e
                    && e.kind() == PermacodeException.Kind.OUTCOME_UNKNOWN)
            .isEqualTo(failAt > 1)
            .isEqualTo(users.latest().version() > before);
      }
    }
  }

  @Test
  void aCrewThatComesAfterAPrepareIsWaitedFor() {
    try (Load load = users.begin(LoadOptions.defaults())) {
      fill(load.newStream(), ids(0, 1));
      Crew slow =
          new Members(member(load, ids(1, 100))) {
            @Override
            public void deliver(List<Receipt> astray, Ticket ticket) {
              // Long enough for a heartbeat.
              new SystemScheduler().sleep(Duration.ofMillis(2500));
              send(ticket);
            }
          };
      load.prepare();

      assertThat(load.commit(slow).size()).isEqualTo(100);
    }
  }

  @Test
  void aCommitKeepsTheCrewThatWasPrepared() {
    try (Load load = users.begin(LoadOptions.defaults())) {
      load.prepare(new Members(member(load, ids(0, 100))));

      assertThat(load.commit().size()).isEqualTo(100);
    }
  }

  @Test
  void aRerunChecksACrewThatComesAfterAPrepare() {
    users.load("hour", ids(0, 1));
    try (Load load = users.begin(LoadOptions.defaults().withId("hour"))) {
      Crew crew = new Members(member(load, ids(0, 100)));
      load.prepare();

      assertThatThrownBy(() -> load.commit(crew)).hasMessageContaining("not in it");
    }
  }

  @Test
  void batchesOfCodesCanBeKept() {
    try (Load load = users.begin(LoadOptions.defaults())) {
      RowStream stream = fill(load.newStream(), ids(0, 24_000));
      load.commit();
      List<Codes> kept = Stream.generate(stream::nextCodes).takeWhile(Objects::nonNull).toList();
      assertThat(kept.stream().flatMapToLong(codes -> Arrays.stream(codes.array())).toArray())
          .isEqualTo(users.latest().encode(ids(0, 24_000)).array());
    }
  }

  @Test
  void twoWritersOfOneIdNeverMixTheirCrews() {
    LoadOptions options = LoadOptions.defaults().withId("hour-7");
    try (Load one = users.begin(options);
        Load other = nodes.client().dictionary("users").begin(options)) {
      Members ones = new Members(member(one, ids(0, 1)), member(one, ids(10, 12)));
      Members others = new Members(member(other, ids(20, 24)), member(other, ids(30, 38)));

      CompletableFuture<Throwable> racing =
          CompletableFuture.supplyAsync(() -> catchThrowable(() -> other.commit(others)));
      Throwable first = catchThrowable(() -> one.commit(ones));

      assertThat(Stream.of(first, racing.join()).filter(Objects::nonNull))
          .singleElement()
          .hasFieldOrPropertyWithValue("kind", PermacodeException.Kind.MISSING);
      assertThat(first != null).isEqualTo(one.wasCommittedByAnother());
      long size = users.latest().size();
      assertThat(one.wasCommittedByAnother()).isNotEqualTo(other.wasCommittedByAnother());
      assertThat(size).isEqualTo(one.wasCommittedByAnother() ? 12 : 3);
    }
  }

  @Test
  void aTicketIsForOneDictionary() {
    try (Load load = users.begin(LoadOptions.defaults())) {
      Dictionary devices = nodes.client().create("devices");
      assertThatThrownBy(() -> devices.contribute(load.ticket(), true))
          .hasMessageContaining("not for a load of 'devices'");
    }
  }

  @Test
  void partsCommitAsOneVersionAndOnlyThoseThatAskGetCodes() {
    LoadOptions options = LoadOptions.defaults().withId("hour-8");
    List<Load> parts = new ArrayList<>();
    parts.add(users.begin(options.withPart(0, 2)));
    parts.add(users.begin(options.withPart(1, 2).withWantCodes(false)));
    RowStream withCodes = fill(parts.get(0).newStream(), ids(0, 30));
    RowStream without = fill(parts.get(1).newStream(), ids(20, 50));

    CompletableFuture<LoadResult> second = CompletableFuture.supplyAsync(parts.get(1)::commit);
    LoadResult first = parts.get(0).commit();

    assertThat(List.of(first, second.join()))
        .extracting(r -> List.of(r.loadId(), r.version(), r.rows(), r.size()))
        .containsOnly(List.of("hour-8", 1L, 30L, 50L));
    assertCodes(withCodes, ids(0, 30));
    assertThatThrownBy(without::nextCodes).hasMessageContaining("asked for them");
    assertThatThrownBy(() -> options.withPart(2, 2)).hasMessageContaining("count from 0");
    parts.forEach(Load::close);
  }
}
