package dev.permacode.server.leader;

import dev.permacode.core.protocol.CatalogRequest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A new kind is checked against one head, so beside steady loads it would always come too late.
 * After a miss, commits wait a little while its client checks the last strings. The catalog's
 * condition still decides.
 */
final class AlterPauses {
  private static final Duration LONGEST = Duration.ofSeconds(3);

  private final Office office;

  /** By dictionary. To complete one ends its pause. */
  private final Map<Long, CompletableFuture<Boolean>> pauses = new ConcurrentHashMap<>();

  AlterPauses(Office office) {
    this.office = office;
  }

  /** For a request that the catalog has applied or passed over. */
  void follow(CatalogRequest.Alter request) {
    long dictionary = request.dictionary();
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    if (office.catalog.rule(dictionary).revision() != request.revision()) {
      pauses.getOrDefault(dictionary, end).complete(true);
    } else if (pauses.putIfAbsent(dictionary, end) == null) {
      office.scheduler.execute(() -> pause(dictionary, end));
    }
  }

  private void pause(long dictionary, CompletableFuture<Boolean> end) {
    try {
      office.turn(dictionary).run(() -> office.scheduler.await(end, LONGEST));
    } finally {
      pauses.remove(dictionary, end);
    }
  }
}
