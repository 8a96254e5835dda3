package dev.permacode.spark;

import dev.permacode.client.Crew;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Receipt;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Reading;
import dev.permacode.spark.plan.Addition;
import dev.permacode.spark.plan.DataFrames;
import dev.permacode.spark.plan.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.util.LongAccumulator;
import org.jspecify.annotations.Nullable;

/**
 * One load of a frame's columns, with a version in each of their dictionaries. The first column's
 * pass fills Spark's cache, and the others are read from there.
 */
final class FrameLoad implements AutoCloseable {
  /** A column, and its dictionary. Columns of one dictionary have the first one's options. */
  record Choice(String column, Target target, LoadOptions options) {}

  private record Member(Choice choice, Source source, Passes passes, String name, SparkCrew crew) {}

  private final List<Choice> choices;
  private final List<Member> members = new ArrayList<>();

  /** By the dictionaries' identities. */
  private final Map<String, Version> versions = new LinkedHashMap<>();

  private final Map<String, Choice> firstChoices = new LinkedHashMap<>();

  FrameLoad(List<Choice> choices) {
    this.choices = choices;
  }

  /** Commits the values alone, and gives each column's result. */
  List<LoadResult> values(Dataset<Row> frame) {
    for (Source source : sourcesIn(frame)) {
      gather(source, Passes.streamed(source.columnAlone()), false);
    }
    return commit();
  }

  LoadedFrame withCodes(Dataset<Row> frame) {
    List<Source> sources = sourcesIn(frame);
    Source first = sources.get(0);
    Passes passes = Passes.cached(first, "Permacode load " + choices.get(0).options.id());
    try {
      gather(first, passes, true);
      for (Source other : sources.subList(1, sources.size())) {
        NoCodes none = new NoCodes(LoadedPartition.of(passes));
        Dataset<Row> cached = stashed(new NoCodes(List.of()), none);
        gather(other, Passes.streamed(other.in(cached).columnAlone()), false);
      }
      return frameOf(commit());
    } catch (PermacodeException failure) {
      passes.free();
      throw failure;
    }
  }

  private List<Source> sourcesIn(Dataset<Row> frame) {
    List<Source> sources =
        choices.stream()
            .map(it -> Source.ofValues(frame, it.column, versionOf(it).load.rule().kind()))
            .toList();
    if (sources.stream().map(Source::column).distinct().count() < sources.size()) {
      throw PermacodeException.invalid("A column is given twice.");
    }
    return sources;
  }

  private Version versionOf(Choice choice) {
    Dictionary dictionary = choice.target.stillNamed();
    Choice first = firstChoices.computeIfAbsent(dictionary.identity(), absent -> choice);
    LoadOptions none = LoadOptions.defaults().withId(choice.options.id());
    if (!choice.options.equals(first.options) && !choice.options.equals(none)) {
      throw PermacodeException.invalid(
          "Columns '%s' and '%s' go into one dictionary, so they can't have different options. Give them for the first."
              .formatted(first.column, choice.column));
    }
    return versions.computeIfAbsent(
        dictionary.identity(), absent -> new Version(dictionary, choice.options));
  }

  private void gather(Source source, Passes passes, boolean wantCodes) {
    Choice choice = choices.get(members.size());
    Version version = versionOf(choice);
    String name = UUID.randomUUID().toString();
    SparkCrew crew =
        new SparkCrew(new Duties(choice.target, version.reading, name, wantCodes), passes);
    Member member = new Member(choice, source, passes, name, crew);
    members.add(member);
    version.gather(member);
  }

  /** No commit can be undone, so several are all staged and checked before the first. */
  private List<LoadResult> commit() {
    if (versions.size() > 1) {
      versions.values().forEach(version -> version.load.prepare(version));
    }
    List<String> committed = new ArrayList<>();
    try {
      for (Version version : versions.values()) {
        committed.add("version " + version.commit().version() + " of " + version.dictionary);
      }
    } catch (PermacodeException failure) {
      throw committed.isEmpty()
          ? failure
          : new PermacodeException(
              PermacodeException.Kind.OUTCOME_UNKNOWN,
              "%s The load did commit, as %s: run it again with the id '%s'."
                  .formatted(
                      failure.getMessage(),
                      String.join(" and ", committed),
                      choices.get(0).options.id()),
              failure);
    }
    return members.stream().map(member -> versionOf(member.choice).resultOf(member)).toList();
  }

