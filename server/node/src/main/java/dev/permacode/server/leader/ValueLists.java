package dev.permacode.server.leader;

import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.values.Prints;
import dev.permacode.core.values.Prints.Print;
import dev.permacode.core.values.ValueKind;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.ErasureList;
import dev.permacode.records.PurgeTerm;
import dev.permacode.records.StoredKind;
import dev.permacode.records.WitnessEntry.Era;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.VersionSet;
import dev.permacode.server.witness.ErasedValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Leads from an erasure's places to its lists, which go by value, and from a list to its places.
 */
final class ValueLists {
  /** The first format that has such lists. */
  static final int LEVEL = 7;

  /** A list may travel in its version's record, which must fit a command of the catalog. */
  static final int MOST_VALUES = 1 << 16;

  /** A copy that parted from the history before these is searched whole. */
  private static final int MOST_ERAS = 256;

  /** A list, and what it erases in this history. */
  record Part(ErasureList list, ErasedPlaces places) {}

  /** One that this history lacks has no string. */
  private record Value(byte[] prints, Optional<Reply.Printed> string) {}

  private record Sight(Print print, Reply.Printed string) {}

  private final Catalog catalog;
  private final ListedStrings strings;
  private final long dictionary;
  private final Head at;
  private final ValueKind kind;

  ValueLists(Office office, Pulses pulses, long dictionary, Head at) {
    this.catalog = office.catalog;
    this.strings = new ListedStrings(office, pulses, dictionary, at);
    this.dictionary = dictionary;
    this.at = at;
    this.kind = catalog.rule(dictionary).rule().kind();
  }

  /** There is always at least one. */
  List<Part> listsOf(ErasedPlaces places, Optional<CatalogRequest.Absent> absent) {
    Head searched = absent.map(CatalogRequest.Absent::searched).orElse(at);
    Stream<Value> lost =
        absent.stream()
            .flatMap(it -> it.prints().stream())
            .map(it -> new Value(it, Optional.empty()));
    List<List<Value>> parts =
        Stream.concat(valuesAt(places).stream(), lost)
            .gather(Gatherers.windowFixed(MOST_VALUES))
            .toList();
    return (parts.isEmpty() ? List.of(List.<Value>of()) : parts)
        .stream().map(values -> partOf(values, places.term(), searched)).toList();
  }

  /** By their codes. */
  private List<Value> valuesAt(ErasedPlaces places) {
    return strings.printsOf(places.shards(), places.positions()).stream()
        .sorted(Comparator.comparingLong(Reply.Printed::code))
        .map(it -> new Value(it.prints(), Optional.of(it)))
        .toList();
  }

  private Part partOf(List<Value> values, Optional<PurgeTerm> term, Head searched) {
    ErasureList list = listOf(values, term, kind, searched);
    List<Reply.Printed> found = values.stream().flatMap(it -> it.string.stream()).toList();
    ErasedPlaces places = ListedStrings.placesOf(found).withTerm(term);
    int[] awaited = IntStream.range(found.size(), values.size()).toArray();
    boolean tombstonesTellAll =
        awaited.length == 0
            && values.stream().allMatch(it -> Prints.read(it.prints).all().size() == 1);
    return new Part(
        list,
        tombstonesTellAll
            ? places
            : places.keeping(new ErasedPlaces.Kept(list, awaited, searched.size())));
  }

  private ErasureList listOf(
      List<Value> values, Optional<PurgeTerm> term, ValueKind ofKind, Head searched) {
    List<Era> eras =
        VersionSet.of(catalog.lineage(dictionary).through(searched)).eras().stream()
            .sorted(Comparator.comparingLong(it -> -it.lastVersion()))
            .limit(MOST_ERAS)
            .toList();
    return new ErasureList(
        values.stream().flatMap(it -> it.string.stream()).mapToLong(Reply.Printed::code).toArray(),
        term,
        new ErasureList.Values(
            values.stream().map(Value::prints).toList(), StoredKind.of(ofKind), eras));
  }

  /** What may have been the list of an erasure that kept none. Its kind is not recorded. */
  Stream<ErasureList> candidatesFor(ErasedPlaces places, Head parent) {
    List<Value> values = valuesAt(places);
    return Stream.of(ValueKind.values()).map(each -> listOf(values, places.term(), each, parent));
  }

  /**
   * Gives, for each of these lists by its id, the places of its values in this history. The
   * versions that it shares with the erasing one have them only under the list's codes, so just the
   * later ones are searched, once for all of the lists.
   */
  Function<ErasureList, ErasedPlaces> placesOf(Map<Long, ErasureList> lists) {
    long[] codes =
        lists.values().stream()
            .flatMapToLong(it -> Arrays.stream(it.codes()))
            .sorted()
            .distinct()
            .toArray();
    ErasedPlaces listed = strings.placesOf(strings.positionsOf(codes));
    List<Reply.Printed> seen =
        new ArrayList<>(strings.printsOf(listed.shards(), listed.positions()));
    VersionSet own = VersionSet.of(catalog.lineage(dictionary).through(at));
    Head shared =
        catalog.head(
            dictionary,
            lists.values().stream()
                .map(it -> VersionSet.of(it.values().orElseThrow().searched()))
                .mapToLong(own::lastSharedWith)
                .min()
                .orElse(at.version()));
    if (countOf(shared) < countOf(at)) {
      seen.addAll(strings.find(shared.size(), ListGaps.toArray(lists.keySet()), kind));
    }
    Map<Long, List<Sight>> byDigest = new HashMap<>();
    for (Reply.Printed string : seen) {
      for (Print print : Prints.read(string.prints()).all()) {
        byDigest
            .computeIfAbsent(print.high(), _ -> new ArrayList<>(1))
            .add(new Sight(print, string));
      }
    }
    return list -> placesAmong(byDigest, list);
  }

  private long countOf(Head version) {
    return catalog
        .lineage(dictionary)
        .through(version)
        .count(catalog.topology().layout(dictionary).spec());
  }

  private ErasedPlaces placesAmong(Map<Long, List<Sight>> byDigest, ErasureList list) {
    List<Reply.Printed> hits = new ArrayList<>();
    IntStream.Builder awaited = IntStream.builder();
    for (int value = 0; value < list.count(); value++) {
      boolean isHere = false;
      for (ErasedValues.Entry entry : ErasedValues.entriesOf(list, value)) {
        for (Sight sight : byDigest.getOrDefault(entry.print().high(), List.of())) {
          if (entry.hits(sight.print, sight.string.code(), kind)) {
            hits.add(sight.string);
            isHere |= isFoundByEveryLoad(entry, sight.print);
          }
        }
      }
      if (!isHere) {
        awaited.add(value);
      }
    }
    return ListedStrings.placesOf(hits)
        .withTerm(list.term())
        .keeping(new ErasedPlaces.Kept(list, awaited.build().toArray(), at.size()));
  }

  /** Whether this history's own rule leads each spelling that the list hits to that tombstone. */
  private boolean isFoundByEveryLoad(ErasedValues.Entry entry, Print seen) {
    return Stream.of(entry.listKind(), entry.print().kind(), seen.kind())
        .allMatch(it -> it == ValueKind.BYTES || it == kind);
  }
}
