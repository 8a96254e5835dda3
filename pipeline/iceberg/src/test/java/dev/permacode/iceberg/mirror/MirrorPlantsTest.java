package dev.permacode.iceberg.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The model can fail: each bug, compiled in place of the rule's own class, breaks a promise. */
class MirrorPlantsTest {
  private static final int SEEDS_SEARCHED = 200;

  /**
   * Replaces the one place in a class that reads as {@code sound}, spacing aside.
   *
   * @param promise the start of what the model must say
   * @param seed only saves time. If it no longer catches the bug, the test prints one that does.
   */
  record Bug(String name, String inClass, String sound, String broken, String promise, long seed) {
    @Override
    public String toString() {
      return name;
    }
  }

  static final List<Bug> BUGS =
      List.of(
          new Bug(
              "a key ignores deletes",
              "UnitKeys",
              "String.join(\"\\0\", deletes)",
              "\"\"",
              "rows",
              0),
          new Bug(
              "the source is read before the target",
              "Mirror",
              "MirroredTable target = new MirroredTable(found.get())",
              "MirroredTable target = new MirroredTable(found.get().refresh())",
              "main went back",
              1),
          new Bug(
              "a run keeps its source after a rival has published",
              "Footing",
              "target.idOf(MAIN_BRANCH),",
              "",
              "main went back",
              2),
          new Bug(
              "a commit is made on whatever is newest",
              "Mirror",
              "!now.hasTheFootingOf(planned)",
              "!now.table().metadata().uuid().equals(planned.table().metadata().uuid())",
              "main went back",
              1),
          new Bug("steps go straight to main", "Mirror", "if (isLast) {", "if (true) {", "rows", 1),
          new Bug(
              "a staged step outlives a move of main",
              "MirroredTable",
              "return idOf(MAIN_BRANCH) + \" \" +",
              "return",
              "rows",
              15),
          new Bug(
              "files are deleted after a failed commit",
              "Mirror",
              "filesMade += hasLanded",
              "if (!hasLanded) { step.added().forEach(file -> now.table().io().deleteFile(file.location())); } filesMade += hasLanded",
              "a live file has gone",
              1),
          new Bug(
              "the table's mark is not checked",
              "Mirror",
              "throw TableRefusal.lostHistory(name);",
              "",
              "lost history was replaced",
              0),
          new Bug(
              "a unit that lacks a file is whole",
              "WholeUnits",
              "files.size() == files.getFirst().name.count()",
              "true",
              "rows",
              28),
          new Bug(
              "deletes in the target are overlooked",
              "Planner",
              "&& task.deletes().isEmpty()",
              "",
              "rows",
              1),
          new Bug(
              "a file outlives its lost codes",
              "Footing",
              "!now.hasLost(stamp)",
              "true",
              "the mark covers a wrong code",
              1),
          new Bug(
              "a load goes on after its mark was lost",
              "Mirror",
              "made.mark().hasLost(view.mark())",
              "false",
              "the mark is of another history",
              5),
          new Bug(
              "bitmaps are emptied unasked",
              "Planner",
              "(view.isUnion() || !isWithin)",
              "!isWithin",
              "bitmaps were emptied",
              17),
          new Bug(
              "retention within the bound is copied",
              "Planner",
              "slice.span().start() < front",
              "false",
              "retention took",
              0),
          new Bug(
              "retention of part of a partition is copied",
              "Retention",
              "now <= earliestRow",
              "true",
              "retention took",
              3),
          new Bug(
              "a late row hides what retention has reached",
              "Planner",
              "reachedBefore = isReached ? slice.span().end() : reachedBefore;",
              "",
              "retention took",
              2),
          new Bug(
              "a run with no bound forgets the kept days",
              "Planner",
              "before.hasLeftAny() ||",
              "",
              "retention took",
              2),
          new Bug(
              "a rebuild accepts what others have deleted",
              "Planner",
              "if (lostOrphans ||",
              "if (",
              "retention took",
              39),
          new Bug(
              "lost codes in kept days are covered",
              "Planner",
              "checkKept(slice, lost);",
              "",
              "the mark covers a wrong code",
              0),
          new Bug(
              "the user's word passes retired codes",
              "Planner",
              "&& main.hasCodesBack(it.file(), view)",
              "",
              "the mark covers a wrong code",
              0),
          new Bug(
              "compacted files are trusted",
              "MirroredTable",
              ".orElse(othersMay)",
              ".orElse(false)",
              "the mark covers a wrong code",
              0),
          new Bug(
              "decoded values outlive an erasure",
              "Footing",
              "!stamp.isBefore(lastErasures)",
              "true",
              "an erased value",
              7),
          new Bug(
              "misses keep their nulls",
              "Footing",
              "stamp.hasMisses()",
              "false",
              "a value that has a code",
              10),
          new Bug(
              "an unchanged source hides misses",
              "MirroredTable",
              "\"false\".equals(summary.get(HAS_MISSES))",
              "true",
              "a value that has a code",
              51),
          new Bug(
              "files that have gone pass for additions",
              "AddedFiles",
              "count == 0",
              "count <= 0",
              "rows",
              0),
          new Bug(
              "new deletes pass for additions",
              "AddedFiles",
              "pathsOf(now.deleteManifests(io))",
              "pathsOf(then.deleteManifests(io))",
              "rows",
              13),
          new Bug(
              "additions hide an erasure",
              "MirroredTable",
              "Objects.equals(summary.get(ERASURES), erasures)",
              "true",
              "an erased value",
              54),
          new Bug(
              "a compaction passes for late rows",
              "Planner",
              "view.isUnion() || keysThere.contains(keys.get(unit))",
              "true",
              "a row was added twice",
              2),
          new Bug(
              "kept bitmaps gain nothing",
              "Planner",
              "view.isUnion() || keysThere",
              "keysThere",
              "an older day did not gain",
              1),
          new Bug(
              "a copy leaves rows out in silence",
              "Planner",
              "note(Trouble.LACKS_ROWS, slice);",
              "",
              "rows were left out",
              2),
          new Bug(
              "each step takes the newest source",
              "Footing",
              "source.withKeysOf(fresh)",
              "fresh",
              "a run never ends beside a busy source",
              2),
          new Bug(
              "each step takes the newest erasures",
              "Footing",
              "List<Long> lastErasures = erasures;",
              "List<Long> lastErasures = view.lastErasures();",
              "a run never ends beside a busy source",
              6),
          new Bug(
              "a run stages steps that a follower throws away",
              "Mirror",
              "hasStaged && !work.resumes",
              "false",
              "a run never ends beside a follower",
              8),
          new Bug(
              "every table may be dropped",
              "TableRefusal",
              "target.mayBeTheOnlyRecord()",
              "false",
              "the advice loses",
              4));

