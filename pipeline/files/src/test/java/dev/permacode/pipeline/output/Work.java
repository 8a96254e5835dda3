package dev.permacode.pipeline.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.Source;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.input.Selection;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.FolderOutlet.Option;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * One load command into the folder {@code /out}, for the property tests. An output has its input's
 * bytes, and all inputs with rows have one size, so that nothing can be told by sizes.
 *
 * @param id null for none
 * @param files each one's bytes, by its name
 * @param path of the input. Each load finds it emptied of the others' files.
 */
record Work(
    String id,
    Part part,
    Map<String, String> files,
    Set<Option> options,
    String path,
    boolean appends) {
  static final List<String> DAYS = List.of("d1/", "d2/", "d3/");
  static final String IDENTITY = "0123456789abcdef";
  static final Mark MARK = Mark.ofFirstRelease(IDENTITY, 1);
  static final SpareCores CORES = new SpareCores(new SystemScheduler(), 0);

  Work(String id, Part part, Map<String, String> files, Set<Option> options) {
    this(id, part, files, options, "/in");
  }

  Work(String id, Part part, Map<String, String> files, Set<Option> options, String path) {
    this(id, part, files, options, path, true);
  }

  /** New rows, in one day or in several. */
  static Work fresh(Random random, String id, Part part) {
    Map<String, String> files = new TreeMap<>();
    String day = DAYS.get(random.nextInt(DAYS.size()));
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      day = random.nextInt(4) == 0 ? DAYS.get(random.nextInt(DAYS.size())) : day;
      files.put(day + anyName(random), newRows(random));
    }
    return new Work(id, part, files, anyOptions(random));
  }

  private static String anyName(Random random) {
    return (char) ('a' + random.nextInt(6)) + ".txt";
  }

  private static String newRows(Random random) {
    return "%016x".formatted(random.nextLong());
  }

  private static Set<Option> anyOptions(Random random) {
    return switch (random.nextInt(12)) {
      case 0, 1, 2 -> EnumSet.of(Option.REPLACE_PARTITIONS);
      case 3 -> EnumSet.of(Option.OVERWRITE);
      case 4 -> EnumSet.of(Option.OVERWRITE, Option.REPLACE_PARTITIONS);
      default -> Set.of();
    };
  }

  /** The same job, perhaps with a file renamed, lost, changed or added. */
  Work varied(Random random) {
    Map<String, String> other = new TreeMap<>(files);
    String one = List.copyOf(files.keySet()).get(random.nextInt(files.size()));
    String free = Account.folderOf(one) + anyName(random);
    switch (files.containsKey(free) ? 0 : random.nextInt(6)) {
      case 1, 2 -> other.put(free, other.remove(one));
      case 3 -> other.keySet().removeIf(name -> name.equals(one) && files.size() > 1);
      case 4 -> other.put(one, newRows(random));
      case 5 -> other.put(free, newRows(random));
      default -> {}
    }
    return new Work(
        id, part, other, random.nextBoolean() ? options : anyOptions(random), path, appends);
  }

  boolean has(Option option) {
    return options.contains(option);
  }

  Set<String> days() {
    return files.keySet().stream().map(Account::folderOf).collect(Collectors.toSet());
  }

  boolean writesBeside(String name) {
    return days().contains(Account.folderOf(name));
  }

  boolean clashesWith(Map<String, String> others) {
    return !Collections.disjoint(files.keySet(), others.keySet());
  }

  private Inputs inputs() {
    ObjectStore landing = new ObjectStore();
    Location folder = landing.at(path, () -> {});
    List<InputFile> found = new ArrayList<>();
    files.forEach(
        (name, rows) -> {
          landing.objects.put(path + "/" + name, rows.getBytes(UTF_8));
          Location at = folder.resolve(name);
          found.add(new InputFile(name, new Source(at, name), at, null));
        });
    return new Inputs(Selection.of(folder), found, Set.of(folder));
  }

  /** It has claimed the folder, and not yet listed its files. */
  FolderOutlet begun(ObjectStore store, ObjectStore.Hook hook) {
    Set<Option> all = EnumSet.of(Option.APPEND, options.toArray(Option[]::new));
    all.removeIf(option -> option == Option.APPEND && !appends);
    FolderOutlet outlet = new FolderOutlet(store.at("/out", hook), all.toArray(Option[]::new));
    outlet.announce(
        Job.announced("load", "d", id == null ? "" : id, part),
        (id == null ? path : id) + " " + part,
        inputs().selection().paths());
    return outlet;
  }

  /** The listing is noted in one step with the claim. {@link TwinsTest} has the moment between. */
  private FolderOutlet announced(ObjectStore store, ObjectStore.Hook hook) throws IOException {
    AtomicBoolean listing = new AtomicBoolean();
    FolderOutlet outlet =
        begun(
            store,
            () -> {
              if (!listing.get()) {
                hook.beforeRequest();
              }
            });
    listing.set(true);
    outlet.checkApart(inputs());
    listing.set(false);
    return outlet;
  }

  /** As the command does when the cluster is down. */
  void failEarly(ObjectStore store) throws IOException {
    announced(store, () -> {}).close();
  }

  /** As the command does it. Returns the refusal or failure, or null if it is done. */
  String run(ObjectStore store, ObjectStore.Hook hook, Parallel.Pending<?> commit) {
    Inputs inputs = inputs();
    String loadId = id == null ? UUID.randomUUID().toString() : id;
    Plan plan = planOf(loadId, id == null, part, inputs);
    try (FolderOutlet outlet = announced(store, hook)) {
      try (Output out = outlet.open(plan, CORES)) {
        out.write(
            out.commit(commit) instanceof Mark mark ? mark : MARK,
            (file, to) -> {
              String rows = files.get(plan.names().get(file));
              to.out().write(rows.getBytes(UTF_8));
              return rows.isEmpty() ? 0 : 1;
            });
      }
      return null;
    } catch (PermacodeException | IOException failed) {
      return String.valueOf(failed.getMessage());
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  static Plan planOf(String id, boolean unnamed, Part part, Inputs inputs) {
    List<Plan.File> planned = new ArrayList<>();
    for (InputFile input : inputs.files()) {
      Plan.Fingerprint print = new Plan.Fingerprint(input, null, Layout.WHOLE_TABLE, List.of());
      planned.add(
          new Plan.File(input.name(), List.of(input), Plan.NewColumns.NONE, Map.of(), print));
    }
    Job job =
        new Job(
            "load",
            "d",
            IDENTITY,
            id,
            part.index(),
            part.count(),
            Optional.empty(),
            Optional.empty());
    return new Plan(job, inputs.selection().paths(), unnamed, null, planned);
  }

  /** What a reader takes for the whole of a day, or of "", by names below /out. Null if refused. */
  static Map<String, String> read(ObjectStore store, String day, ObjectStore.Hook hook)
      throws IOException, InterruptedException {
    Location path = store.at(("/out/" + day).replaceAll("/$", ""), hook);
    Map<String, String> found = new TreeMap<>();
    try {
      for (InputFile file : Inputs.ofCodes(Selection.of(path)).checked()) {
        try (InputStream in = Channels.newInputStream(file.source().open())) {
          found.put(day + file.name(), new String(in.readAllBytes(), UTF_8));
        }
      }
      return found;
    } catch (PermacodeException | NoSuchFileException refused) {
      return null;
    }
  }

  /** That wrote no standing in a manifest, and nothing of the files that it took away. */
  static String asTheThirdRelease(String manifest) {
    return manifest.replaceAll("\"standing\":\\{[^}]*},", "").replaceAll(",\"withdrawn\":.*}", "}");
  }

  static Map<String, String> in(String day, Map<String, String> files) {
    Map<String, String> some = new TreeMap<>(files);
    some.keySet().removeIf(name -> !name.startsWith(day));
    return some;
  }
}
