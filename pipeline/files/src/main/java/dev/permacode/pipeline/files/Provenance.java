package dev.permacode.pipeline.files;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Source;
import dev.permacode.formats.store.LocalFile;
import dev.permacode.pipeline.support.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What manifests say about files of codes. Files that no manifest lists are taken as they are. */
public final class Provenance {
  private record Finished(Path folder, Manifest manifest) {}

  private record Unfinished(Path folder, Claim claim) {}

  private final List<Finished> finished = new ArrayList<>();
  private final List<Unfinished> unfinished = new ArrayList<>();

  /** By each listed file's real path. */
  private final Map<Path, Listing> listings = new HashMap<>();

  private final Map<Path, Path> realPaths;

  private record Listing(Path folder, Job job, long version, List<CodeColumn> codeColumns) {
    /** Of a column, or with null of a file that has no column names. */
    Origin originOf(@Nullable String name) {
      if (name == null) {
        return job.writesKnownCodes()
            ? new Origin(folder.toString(), job.dictionary(), job.dictionaryIdentity(), version)
            : Origin.UNKNOWN;
      }
      return codeColumns.stream()
          .filter(each -> each.column().equals(name))
          .map(
              each ->
                  new Origin(
                      folder.toString(),
                      each.dictionary(),
                      each.dictionaryIdentity(),
                      each.version()))
          .findAny()
          .orElse(Origin.UNKNOWN);
    }
  }

  /** Reads about every job in a folder that was searched, and any above that wrote an input. */
  public Provenance(Inputs inputs) throws IOException {
    realPaths = inputs.realPaths();
    Set<Path> files = Set.copyOf(realPaths.values());
    Set<Path> searched = Set.copyOf(inputs.folders());
    Set<Path> folders = new LinkedHashSet<>(inputs.folders());
    for (Path real : realPaths.values()) {
      for (Path above = real.getParent(); above != null; above = above.getParent()) {
        folders.add(above);
      }
    }
    for (Path folder : folders) {
      if (Files.isReadable(folder)) {
        read(folder, searched.contains(folder), files);
      }
    }
    for (Unfinished open : unfinished) {
      Claim claim = open.claim();
      list(new Listing(open.folder(), claim.job(), 0, claim.codeColumns()), claim.files());
    }
    for (Finished done : finished) {
      Manifest manifest = done.manifest();
      list(
          new Listing(done.folder(), manifest.job(), manifest.version(), manifest.codeColumns()),
          manifest.files().keySet());
    }
  }

  private void list(Listing whole, Collection<String> files) {
    Map<String, List<CodeColumn>> byFile =
        whole.codeColumns().stream().collect(Collectors.groupingBy(CodeColumn::file));
    for (String file : files) {
      List<CodeColumn> own = byFile.getOrDefault(file, List.of());
      listings.put(
          whole.folder().resolve(file),
          new Listing(whole.folder(), whole.job(), whole.version(), own));
    }
  }

  private void read(Path folder, boolean whole, Set<Path> inputs) throws IOException {
    List<Claim> claims = Claim.allIn(folder, null);
    List<Manifest> manifests = Manifest.allIn(folder);
    Set<Job> wanted = new HashSet<>();
    for (Claim claim : claims) {
      if (whole || listsAny(folder, claim.files(), inputs)) {
        wanted.add(claim.job().sibling(0));
      }
    }
    for (Manifest manifest : manifests) {
      if (whole || listsAny(folder, manifest.files().keySet(), inputs)) {
        wanted.add(manifest.job().sibling(0));
      }
    }
    manifests.stream()
        .filter(manifest -> wanted.contains(manifest.job().sibling(0)))
        .forEach(manifest -> finished.add(new Finished(folder, manifest)));
    claims.stream()
        .filter(claim -> wanted.contains(claim.job().sibling(0)))
        .filter(claim -> manifests.stream().noneMatch(manifest -> covers(manifest, claim)))
        .forEach(claim -> unfinished.add(new Unfinished(folder, claim)));
  }

  private static boolean listsAny(Path folder, Collection<String> names, Set<Path> inputs) {
    return names.stream().map(folder::resolve).anyMatch(inputs::contains);
  }

  /** A job that finished stays finished while it is run again. */
  private static boolean covers(Manifest manifest, Claim claim) {
    return manifest.job().equals(claim.job())
        && manifest.files().keySet().containsAll(claim.files());
  }

  public boolean hasManifest() {
    return !finished.isEmpty();
  }

  /** Refuses codes from more than one dictionary. */
  public Origin originOfColumns(List<Column> columns) throws IOException {
    Origin origin = Origin.UNKNOWN;
    for (Column column : columns) {
      origin = origin.and(originOf(column.source(), column.input().columnName()));
    }
    return origin;
  }

  /** Refuses codes from more than one dictionary. */
  public Origin originOfBitmaps(List<InputFile> files) throws IOException {
    Origin origin = Origin.UNKNOWN;
    for (InputFile file : files) {
      origin = origin.and(originOf(file.source(), null));
    }
    return origin;
  }

  private Origin originOf(Source source, @Nullable String column) throws IOException {
    return listingOf(source).map(listing -> listing.originOf(column)).orElse(Origin.UNKNOWN);
  }

  /** Every column of codes in the tables that these columns are in, under their outputs' names. */
  public List<CodeColumn> codeColumnsOf(List<Column> columns) throws IOException {
    List<CodeColumn> found = new ArrayList<>();
    for (Column column : columns) {
      for (CodeColumn each :
          listingOf(column.source()).map(Listing::codeColumns).orElse(List.of())) {
        found.add(each.copiedTo(column.fileName()));
      }
    }
    return found;
  }

  private Optional<Listing> listingOf(Source source) throws IOException {
    Listing listing = listings.get(realPaths.get(((LocalFile) source.location()).path()));
    if (listing == null && !listings.isEmpty()) {
      // Tools that keep versions of data put a link in a file's place.
      Path path = ((LocalFile) source.location()).path().toAbsolutePath();
      listing = listings.get(Folders.parentOf(path).toRealPath().resolve(path.getFileName()));
    }
    return Optional.ofNullable(listing);
  }

  /** Refuses unless every part of each job finished, and its files are as it left them. */
  public void checkComplete() throws IOException {
    if (!unfinished.isEmpty()) {
      Unfinished open = unfinished.getFirst();
      throw incomplete(open.folder(), open.claim().job() + " has not finished writing");
    }
    Set<Job> jobs =
        finished.stream().map(done -> done.manifest().job()).collect(Collectors.toSet());
    for (Finished done : finished) {
      Path folder = done.folder();
      Manifest manifest = done.manifest();
      Job job = manifest.job();
      // Each part vouches for the next, so together they vouch for all.
      Job next = job.sibling((job.part() + 1) % job.parts());
      if (!jobs.contains(next)) {
        throw incomplete(folder, next + " is not in it");
      }
      for (var file : manifest.files().entrySet()) {
        Path path = folder.resolve(file.getKey());
        if (!Files.exists(path) || Files.size(path) != file.getValue()) {
          throw incomplete(folder, file.getKey() + " is missing, or was cut or changed");
        }
      }
    }
  }

  private static PermacodeException incomplete(Path folder, String reason) {
    return PermacodeException.invalid(
        "%s is incomplete: %s. Run the command that writes it again, or take what is there with --allow-incomplete."
            .formatted(folder, reason));
  }
}