  @ParameterizedTest
  @FieldSource("BUGS")
  void isCaught(Bug bug, @TempDir Path folder) throws Exception {
    compile(bug, folder);
    try (URLClassLoader planted = loaderWith(folder)) {
      var play = planted.loadClass(MirrorModel.class.getName()).getMethod("play", long.class);
      for (long seed :
          LongStream.concat(LongStream.of(bug.seed), LongStream.range(0, SEEDS_SEARCHED))
              .toArray()) {
        try {
          play.invoke(null, seed);
        } catch (InvocationTargetException failure) {
          if (failure.getCause().getMessage().contains(" fails: " + bug.promise)) {
            System.out.println(bug + ": caught by seed " + seed);
            return;
          }
        }
      }
    }
    throw new AssertionError("No seed catches it.");
  }

  private static void compile(Bug bug, Path folder) throws Exception {
    Path source = Path.of("src/main/java/dev/permacode/iceberg/mirror", bug.inClass + ".java");
    String anySpacing =
        bug.sound
            .replace(" ", "")
            .chars()
            .mapToObj(letter -> Pattern.quote(Character.toString(letter)))
            .collect(Collectors.joining("\\s*"));
    Matcher place = Pattern.compile(anySpacing).matcher(Files.readString(source));
    assertThat(place.results().count()).as("places where it applies").isOne();
    Path copy = folder.resolve(source.getFileName());
    Files.writeString(copy, place.replaceFirst(Matcher.quoteReplacement(bug.broken)));
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, errors, "-proc:none", "-d", folder.toString(), copy.toString());
    assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
  }

  /** Loads this package afresh, and shares the libraries, which take long to warm up. */
  private static URLClassLoader loaderWith(Path planted) throws Exception {
    URL[] path = {planted.toUri().toURL(), origin(Mirror.class), origin(MirrorModel.class)};
    return new URLClassLoader(path, Mirror.class.getClassLoader()) {
      @Override
      protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith(Mirror.class.getPackageName())) {
          return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
          Class<?> loaded = findLoadedClass(name);
          return loaded == null ? findClass(name) : loaded;
        }
      }
    };
  }

  private static URL origin(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }
}
