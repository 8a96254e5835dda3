package dev.permacode.server.catalog;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Dropped;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.WitnessEntry.Reached;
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
      throw refusal("'" + word.name() + "' lacks", "");
    }
  }

  /** The backup's, which from now on answer for the newest erasure. */
  public static RuleRecord rulesToRestore(
      CatalogRequest.BeginRestore word, RuleRecord rules, long newest) {
    if (newest > Math.max(rules.erasedMillis(), word.erasures()) && !word.eraseAgain()) {
      throw rules.erasedMillis() == 0 && word.erasures() > 0
          ? refusal("The backup is of format 4, which doesn't date its erasures. It may lack", "")
          : refusal("The backup lacks", " Restore a later one, if there is one.");
    }
    return rules.withErasedMillis(
        Math.max(newest, Math.max(rules.erasedMillis(), word.erasures())));
  }

  private static PermacodeException refusal(String lacking, String advice) {
    return PermacodeException.invalid(
        "%s one or more later erasures, so their values would be back.%s To go on, add --erase-again, and then repeat those erasures."
            .formatted(lacking, advice));
  }
}
