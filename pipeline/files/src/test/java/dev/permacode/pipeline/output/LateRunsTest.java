package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Part;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * A scheduler issues loads, late files and restatements, some in parts and some with no id. They
 * fail, are killed, and are run again at any time, and some are deleted and forgotten. The rows
 * that count depend only on the order in which the commands were first issued.
 */
final class LateRunsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 60);
  private static final int STEPS = 24;
  private static final ObjectStore.Hook UNDISTURBED = () -> {};
  private static final String DEAD = "The process is dead";
  private static final Pattern ADVICE = Pattern.compile("Otherwise, .* forget (\\S+claim)");

  private final List<Command> issued = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private ObjectStore store;
  private Random random;
  private List<String> layout;
  private long head;
  private int readsTaken;
  private int lateRunsRefused;

  private final class Command {
    final List<Work> parts = new ArrayList<>();
    final Map<String, String> files = new TreeMap<>();
    final Set<String> folders = new HashSet<>();
    final Set<Work> done = new HashSet<>();
    final boolean restates = random.nextInt(5) < 2;
    boolean forgotten;
    long version;

    /** With no id and no claim, the same command again would be a new one. */
    boolean abandoned;

    Command(String name) {
      boolean named = random.nextInt(4) > 0;
      int count = named && random.nextInt(3) == 0 ? 2 : 1;
      String folder = layout.get(random.nextInt(layout.size()));
      for (int part = 0; part < count; part++) {
        Map<String, String> own = new TreeMap<>();
        boolean idle = part > 0 && random.nextBoolean();
        for (int file = idle ? 0 : 1 + random.nextInt(2); file > 0; file--) {
          String stem = name + "-" + part + "-" + file;
          own.put(folder + stem + ".txt", stem);
        }
        if (count == 1 && !restates && !folder.isEmpty() && random.nextInt(3) == 0) {
          own.put("d3/" + name + ".txt", name);
        }
        files.putAll(own);
        parts.add(
            new Work(
                named ? name : null,
                new Part(part, count),
                own,
                restates ? Set.of(REPLACE_PARTITIONS) : Set.of(),
                "/in-" + name));
      }
      files.keySet().forEach(file -> folders.add(Account.folderOf(file)));
    }

    private boolean isOwnClaim(byte[] file) {
      String text = new String(file, UTF_8);
      return text.contains("\"run\":") && text.contains('"' + parts.getFirst().path() + " ");
    }

    boolean isDone() {
      return done.size() == parts.size();
    }

    Mark commit() {
      version = version == 0 || parts.getFirst().id() == null ? ++head : version;
      return Mark.ofFirstRelease(Work.IDENTITY, version);
    }

    /** Returns false if the folder refused it. */
    boolean run(Work part, boolean mayFail) throws Exception {
      if (abandoned) {
        return false;
      }
      int fate = mayFail ? random.nextInt(5) : -1;
      if (fate == 0) {
        part.failEarly(store);
        story.add(part + " failed early");
        return true;
      }
      AtomicInteger left =
          new AtomicInteger(fate == 1 || fate == 2 ? random.nextInt(90) : Integer.MAX_VALUE);
      Set<String> before = Set.copyOf(store.objects.keySet());
      ObjectStore.Hook killing =
          () -> {
            // Before its first claim a run has not begun, for all that anyone can tell.
            if (!before.containsAll(store.objects.keySet()) || left.get() < 0) {
              if (left.getAndDecrement() <= 0) {
                throw new IOException(DEAD);
              }
            }
          };
      String failure = part.run(store, killing, this::commit);
      story.add(part + ": " + failure);
      if (failure == null) {
        done.add(part);
        return true;
      } else if (left.get() < 0) {
        return true;
      }
      lateRunsRefused += failure.contains("go back") || failure.contains("them again") ? 1 : 0;
      Matcher advice = ADVICE.matcher(failure);
      if (advice.find() && !mayFail) {
        try {
          assertThat(Forgetting.dropClaim(store.at(advice.group(1), UNDISTURBED))).isTrue();
        } catch (PermacodeException halfPublished) {
          // Its restatement has yet to finish, and will remove those files.
          assertThat(halfPublished).hasMessageContaining("delete them");
        }
        abandoned =
            part.id() == null && store.objects.values().stream().noneMatch(this::isOwnClaim);
      }
      return false;
    }

    /** Those in which a later restatement has been given its turn. */
    Set<String> overtaken() {
      Set<String> lost = new HashSet<>();
      issued.subList(issued.indexOf(this) + 1, issued.size()).stream()
          .filter(later -> later.restates)
          .forEach(later -> lost.addAll(later.folders));
      lost.retainAll(folders);
      return lost;
    }

    Map<String, String> rowsThatCount() {
      Set<String> lost = overtaken();
      Map<String, String> rows = new TreeMap<>(files);
      rows.keySet()
          .removeIf(
              name ->
                  forgotten
                      || lost.contains(Account.folderOf(name))
                      || (!lost.isEmpty() && !isDone()));
      return rows;
    }
  }

  @Test
  void noRunOfAnEarlierCommandUndoesALaterOne() throws Exception {
    for (int seed = 0; seed < SEEDS; seed++) {
      play(seed);
    }
    // Refusing everything would pass too.
    assertThat(readsTaken).isGreaterThan(2 * SEEDS);
    assertThat(lateRunsRefused).isGreaterThan(SEEDS);
  }

  private void play(int seed) throws Exception {
    random = new Random(seed);
    store = new ObjectStore();
    layout = random.nextBoolean() ? List.of("") : List.of("d1/", "d2/");
    issued.clear();
    story.clear();
    story.add("seed " + seed);
    for (int step = 0; step < STEPS; step++) {
      act("h" + step);
      var _ = isReadRightly();
    }
    settle();
  }

  private void act(String name) throws Exception {
    int choice = issued.isEmpty() ? 0 : random.nextInt(12);
    if (choice < 3) {
      Command command = new Command(name);
      boolean begun = false;
      for (Work part : command.parts) {
        begun |= command.run(part, true);
      }
      if (begun) {
        issued.add(command);
      }
      return;
    }
    Command earlier = issued.get(random.nextInt(issued.size()));
    if (choice < 11) {
      for (Work part : earlier.parts) {
        var _ = earlier.run(part, choice < 6);
      }
    } else if (isReadRightly() && !earlier.rowsThatCount().isEmpty()) {
      earlier.files.keySet().forEach(file -> store.objects.remove("/out/" + file));
      assertThat(Forgetting.forgetMissing(store.at("/out", UNDISTURBED))).isPositive();
      earlier.forgotten = true;
      story.add("forgot " + earlier.files.keySet());
    }
  }

  /** Running everything again, and taking the refusals' advice, must end in a whole folder. */
  private void settle() throws Exception {
    List<Command> order = new ArrayList<>(issued);
    for (int round = 0; !isReadRightly(); round++) {
      assertThat(round).as(this::tell).isLessThan(STEPS);
      Collections.shuffle(order, random);
      for (Command command : order) {
        for (Work part : command.parts) {
          var _ = command.run(part, false);
        }
      }
    }
  }

  /** Returns false if the folder is refused. */
  private boolean isReadRightly() throws Exception {
    Map<String, String> found = Work.read(store, "", UNDISTURBED);
    if (found != null) {
      readsTaken++;
      Map<String, String> expected = new TreeMap<>();
      issued.forEach(command -> expected.putAll(command.rowsThatCount()));
      assertThat(found).as(this::tell).isEqualTo(expected);
    }
    return found != null;
  }

  private String tell() {
    return String.join("\n", story.stream().distinct().toList()) + "\n" + store.objects.keySet();
  }
}
