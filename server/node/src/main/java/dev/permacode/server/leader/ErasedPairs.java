package dev.permacode.server.leader;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.values.Prints;
import dev.permacode.core.values.ValueKind;
import dev.permacode.records.ErasureList;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.witness.ErasedValues;
import dev.permacode.server.witness.ErasureFiles;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Holds an import into a restore against the lists that the restore lacks. A pair with an erased
 * code and another value would make two values one user in every bitmap.
 */
public final class ErasedPairs {
  private static final int MOST_CODES = 1 << 18;
  private static final int LISTS_AT_ONCE = 8;

  private final Office office;
  private final Catalog catalog;
  private final ErasureFiles files;
  private final Supplier<ErasureFiles.Listing> listing;
  private final SharedWork<long[]> reading;

  ErasedPairs(Office office, ErasureFiles files, Supplier<ErasureFiles.Listing> listing) {
    this.office = office;
    this.catalog = office.catalog;
    this.files = files;
    this.listing = listing;
    this.reading = new SharedWork<>(office.scheduler);
  }

  public Reply.ErasedCodes codesAbove(CatalogRequest.ListErasedCodes request) {
    NavigableSet<Long> codes = new TreeSet<>();
    return afterEachList(
        request.dictionary(),
        request,
        list -> {
          synchronized (codes) {
            Arrays.stream(list.codes()).filter(code -> code > request.after()).forEach(codes::add);
            while (codes.size() > MOST_CODES) {
              codes.pollLast();
            }
          }
        },
        () -> ListGaps.toArray(codes));
  }

  public Reply.ErasedCodes clashing(CatalogRequest.CheckErasedPairs request) {
    List<Prints> prints = request.prints().stream().map(Prints::read).toList();
    ValueKind kind = catalog.rule(request.dictionary()).rule().kind();
    Map<Long, Boolean> fits = new ConcurrentHashMap<>();
    return afterEachList(
        request.dictionary(),
        List.of(request.dictionary(), Digests.fold(0, request.codes()), prints, kind),
        list -> {
          for (int value = 0; value < list.codes().length; value++) {
            int row = Arrays.binarySearch(request.codes(), list.codes()[value]);
            if (row >= 0) {
              fits.merge(
                  list.codes()[value],
                  isValue(prints.get(row), list, value, kind),
                  Boolean::logicalOr);
            }
          }
        },
        () ->
            Arrays.stream(request.codes())
                .filter(code -> !fits.getOrDefault(code, true))
                .toArray());
  }

  /** The code proves nothing here, so only a kind can join two spellings. */
  private static boolean isValue(Prints seen, ErasureList list, int value, ValueKind kind) {
    if (list.values().isEmpty()) {
      return seen.all().stream().anyMatch(it -> it.high() == list.fingerprints()[value]);
    }
    return ErasedValues.entriesOf(list, value).stream()
        .anyMatch(entry -> seen.all().stream().anyMatch(it -> entry.hits(it, Codes.NONE, kind)));
  }

  /** Any other dictionary has been resumed above the codes of every list. */
  private Reply.ErasedCodes afterEachList(
      long dictionary, Object question, Consumer<ErasureList> reader, Supplier<long[]> answer) {
    office.barrier();
    DictionarySpec spec = catalog.topology().layout(dictionary).spec();
    if (!catalog.state(dictionary).isUnresumedRestore()) {
      return new Reply.ErasedCodes(new long[0]);
    }
    Set<Long> lacked = listing.get().lists(spec.origin());
    lacked.removeAll(catalog.erasureLists(dictionary));
    long[] ids = ListGaps.toArray(lacked);
    return new Reply.ErasedCodes(
        reading.await(
            List.of(question, lacked),
            () -> {
              office.scheduler.parallel(
                  ids.length, LISTS_AT_ONCE, i -> reader.accept(files.read(spec.origin(), ids[i])));
              return answer.get();
            },
            PermacodeException.unavailable("The leader is still reading the lists of erasures.")));
  }
}
