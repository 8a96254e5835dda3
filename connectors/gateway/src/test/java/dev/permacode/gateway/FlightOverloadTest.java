package dev.permacode.gateway;

import static dev.permacode.gateway.RawFlight.batch;
import static dev.permacode.gateway.RawFlight.command;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import io.grpc.Status;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Flight callers that don't read, leave, or send too much, and what others then get. */
@ExtendWith(SharedCluster.class)
final class FlightOverloadTest {
  private static final byte[] ENCODE =
      command("{\"op\": \"encode\", \"dictionary\": \"overload\", \"missing\": \"null\"}");
  private static final List<byte[]> SMALL_CALL = List.of(ENCODE, batch("ann"));

  /** Its answer is 2.4 MB: more than the caller's window, and less than is written ahead. */
  private static final List<byte[]> LARGE_CALL = List.of(ENCODE, batch(nCopies(300_000, "a")));

  private static final String RUNNING = "permacode_gateway_calls_running{port=\"flight\"} ";
  private static final String WAITING = "permacode_gateway_calls_waiting{port=\"flight\"} ";
  private static final String ANSWERED = "permacode_request_seconds_count{kind=\"flight_encode\"} ";
  private static Cli cli;

  @BeforeAll
  static void create(TestCluster cluster, @TempDir Path folder) throws Exception {
    cli = cluster.cli(folder);
    cli.run("create", "overload").succeeded();
  }

  private static boolean someWaitAndTheRestAreAnswered(TestGateway gateway, int calls)
      throws Exception {
    List<String> metrics = gateway.get("/metrics").out().lines().toList();
    return IntStream.range(5, calls)
        .anyMatch(n -> metrics.containsAll(List.of(WAITING + n + ".0", ANSWERED + (calls - n))));
  }

