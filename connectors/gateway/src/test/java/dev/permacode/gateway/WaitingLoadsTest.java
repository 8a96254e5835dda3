package dev.permacode.gateway;

import static dev.permacode.gateway.RawFlight.batch;
import static dev.permacode.gateway.RawFlight.command;
import static dev.permacode.gateway.RawFlight.commit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Permacode;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import io.grpc.Status;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Loads that don't end have every turn, and more wait. Reads go on. */
@ExtendWith(SharedCluster.class)
final class WaitingLoadsTest {
  private static Cli cli;

  @BeforeAll
  static void create(TestCluster cluster, @TempDir Path folder) throws Exception {
    cli = cluster.cli(folder);
    cli.run("create", "stuck").succeeded();
    cli.run("create", "free").succeeded();
  }

  @Test
  void overJson() throws Exception {
    String load = "{\"dictionary\": \"stuck\", \"values\": [\"ann\"]}";
    byte[] decode = "{\"dictionary\": \"stuck\", \"version\": 0, \"codes\": []}".getBytes(UTF_8);
    try (TestGateway gateway = TestGateway.start(cli);
        HeldCall first = HeldCall.begin(gateway, "load");
        var _ = HeldCall.begin(gateway, "get_or_assign")) {
      gateway.awaitMetric("permacode_gateway_calls_running{port=\"http\"} 2.0");
      try (HeldCall third = HeldCall.begin(gateway, "load")) {
        gateway.awaitMetric("permacode_gateway_calls_waiting{port=\"http\"} 1.0");

        assertThat(gateway.curl("decode", decode).out()).endsWith("200");
        assertThat(first.finish(load)).contains("codes");
        assertThat(third.finish(load)).contains("codes");
      }
    }
  }

  @Test
  void overFlightEvenWithAFullQueue() throws Exception {
    List<byte[]> load =
        List.of(command("{\"op\": \"load\", \"dictionary\": \"stuck\"}"), batch("ann"), commit());
    byte[] encode =
        command("{\"op\": \"encode\", \"dictionary\": \"stuck\", \"missing\": \"null\"}");
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 600);
        RawFlight flight = RawFlight.connect(gateway)) {
      List<RawFlight.Call> loads = new ArrayList<>(List.of(flight.begin(load), flight.begin(load)));
      gateway.awaitMetric("permacode_gateway_calls_running{port=\"flight\"} 2.0");
      // The spare turn opens once both are known to be loads. A queue of unread calls takes no
      // more.
      assertThat(flight.call(List.of(encode, batch("ann"))).getCode()).isEqualTo(Status.Code.OK);
      Stream.generate(() -> flight.begin(load)).limit(128).forEach(loads::add);
      gateway.awaitMetric("permacode_gateway_calls_waiting{port=\"flight\"} 128.0");

      assertThat(flight.call(List.of(encode, batch("ann"))).getCode()).isEqualTo(Status.Code.OK);
      loads.forEach(RawFlight.Call::end);
      // The last may have given the read its place in the queue.
      assertThat(loads).filteredOn(call -> !call.read().isOk()).hasSizeLessThan(2);
    }
  }

  @Test
  void anotherDictionarysLoadsGoOnOverFlight() throws Exception {
    String load = "{\"op\": \"load\", \"dictionary\": \"%s\"}";
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 30);
        RawFlight flight = RawFlight.connect(gateway)) {
      for (int call = 0; call < 4; call++) {
        flight.begin(List.of(command(load.formatted("stuck")), batch("ann")));
      }
      gateway.awaitMetric("permacode_gateway_calls_waiting{port=\"flight\"} 2.0");

      assertThat(
              flight
                  .call(List.of(command(load.formatted("free")), batch("ann"), commit()))
                  .getCode())
          .isEqualTo(Status.Code.OK);
    }
  }

  @Test
  void twoLoadsWhosePartsComeInTurnBothCommit() throws Exception {
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 120);
        RawFlight flight = RawFlight.connect(gateway)) {
      List<RawFlight.Call> parts = new ArrayList<>();
      for (int part = 0; part < 4; part++) {
        byte[] command =
            command(
                """
                {"op": "load", "dictionary": "free", "id": "hour-%d", "part": %d, "parts": 2}"""
                    .formatted(part % 2, part / 2));
        parts.add(flight.begin(List.of(command, batch("user" + part), commit())).end());
        if (part == 0) {
          gateway.awaitMetric("permacode_gateway_calls_running{port=\"flight\"} 1.0");
        }
      }
      parts.forEach(part -> part.grpc().request(Integer.MAX_VALUE));
      assertThat(parts).allSatisfy(part -> assertThat(part.read().isOk()).isTrue());
    }
  }

  @Test
  void smallLoadsThatWaitForTheirOtherPartsHoldNoTurn() throws Exception {
    IntFunction<byte[]> part =
        number ->
            command(
                """
                {"op": "load", "dictionary": "free", "id": "wide", "part": %d, "parts": 5}"""
                    .formatted(number));
    try (TestGateway gateway = TestGateway.start(cli, "--timeout", 60);
        RawFlight flight = RawFlight.connect(gateway)) {
      List<RawFlight.Call> parts =
          IntStream.range(0, 5)
              .mapToObj(n -> flight.begin(List.of(part.apply(n), batch("u" + n), commit())).end())
              .toList();
      parts.forEach(each -> each.grpc().request(Integer.MAX_VALUE));

      assertThat(parts).allSatisfy(each -> assertThat(each.read().isOk()).isTrue());
    }
  }

  @Test
  void anotherDictionarysLoadsGoOnOverJson(@TempDir Path folder) throws Exception {
    String load =
        "{\"dictionary\": \"%s\", \"values\": " + IntStream.range(0, 300).boxed().toList() + "}";
    List<String> stuck = List.of("first", "first", "first", "second", "third");
    List<HeldCall> calls = new ArrayList<>();
    try (TestCluster own = TestCluster.of(3)) {
      Cli cli = own.cli(folder);
      for (String name : Set.copyOf(stuck)) {
        cli.run("create", name, "--shards", 3, "--replicas", 1).succeeded();
      }
      cli.run("create", "free", "--shards", 1).succeeded();
      own.signal("KILL", 2);
      try (TestGateway gateway = TestGateway.start(cli, "--timeout", 600)) {
        for (String name : stuck) {
          calls.add(HeldCall.begin(gateway, "load"));
          calls.getLast().curl().feed(load.formatted(name));
        }
        try (Permacode client = Permacode.connect(own.address())) {
          Cli.waitUntil(() -> client.status().loads().size() == stuck.size());
        }

        assertThat(gateway.curl("load", load.formatted("free").getBytes(UTF_8)).out())
            .endsWith("200");
        assertThat(calls).allMatch(call -> call.curl().process().isAlive());
        own.start().succeeded();
      } finally {
        calls.forEach(HeldCall::close);
      }
    }
  }
}
