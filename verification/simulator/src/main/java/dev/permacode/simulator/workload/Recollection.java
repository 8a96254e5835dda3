package dev.permacode.simulator.workload;

import dev.permacode.client.Snapshot;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.values.Rule;
import dev.permacode.simulator.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What clients were told in all the histories of a {@link HistoriesDrill}. */
final class Recollection {
  record Pair(String value, long code) {}

  private record Place(String owner, long code) {}

  private record Value(String identity, String text) {}

  private final Map<Place, String> byIdentity = new LinkedHashMap<>();
  private final Map<Place, String> byName = new LinkedHashMap<>();
  private final Map<String, Set<String>> nulls = new HashMap<>();
  private final Set<Place> erased = new LinkedHashSet<>();
  private final Set<Place> mayBeErased = new HashSet<>();
  private final Set<Value> erasedValues = new LinkedHashSet<>();
  private final Set<Value> mayBeErasedValues = new HashSet<>();
  private final Set<Value> loadedAgain = new HashSet<>();
  private final Set<Long> tookLoads = new HashSet<>();

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation("Histories", otherwise);
    }
  }

  /** For a new value. */
  void noteLoad(DictionaryInfo dictionary, Pair pair, Snapshot version) {
    Rule rule = version.rule();
    noteImport(dictionary, pair);
    require(
        byName.put(new Place(dictionary.name(), pair.code()), dictionary.identity()) == null,
        "the name '%s' gave code %d again".formatted(dictionary.name(), pair.code()));
    // A dictionary owns those of its name's lost codes that it has retired.
    byName.replaceAll(
        (place, owner) ->
            place.owner().equals(dictionary.name())
                    && place.code() < pair.code()
                    && !version.holds(place.code())
                ? dictionary.identity()
                : owner);
    Set<String> owed = nulls.computeIfAbsent(dictionary.identity(), _ -> new TreeSet<>());
    require(rule.nulls().containsAll(owed), "a load ran without some of the nulls " + owed);
    owed.addAll(rule.nulls());
    tookLoads.add(dictionary.id());
  }

  void noteImport(DictionaryInfo dictionary, Pair pair) {
    String first =
        byIdentity.computeIfAbsent(
            new Place(dictionary.identity(), pair.code()), _ -> pair.value());
    require(first.equals(pair.value()), pair + " has the code of " + first);
  }

  List<Pair> pairsAbove(DictionaryInfo dictionary) {
    return byIdentity.entrySet().stream()
        .filter(it -> it.getKey().owner().equals(dictionary.identity()))
        .map(it -> new Pair(it.getValue(), it.getKey().code()))
        .filter(it -> it.code() > dictionary.size())
        .toList();
  }

  void noteRename(DictionaryInfo dictionary) {
    byName.keySet().removeIf(it -> it.owner().equals(dictionary.name()));
  }

  /** That gives up its codes under every name. */
  void noteDrop(DictionaryInfo dictionary) {
    noteRename(dictionary);
    byName.values().removeIf(dictionary.identity()::equals);
  }

  /** One erasure, from before it is asked for. */
  final class Erasing {
    private final Place place;
    private final Optional<Value> value;
    private final boolean placeWasInDoubt;
    private final boolean valueWasInDoubt;

    /** {@code text} is what the code decodes to. */
    Erasing(DictionaryInfo dictionary, long code, @Nullable String text) {
      place = new Place(dictionary.identity(), code);
      value =
          Optional.ofNullable(text)
              .or(() -> Optional.ofNullable(byIdentity.get(place)))
              .map(it -> new Value(place.owner(), it));
      placeWasInDoubt = !mayBeErased.add(place);
      valueWasInDoubt = value.filter(it -> !mayBeErasedValues.add(it)).isPresent();
    }

    void noteDone() {
      erased.add(place);
      value.ifPresent(erasedValues::add);
    }

    void noteRefused() {
      if (!placeWasInDoubt) {
        mayBeErased.remove(place);
      }
      value.filter(_ -> !valueWasInDoubt).ifPresent(mayBeErasedValues::remove);
    }
  }

  /** Those that it has erased in any history, or else all that it was ever given. */
  List<String> valuesOf(DictionaryInfo dictionary, boolean onlyErased) {
    return (onlyErased
            ? erasedValues.stream()
            : byIdentity.entrySet().stream()
                .map(it -> new Value(it.getKey().owner(), it.getValue())))
        .filter(it -> it.identity().equals(dictionary.identity()))
        .map(Value::text)
        .toList();
  }

  /** Before a load that may never be confirmed, of a value that had another code. */
  void noteLoadingAgain(DictionaryInfo dictionary, String text) {
    loadedAgain.add(new Value(dictionary.identity(), text));
  }

  /** A code that nobody was told of may be of any value that was loaded again. */
  private boolean mayBeNull(Place place) {
    String text = byIdentity.get(place);
    return mayBeErased.contains(place)
        || (text == null
            ? loadedAgain.stream()
                .anyMatch(
                    it -> it.identity().equals(place.owner()) && mayBeErasedValues.contains(it))
            : mayBeErasedValues.contains(new Value(place.owner(), text)));
  }

  /** Returns whether the code's value was erased. */
  boolean checkDecoded(DictionaryInfo dictionary, long code, @Nullable String value) {
    Place place = new Place(dictionary.identity(), code);
    require(
        value != null || mayBeNull(place),
        "code %d is null, though it was never erased".formatted(code));
    require(
        value == null
            || !(erased.contains(place) || erasedValues.contains(new Value(place.owner(), value))),
        "code %d decodes to the erased %s".formatted(code, value));
    require(
        value == null || value.equals(byIdentity.getOrDefault(place, value)),
        "code %d decodes to %s, and was given to another".formatted(code, value));
    return erased.contains(place);
  }

  void noteStopOfAll() {
    tookLoads.clear();
  }

  void checkState(DictionaryInfo dictionary) {
    require(
        dictionary.state() != DictionaryInfo.State.STOPPED || !tookLoads.contains(dictionary.id()),
        "'%s' has stopped, though nothing more was lost".formatted(dictionary.name()));
  }
}