  @Test
  void unreadAnswersTakeTurnsOnceTheirRoomIsFull() throws Exception {
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 600);
        RawFlight flight = RawFlight.connect(gateway)) {
      List<RawFlight.Call> unread = new ArrayList<>();
      while (unread.size() < 4) {
        unread.add(flight.begin(LARGE_CALL).end());
      }
      gateway.awaitMetric(ANSWERED + 4);
      gateway.awaitMetric(RUNNING + "0.0");
      while (unread.size() < 20) {
        unread.add(flight.begin(LARGE_CALL).end());
      }
      // A sixteenth of the heap has room for about half. Two more keep their turns.
      Cli.waitUntil(() -> someWaitAndTheRestAreAnswered(gateway, unread.size()));

      unread.forEach(call -> call.grpc().request(Integer.MAX_VALUE));
      assertThat(unread).allMatch(call -> call.ended().join().isOk());
      gateway.awaitMetric(RUNNING + "0.0");
    }
  }

  /** Its answer is 16 MB: more than is written ahead. */
  private static List<byte[]> longCall() {
    List<byte[]> longCall = new ArrayList<>(List.of(ENCODE));
    longCall.addAll(nCopies(8, batch(nCopies(250_000, "a"))));
    return longCall;
  }

  @Test
  void longAnswersThatAreNotReadYetStopNoOtherCall() throws Exception {
    List<byte[]> longCall = longCall();
    Status other;
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 10);
        RawFlight flight = RawFlight.connect(gateway)) {
      List<RawFlight.Call> unread = List.of(flight.begin(longCall), flight.begin(longCall));
      gateway.awaitMetric(RUNNING + "2.0");
      unread.forEach(RawFlight.Call::end);
      other = flight.call(SMALL_CALL);
      assertThat(unread).allMatch(call -> call.read().isOk());
    }
    assertThat(other.getCode()).isEqualTo(Status.Code.OK);
  }

  @Test
  void anUnreadAnswerDoesNotKeepTheSpareTurn() throws Exception {
    byte[] load = command("{\"op\": \"load\", \"dictionary\": \"overload\"}");
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 40);
        RawFlight flight = RawFlight.connect(gateway)) {
      List<RawFlight.Call> first = List.of(flight.begin(longCall()), flight.begin(longCall()));
      gateway.awaitMetric(RUNNING + "2.0");
      first.forEach(RawFlight.Call::end);
      RawFlight.Call third = flight.begin(longCall()).end();
      gateway.awaitMetric(RUNNING + "3.0");

      assertThat(flight.call(List.of(load, batch("ann"), RawFlight.commit())).getCode())
          .isEqualTo(Status.Code.OK);
      assertThat(flight.call(SMALL_CALL).getCode()).isEqualTo(Status.Code.OK);
      assertThat(third.read().getCode()).isIn(Status.Code.CANCELLED, Status.Code.DEADLINE_EXCEEDED);
      assertThat(first).allMatch(call -> call.read().isOk());
    }
  }

  @Test
  void aCallDoesNotTimeOutBehindCallersThatDoNotRead() throws Exception {
    List<byte[]> longCall = longCall();
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 10);
        RawFlight flight = RawFlight.connect(gateway)) {
      Stream.generate(() -> flight.begin(longCall)).limit(2).forEach(RawFlight.Call::end);
      gateway.awaitMetric(RUNNING + "2.0");
      assertThat(flight.call(SMALL_CALL).getCode()).isEqualTo(Status.Code.OK);
      Stream.generate(() -> flight.begin(longCall)).limit(7).forEach(RawFlight.Call::end);
      gateway.awaitMetric(RUNNING + "3.0");

      assertThat(flight.call(SMALL_CALL).getCode()).isEqualTo(Status.Code.OK);
    }
  }

  @Test
  void anAnswerThatIsNotReadInTimeIsDropped() throws Exception {
    try (TestGateway gateway = TestGateway.start(cli, "--idle-limit", 2, "--timeout", 600);
        RawFlight flight = RawFlight.connect(gateway)) {
      List<RawFlight.Call> unread =
          Stream.generate(() -> flight.begin(LARGE_CALL).end()).limit(14).toList();
      // There is no room for them all, so some are dropped before the last one's turn.
      gateway.awaitMetric(ANSWERED + unread.size());
      assertThat(unread.stream().map(call -> call.read().getCode()).toList())
          .containsAnyOf(Status.Code.CANCELLED, Status.Code.DEADLINE_EXCEEDED);
      gateway.awaitMetric(RUNNING + "0.0");
    }
  }

  @Test
  void aCallerThatHasGoneWaitsForNoTurn() throws Exception {
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 3600);
        RawFlight flight = RawFlight.connect(gateway)) {
      List<RawFlight.Call> held = List.of(flight.begin(SMALL_CALL), flight.begin(SMALL_CALL));
      gateway.awaitMetric(RUNNING + "2.0");
      RawFlight.Call waiting = flight.begin(SMALL_CALL);
      gateway.awaitMetric(WAITING + "1.0");
      waiting.grpc().cancel("It gave up.", null);
      gateway.awaitMetric(WAITING + "0.0");
      assertThat(held).allMatch(call -> call.end().read().isOk());
    }
  }

  @Test
  void tooLargeABatchOrCommandFailsOnlyItsOwnCall() throws Exception {
    byte[] tooLarge = new byte[16 << 20];
    TestGateway gateway = TestGateway.start(cli);
    try (var _ = gateway.process();
        RawFlight flight = RawFlight.connect(gateway)) {
      RawFlight.Call bystander = flight.begin(SMALL_CALL);
      for (int round = 0; round < 30; round++) {
        assertThat(flight.call(List.of(ENCODE, tooLarge)).getCode())
            .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
        // The gateway and gRPC each have a reason of their own to end this one.
        assertThat(flight.call(List.of(command("{}"), tooLarge)).getCode())
            .isIn(Status.Code.RESOURCE_EXHAUSTED, Status.Code.INVALID_ARGUMENT);
      }
      assertThat(bystander.end().read().getCode()).isEqualTo(Status.Code.OK);

      Status longCommand = flight.call(List.of(command("[" + "{},".repeat(1 << 20) + "{}]")));
      assertThat(longCommand.getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
      assertThat(longCommand.getDescription()).contains("command", "1 MiB");
    }
  }
}
