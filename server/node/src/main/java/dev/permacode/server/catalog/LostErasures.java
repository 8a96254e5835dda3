package dev.permacode.server.catalog;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Dropped;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.WitnessEntry.Reached;
import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;

/** No restore or resume undoes an erasure that is known of, except on an operator's word. */
public final class LostErasures {
  private LostErasures() {}

  /** In milliseconds, or 0: in the original or any restore of it. */
  public static long newest(DictionarySpec spec, List<Reached> witnessed, List<Dropped> dropped) {
    return LongStream.concat(
            witnessed.stream()
                .filter(it -> it.origin() == spec.origin())
                .mapToLong(Reached::erasedMillis),
            dropped.stream()
                .filter(it -> it.origin() == spec.origin())
                .mapToLong(it -> it.rule().erasedMillis()))
        .max()
        .orElse(0);
  }

  public static void requireWord(CatalogRequest.Resume word, AlteredRule own, long newest) {
    if (newest > own.erasedMillis() && !word.eraseAgain()) {
      throw refusal("'" + word.name() + "'", newest, "");
    }
  }

  /** The backup's, which from now on answer for the newest erasure. */
  public static RuleRecord rulesToRestore(
      CatalogRequest.BeginRestore word, RuleRecord rules, long newest) {
    if (newest > rules.erasedMillis() && !word.eraseAgain()) {
      throw refusal("The backup", newest, " Restore a later one, if there is one.");
    }
    return rules.withErasedMillis(Math.max(newest, rules.erasedMillis()));
  }

  private static PermacodeException refusal(String lacking, long millis, String advice) {
    return PermacodeException.invalid(
        "%s lacks the erasure of %s, and perhaps earlier ones, so their values would be back.%s To go on, add --erase-again, and then repeat those erasures."
            .formatted(lacking, Instant.ofEpochSecond(millis / 1000), advice));
  }
}
