package dev.permacode.spark;

import dev.permacode.client.Mark;
import dev.permacode.spark.Footers.Finding;
import dev.permacode.spark.plan.Checkpoint;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Scan;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.types.Metadata;

/**
 * The marks that a column's codes were given first, which Spark has not chosen for them. It holds
 * on to no plan.
 *
 * @param unread files whose footers may have more
 */
record Backing(List<Finding> marks, List<Backing.Unread> unread) {
  static final Backing NONE = new Backing(List.of(), List.of());

  /** A column of some files. The marks in their schema count if they have none, or are gone. */
  record Unread(String column, Scan.Files files, List<Finding> inSchema) {
    /** It shares their Hadoop settings, of which each query has a copy of some 100 KB. */
    Unread without(List<Unread> others) {
      List<Unread> alike =
          others.stream()
              .filter(other -> other.column.equals(column))
              .filter(other -> other.files.wereRead() == files.wereRead())
              .toList();
      Set<Scan.Listed> known = new HashSet<>();
      alike.forEach(other -> known.addAll(other.files.paths()));
      List<Scan.Listed> rest =
          files.paths().stream().filter(path -> !known.contains(path)).toList();
      Unread first =
          alike.stream().filter(it -> it.store().equals(store())).findFirst().orElse(this);
      return new Unread(
          column,
          new Scan.Files(rest, first.files.hadoop(), files.ignoreCorrupt(), files.wereRead()),
          inSchema);
    }

    /** Each bucket may have been read with a key of its own. */
    private Optional<URI> store() {
      return files.paths().stream()
          .findFirst()
          .map(file -> new Path(file.path()).toUri().resolve("/"));
    }
  }

  /** It runs no job. */
  static Backing of(Provenance codes) {
    String holder = "column '" + codes.columns().get(0).name() + "'";
    Function<Metadata, List<Finding>> inMetadata =
        metadata -> Marks.in(metadata).map(mark -> new Finding(mark, holder, 0)).toList();
    List<Backing> parts = new ArrayList<>();
    codes.origins().forEach(origin -> parts.add(of(inMetadata.apply(origin))));
    for (Scan scan : codes.scans()) {
      List<Finding> inSchema = inMetadata.apply(scan.column().metadata());
      parts.add(
          Optional.of(scan)
              .filter(Scan::mayHoldCodes)
              .flatMap(Scan::possibleFiles)
              .map(files -> new Unread(scan.column().name(), files, inSchema))
              .map(files -> new Backing(List.of(), List.of(files)))
              .orElse(of(inSchema)));
    }
    for (Checkpoint checkpoint : codes.checkpoints()) {
      Backing noted = Checkpoints.behind(checkpoint);
      parts.add(noted.equals(NONE) ? of(inMetadata.apply(checkpoint.column().metadata())) : noted);
    }
    return union(parts);
  }

  /** For a checkpoint's column whose plan was never seen, so that its mark may be one part's. */
  static Backing ofUnseen(Attribute column) {
    String holder = "column '" + column.name() + "'";
    return of(
        Marks.in(column.metadata())
            .map(mark -> new Finding(mark, holder, Finding.UNSEEN))
            .toList());
  }

  private static Backing of(List<Finding> marks) {
    return new Backing(marks, List.of());
  }

  static Backing union(List<Backing> parts) {
    return new Backing(
        parts.stream().flatMap(part -> part.marks.stream()).distinct().toList(),
        parts.stream().flatMap(part -> part.unread.stream()).distinct().toList());
  }

  /** Whether a mark shows without a job. */
  boolean showsAMark() {
    return !marks.isEmpty() || unread.stream().anyMatch(files -> !files.inSchema.isEmpty());
  }

  /** With the marks of all of its files, for which it runs jobs. */
  Backing read() {
    List<Finding> all = new ArrayList<>(marks);
    List<Unread> partlyRead = new ArrayList<>();
    for (Unread each : unread) {
      // The column may hold no codes, and the query may never come to a file that fails.
      Footers.Survey found = Footers.survey(each.column, each.files, each.inSchema.isEmpty());
      all.addAll(found.marks().isEmpty() ? each.inSchema : found.marks());
      if (!found.isWhole()) {
        partlyRead.add(each);
      }
    }
    if (!all.isEmpty()) {
      // The other files' mark would vouch for the codes of one that failed only for a moment.
      partlyRead.forEach(each -> all.addAll(Footers.marks(each.column, each.files)));
    }
    return of(all.stream().distinct().toList());
  }

  /** For rows that are kept now, whatever is written to their files' paths later. */
  Backing asRead() {
    return new Backing(
        marks,
        unread.stream()
            .map(each -> new Unread(each.column, each.files.asRead(), each.inSchema))
            .toList());
  }

  Backing withoutFilesOf(Backing other) {
    return new Backing(
        marks,
        unread.stream()
            .map(each -> each.without(other.unread))
            .filter(each -> !each.files.paths().isEmpty())
            .toList());
  }

  /** Less each mark that a later one stands for. */
  Backing condensed() {
    List<Finding> kept = new ArrayList<>();
    Comparator<Finding> order = Comparator.comparing(Finding::mark, Mark.ORDER);
    for (Finding next : marks.stream().sorted(order.reversed()).toList()) {
      if (next.isBeyondItsMark()
          || next.isUnseen()
          || kept.stream().noneMatch(it -> it.mark().mixesWith(next.mark()))) {
        kept.add(next);
      }
    }
    return new Backing(kept, unread);
  }
}
