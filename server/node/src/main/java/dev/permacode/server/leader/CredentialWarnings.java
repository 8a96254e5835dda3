package dev.permacode.server.leader;

import dev.permacode.core.protocol.Reply.Papers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Names the nodes whose credentials need replacing. */
final class CredentialWarnings {
  private static final Duration NOTICE = Duration.ofDays(30);

  private CredentialWarnings() {}

  static List<String> of(Map<String, Papers> byAddress, Instant now) {
    List<String> warnings = new ArrayList<>();
    long soon = now.plus(NOTICE).getEpochSecond();
    long first = byAddress.values().stream().mapToLong(Papers::expires).min().orElse(soon);
    if (first < soon) {
      warnings.add(
          "These nodes' credentials expire soon, the first at %s: %s. Issue a new one, and restart the nodes with it in turn."
              .formatted(
                  Instant.ofEpochSecond(first), names(byAddress, it -> it.expires() < soon)));
    }
    // The authority's list only grows, so the longest is the newest.
    int most = byAddress.values().stream().mapToInt(Papers::withdrawn).max().orElse(0);
    String lacking = names(byAddress, it -> it.withdrawn() < most);
    if (!lacking.isEmpty()) {
      warnings.add(
          "These nodes lack the list of withdrawn credentials that others have: %s. Copy their credential again, and restart them."
              .formatted(lacking));
    }
    return warnings;
  }

  private static String names(Map<String, Papers> byAddress, Predicate<Papers> test) {
    return StatusReport.names(
        byAddress.entrySet().stream()
            .filter(node -> test.test(node.getValue()))
            .map(Map.Entry::getKey)
            .toList());
  }
}