  private LoadedFrame frameOf(List<LoadResult> results) {
    Member first = members.get(0);
    Passes passes = first.passes;
    LongAccumulator lookedUp = passes.context().sc().longAccumulator("Permacode: rows looked up");
    Encoding byString = byString(first);
    Dataset<Row> frame =
        stashed(
            byString,
            new KeptCodes(
                first.name, passes.pass(), LoadedPartition.of(passes), byString, lookedUp));
    for (Member other : members.subList(1, members.size())) {
      frame = other.source.in(frame).add(byString(other));
    }
    return new LoadedFrame(frame, results, passes.rows().batches(), lookedUp);
  }

  private Encoding byString(Member member) {
    Version version = versionOf(member.choice);
    return new Encoding(
        member.choice.target,
        version.resultOf(member).mark(),
        version.load.rule(),
        version.reading,
        Encoding.OnMiss.INPUT_CHANGED);
  }

  /** The cached rows, with a column for the first one's codes. */
  private Dataset<Row> stashed(Addition onceFreed, Addition whileCached) {
    Passes passes = members.get(0).passes;
    return DataFrames.stashed(
        members.get(0).source.add(onceFreed),
        passes.query(),
        passes.rows(),
        whileCached,
        passes.total().rowHashes());
  }

  @Override
  public void close() {
    versions.values().forEach(Version::close);
  }

  /**
   * What the cached rows have for codes before the commit. Once the cache is freed, all rows are
   * read anew, and there are no partitions to hold them against.
   */
  private record NoCodes(List<LoadedPartition> loaded) implements Addition {
    @Override
    public DataType type() {
      return DataTypes.LongType;
    }

    @Override
    public Worker start(int partition) {
      Optional<LoadedPartition.Check> check =
          loaded.isEmpty() ? Optional.empty() : Optional.of(loaded.get(partition).new Check());
      return new Worker() {
        @Override
        public Cells advance(Window window) {
          window.advance(1);
          check.ifPresent(it -> it.see(window));
          return (row, into) -> into.setNullAt(0);
        }

        @Override
        public void finish(Window window) {
          check.ifPresent(it -> it.finish(window));
        }
      };
    }
  }

  /** One dictionary's load, whose crew is those of all of its columns. */
  private static final class Version implements Crew {
    private final String dictionary;
    private final Reading reading;
    private final Load load;
    private final boolean committedBefore;
    private final List<Member> members = new ArrayList<>();
    private @Nullable LoadResult result;

    Version(Dictionary dictionary, LoadOptions options) {
      this.dictionary = dictionary.name();
      reading = options.reading();
      load = dictionary.begin(options);
      committedBefore = load.ticket().isCommitted();
    }

    void gather(Member member) {
      members.add(member);
      if (committedBefore) {
        member.crew.requireAllIn(load.commit(this));
      } else {
        member.crew.gather(load.ticket());
      }
    }

    LoadResult commit() {
      LoadResult committed = load.commit(this);
      result = committed;
      boolean isAnothers = load.wasCommittedByAnother();
      disband(isAnothers ? Optional.empty() : Optional.of(load.ticket()));
      if (isAnothers) {
        if (!committedBefore) {
          members.forEach(member -> member.crew.requireAllIn(committed));
        }
        Tally all = members.stream().map(it -> it.passes.total()).reduce(Tally.ZERO, Tally::plus);
        load.checkShare(all.rows(), all.invalid());
      }
      return committed;
    }

    LoadResult resultOf(Member member) {
      Tally tally = member.passes.total();
      return Objects.requireNonNull(result).withRows(tally.rows(), tally.nulls(), tally.invalid());
    }

    @Override
    public List<Receipt> receipts() {
      return members.stream().flatMap(member -> member.crew.receipts().stream()).toList();
    }

    @Override
    public void deliver(List<Receipt> astray, Ticket ticket) {
      Set<Receipt> wanted = Set.copyOf(astray);
      for (Member member : members) {
        if (!Collections.disjoint(wanted, member.crew.receipts())) {
          member.crew.deliver(astray, ticket);
        }
      }
    }

    /** By {@link SparkCrew#requireAllIn}, which can read the rows again where a pool is gone. */
    @Override
    public boolean checksItsOwnStrings() {
      return true;
    }

    private void disband(Optional<Ticket> committed) {
      members.forEach(member -> member.crew.disband(committed));
    }

    void close() {
      try (load) {
        if (result == null) {
          disband(Optional.empty());
        }
      }
    }
  }
}
