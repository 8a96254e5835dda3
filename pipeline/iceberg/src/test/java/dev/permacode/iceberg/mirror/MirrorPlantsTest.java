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
              "new MirroredTable(found.get())",
              "new MirroredTable(found.get().refresh())",
              "main went back",
              3),
          new Bug(
              "a commit is made on whatever is newest",
              "Mirror",
              "!now.hasTheFootingOf(planned)",
              "!now.table().metadata().uuid().equals(planned.table().metadata().uuid())",
              "rows",
              0),
          new Bug(
              "steps go straight to main",
              "Mirror",
              ": now.staging(step)",
              ": now.publishing(step, view, hasMisses)",
              "rows",
              0),
          new Bug(
              "a staged step outlives a move of main",
              "MirroredTable",
              "idOf(MAIN_BRANCH).equals(step.summary().get(FORK))",
              "step.summary().containsKey(FORK)",
              "rows",
              86),
          new Bug(
              "a staged step's wider bound is forgotten",
              "Mirror",
              "view.bound().widenedTo(staged.get())",
              "view.bound()",
              "rows",
              1),
          new Bug(
              "files are deleted after a failed commit",
              "Mirror",
              "if (!commit(target, step, isLast, view, hasMisses)) {",
              "if (!commit(target, step, isLast, view, hasMisses)) { made.files().forEach(file -> table.io().deleteFile(file.location()));",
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
              "a partition astride the bound is taken",
              "Bound",
              "within && !all.eval(partition)",
              "false",
              "rows",
              25),
          new Bug(
              "a unit that lacks a file is whole",
              "FileDifference",
              "names.size() == names.getFirst().count()",
              "true",
              "rows",
              0),
          new Bug(
              "deletes in the target are overlooked",
              "FileDifference",
              "!task.deletes().isEmpty()",
              "false",
              "rows",
              4),
          new Bug(
              "a file outlives its lost codes",
              "Mirror",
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
              1),
          new Bug(
              "bitmaps are emptied unasked",
              "Mirror",
              "!view.mayBeTheOnlyCopy()",
              "true",
              "bitmaps were emptied",
              5),
          new Bug(
              "a staged step's bound reaches retention",
              "Mirror",
              "own.holds(bound)",
              "true",
              "a row before the run's own bound",
              27),
          new Bug(
              "an abandoned branch is never given up",
              "Mirror",
              "wider.equals(view.bound())",
              "true",
              "an abandoned branch",
              7),
          new Bug(
              "lost codes outside the bound are covered",
              "Mirror",
              "checkNoneIsLost(difference.outside(), target, view);",
              "",
              "the mark covers a wrong code",
              2),
          new Bug(
              "compacted files are trusted",
              "MirroredTable",
              ".orElse(othersMay)",
              ".orElse(false)",
              "the mark covers a wrong code",
              3),
          new Bug(
              "decoded values outlive an erasure",
              "Mirror",
              "!stamp.isBefore(view.lastErasures())",
              "true",
              "an erased value",
              7),
          new Bug(
              "misses keep their nulls",
              "Mirror",
              "stamp.hasMisses()",
              "false",
              "a value that has a code",
              18),
          new Bug(
              "an unchanged source hides misses",
              "MirroredTable",
              "\"false\".equals(summary.get(HAS_MISSES))",
              "true",
              "a value that has a code",
              43),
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
              1),
          new Bug(
              "additions hide an erasure",
              "MirroredTable",
              "Objects.equals(summary.get(ERASURES), summaryOf(view).get(ERASURES))",
              "true",
              "an erased value",
              110),
          new Bug(
              "a compaction passes for late rows",
              "CatchUp",
              "!view.mayRepeatRows()",
              "false",
              "a row was added twice",
              56),
          new Bug(
              "days that have left the bound gain nothing",
              "CatchUp",
              "reach.equals(bound)",
              "true",
              "a row was not caught up with",
              56));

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
