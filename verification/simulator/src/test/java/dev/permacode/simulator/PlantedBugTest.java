package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The checks can fail: each bug, compiled in place of the product's own class, is caught. */
class PlantedBugTest {
  /** The classes, by their simple names, that {@code bin/test --changed} found changed. */
  private static final Optional<List<String>> CHANGED =
      Optional.ofNullable(System.getProperty("plants.in")).map(names -> List.of(names.split(",")));

  private static final Pattern SEARCH = Pattern.compile("run ([0-9]+) ([0-9]+) 1");
  private static final CatchingSeeds SEEDS = new CatchingSeeds();
  private static final Map<Long, Simulation.Outcome> WITHOUT_PLANTS = new ConcurrentSkipListMap<>();

  /** A plant that lasted this many seeds is worth more cores and the optimising compiler. */
  private static final int ELUSIVE = 50;

  /** These name a scripted test, and the storms must catch them too. */
  private static final Set<String> ALSO_IN_STORMS =
      Set.of(
          "joined calls are judged together",
          "R4 a miss is worked out once",
          "a restart puts the scrub off",
          "a version that the witness lacks is called the latest");

  /** The most elusive first, or the run would end by waiting for them. */
  static Stream<Plant> plants() {
    return Stream.of(
            CachePlants.ALL,
            IndexPlants.ALL,
            LevelPlants.ALL,
            StoragePlants.ALL,
            LoadPlants.ALL,
            DictionaryPlants.ALL,
            CopyPlants.ALL,
            JoinerPlants.ALL,
            CatalogPlants.ALL,
            LogPlants.ALL,
            HealingPlants.ALL,
            ErasurePlants.ALL,
            FencePlants.ALL,
            ZonePlants.ALL,
            WitnessPlants.ALL)
        .flatMap(List::stream)
        .flatMap(PlantedBugTest::withStorms)
        .filter(plant -> CHANGED.map(names -> concerns(plant, names)).orElse(true))
        .sorted(Comparator.comparingInt(plant -> -SEEDS.last(plant).orElse(0)));
  }

  private static Stream<Plant> withStorms(Plant plant) {
    return ALSO_IN_STORMS.contains(plant.name())
        ? Stream.of(plant, new Plant(plant.name() + ", in storms", plant.edits()))
        : Stream.of(plant);
  }

  private static boolean concerns(Plant plant, List<String> classes) {
    return Stream.of(plant.edits())
            .anyMatch(edit -> classes.contains(edit.className().replaceAll(".*\\.", "")))
        || Stream.of(plant.command().split(" ")).anyMatch(classes::contains);
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("plants")
  void isCaught(Plant plant, @TempDir Path folder) throws IOException {
    List<String> javac =
        new ArrayList<>(List.of("-proc:none", "-cp", Fork.CLASS_PATH, "-d", folder.toString()));
    Set<String> sources = new TreeSet<>();
    for (Plant.Edit edit : plant.edits()) {
      sources.add(apply(edit, folder).toString());
    }
    javac.addAll(sources);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler().run(null, null, errors, javac.toArray(String[]::new));
    assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    assumeTrue(
        CHANGED.isEmpty() || plant.command().matches("(log|test) (?!LogStormTest).*"),
        "It compiles. The search for it is left to the whole suite.");

    String classPath = folder + File.pathSeparator + Fork.CLASS_PATH;
    Matcher search = SEARCH.matcher(plant.command());
    String output =
        search.matches()
            ? search(
                plant,
                classPath,
                Integer.parseInt(search.group(1)),
                Integer.parseInt(search.group(2)))
            : Fork.simulate(classPath, 2, plant.command().split(" "));
    String caught = firstFailure(output);
    System.out.println(plant + ": " + caught);
    assertThat(caught).as(output).contains(" fails ");
    if (search.matches()) {
      String seed = caught.split(" ", 3)[1];
      assertThat(
              WITHOUT_PLANTS
                  .computeIfAbsent(Long.valueOf(seed), it -> Simulation.run(it, null))
                  .violation())
          .as("seed %s without the plant", seed)
          .isNull();
      SEEDS.note(plant, Integer.parseInt(seed));
    }
  }

  @AfterAll
  static void saveTheSeeds() throws IOException {
    SEEDS.saveInTarget();
  }

  private static String search(Plant plant, String classPath, int first, int count)
      throws IOException {
    int last = SEEDS.last(plant).orElse(0);
    if (last >= first && last < first + count) {
      String output = Fork.simulate(classPath, 1, "run", String.valueOf(last), "1");
      if (!firstFailure(output).isEmpty()) {
        return output;
      }
    }
    int early = last < ELUSIVE ? Math.min(count, ELUSIVE) : 0;
    String output = early == 0 ? "" : Fork.simulate(classPath, 2, searchOf(first, early));
    return early == count || !firstFailure(output).isEmpty()
        ? output
        : Fork.simulateAtLength(classPath, searchOf(first + early, count - early));
  }

  private static String[] searchOf(int first, int count) {
    return new String[] {"run", String.valueOf(first), String.valueOf(count), "1"};
  }

  private static String firstFailure(String output) {
    return output.lines().filter(line -> line.matches("(seed|point) .*")).findFirst().orElse("");
  }

  private static Path apply(Plant.Edit edit, Path folder) throws IOException {
    String file = "src/main/java/dev/permacode/" + edit.className().replace('.', '/') + ".java";
    Path original =
        Stream.of("client/library", "server/storage", "server/consensus", "server/node")
            .map(module -> Path.of("../..", module, file))
            .filter(Files::exists)
            .findAny()
            .orElseThrow(() -> new AssertionError("No module has " + file));
    String anySpacing =
        edit.sound()
            .replace(" ", "")
            .chars()
            .mapToObj(letter -> Pattern.quote(Character.toString(letter)))
            .collect(Collectors.joining("\\s*"));
    Path copy = folder.resolve(original.getFileName());
    Matcher place =
        Pattern.compile(anySpacing).matcher(Files.readString(Files.exists(copy) ? copy : original));
    assertThat(place.results().count()).as("places where %s applies", edit).isOne();
    return Files.writeString(copy, place.replaceFirst(Matcher.quoteReplacement(edit.broken())));
  }
}
