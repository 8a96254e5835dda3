package dev.permacode.server;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Reply;
import dev.permacode.server.catalog.Catalog;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Hears the nodes' evidence while there is no leader to do so. */
final class Inquest {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private Inquest() {}

  /** The highest code of any version that a running node has seen and the catalog lacks, or 0. */
  static long highestLostCode(
      Scheduler scheduler, Transport transport, Catalog catalog, long dictionary) {
    List<Call<Reply.Identified>> calls =
        catalog.topology().members().stream()
            .map(member -> Call.identify(scheduler, transport, member.address()))
            .toList();
    return calls.stream()
        .flatMap(Inquest::answer)
        .filter(node -> node.cluster() == catalog.topology().cluster())
        .flatMap(node -> node.sightings().stream())
        .filter(
            seen -> seen.dictionary() == dictionary && !catalog.recalls(dictionary, seen.head()))
        .mapToLong(seen -> seen.head().size())
        .max()
        .orElse(0);
  }

  private static Stream<Reply.Identified> answer(Call<Reply.Identified> call) {
    try {
      return Stream.of(call.await(PATIENCE));
    } catch (PermacodeException down) {
      return Stream.empty();
    }
  }
}
