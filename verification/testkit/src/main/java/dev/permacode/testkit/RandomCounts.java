package dev.permacode.testkit;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tables of bitmaps and random questions about them, which are the same in every test. An engine's
 * answers are held against sets of the raw strings.
 */
public final class RandomCounts {
  private static final List<String> COLUMNS = List.of("day", "campaign", "site");
  private static final int DAYS = 3;
  private static final int USERS = 15_000;
  private static final int QUESTIONS = 40;

  /** Runs {@code permacode}, requires the status, and returns all that it said. */
  public interface Command {
    String run(int status, Object... words) throws Exception;
  }

  /** Gives a line for each group, with a tab before its count. */
  public interface Engine {
    List<String> linesOf(Question question) throws Exception;
  }

  /** An empty user is a null. */
  private record Event(List<Integer> cells, String user) {}

  public record Condition(int column, String operator, int value) {
    private boolean holdsFor(Event event) {
      return holdsFor(event.cells.get(column));
    }

    boolean holdsFor(double cell) {
      return operator.equals("!=")
          ? cell != value
          : operator.contains(cell < value ? "<" : cell > value ? ">" : "=");
    }

    @Override
    public String toString() {
      return COLUMNS.get(column) + operator + value;
    }
  }

  public record Operator(
      String sign,
      String inSql,
      String inClickHouse,
      BiConsumer<Set<String>, Set<String>> onSets) {}

  private static final List<Operator> OPERATORS =
      List.of(
          new Operator("&", "permacode_and", "bitmapAnd", Set::retainAll),
          new Operator("|", "permacode_or", "bitmapOr", Set::addAll),
          new Operator("-", "permacode_andnot", "bitmapAndnot", Set::removeAll));

  public record Question(Condition where, Condition a, Operator operator, Condition b, int by) {
    /** Whether its form empties a set, by trying every row that the conditions tell apart. */
    boolean isRefusedByTheCommand() {
      boolean comparesAcrossGroups =
          !operator.sign.equals("|")
              && !Stream.of(where, a)
                  .filter(it -> it.column == by)
                  .collect(toSet())
                  .equals(Stream.of(where, b).filter(it -> it.column == by).collect(toSet()));
      return comparesAcrossGroups
          || !someRow(meets -> meets.test(where) && meets.test(a))
          || !someRow(meets -> meets.test(where) && meets.test(b))
          || (operator.sign.equals("-")
              && !someRow(meets -> meets.test(where) && meets.test(a) && !meets.test(b)));
    }

    /** A row is three digits, which stand for the halves from -0.5 to 4. */
    private static boolean someRow(Predicate<Predicate<Condition>> wanted) {
      int[] places = {1, 10, 100};
      return IntStream.range(0, 1000)
          .anyMatch(
              row -> wanted.test(it -> it.holdsFor((row / places[it.column] % 10 - 1) * 0.5)));
    }

    /** With the functions that Spark and Trino share. */
    public String inSql(String table) {
      String set = "permacode_union_agg(if(%s, bitmap, null))";
      return inSql("permacode_count(%s(%s, %s))".formatted(operator.inSql, set, set), table);
    }

    /** {@code count} has places for the two sets' conditions. */
    public String inSql(String count, String table) {
      return "SELECT %s, %s FROM %s WHERE %s AND (%s OR %s) GROUP BY 1 ORDER BY 1"
          .formatted(COLUMNS.get(by), count.formatted(a, b), table, where, a, b);
    }
  }

  private final Random random = new Random(62);
  private final List<Event> events = new ArrayList<>();
  private final Path folder;
  private final String dictionary;
  private final Command command;
  private final List<Question> questions;

  /** Imports users into the empty dictionary, and writes each day's table under {@code tables/}. */
  public RandomCounts(Path folder, String dictionary, Command command) throws Exception {
    this.folder = folder;
    this.dictionary = dictionary;
    this.command = command;
    importUsers();
    for (int day = 0; day < DAYS; day++) {
      writeTable(day);
    }
    questions = Stream.generate(this::newQuestion).limit(QUESTIONS).toList();
    assertThat(questions.stream().flatMap(question -> ofStrings(question).stream()))
        .anyMatch(line -> line.endsWith("\t0"))
        .anyMatch(line -> line.matches(".\t\\d{5}"));
  }

  public void check(Engine engine) throws Exception {
    for (Question question : questions) {
      assertThat(engine.linesOf(question)).as("%s", question).isEqualTo(ofStrings(question));
    }
  }

  public void checkTheCommand() throws Exception {
    for (Question question : questions) {
      if (question.isRefusedByTheCommand()) {
        assertThat(ofCommand(2, question)).as("%s", question).isNotEmpty();
      } else {
        assertThat(ofCommand(0, question)).as("%s", question).isEqualTo(ofStrings(question));
      }
    }
  }

  /** A third of the codes start at 1, a third run across 2^32, and a third are sparse above. */
  private void importUsers() throws Exception {
    StringBuilder pairs = new StringBuilder("value,code\n");
    for (int user = 0; user < USERS; user++) {
      long rank = user / 3;
      long[] codes = {1 + rank, (1L << 32) - USERS / 6 + rank, (1L << 33) + 61 * rank};
      pairs.append("u" + user + "," + codes[user % 3] + "\n");
    }
    Path file = Files.writeString(folder.resolve("pairs.csv"), pairs);
    command.run(
        0, "import", dictionary, file, "--column=value", "--code-column=code", "--allow-gaps");
  }

  /** Campaign 3 never has a user, campaign 2 has none on one day, and campaign 1 has few. */
  private void writeTable(int day) throws Exception {
    StringBuilder text = new StringBuilder("day,campaign,site,user\n");
    for (int row = 0; row < 40_000; row++) {
      int campaign = random.nextInt(1000) == 0 ? 1 : List.of(0, 0, 2, 3).get(random.nextInt(4));
      boolean isNull = campaign == 3 || (campaign == 2 && day == 1);
      Event event =
          new Event(
              List.of(day, campaign, random.nextInt(3)), isNull ? "" : "u" + random.nextInt(USERS));
      events.add(event);
      text.append(
          event.cells.stream().map(cell -> cell + ",").collect(joining()) + event.user + "\n");
    }
    Path rows = Files.writeString(folder.resolve(day + ".csv"), text);
    Path coded = folder.resolve("coded/" + day);
    Path table = folder.resolve("tables/" + day);
    command.run(0, "encode", dictionary, rows, "--column=user", "--out", coded);
    command.run(
        0,
        "bitmap",
        coded,
        "--column=user_code",
        "--by=day",
        "--by=campaign",
        "--by=site",
        "--table",
        "--out",
        table);
  }

  private Question newQuestion() {
    return new Question(
        newCondition(),
        newCondition(),
        anyOf(OPERATORS),
        newCondition(),
        random.nextInt(COLUMNS.size()));
  }

  private Condition newCondition() {
    String operator = anyOf(List.of("=", "!=", "<", "<=", ">", ">="));
    return new Condition(random.nextInt(COLUMNS.size()), operator, random.nextInt(4));
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private List<String> ofStrings(Question question) {
    List<String> lines = new ArrayList<>();
    for (int group : IntStream.range(0, 4).toArray()) {
      Set<String> one = new HashSet<>(usersOf(question, group, question.a));
      Set<String> other = usersOf(question, group, question.b);
      if (!one.isEmpty() || !other.isEmpty()) {
        question.operator.onSets.accept(one, other);
        one.remove("");
        lines.add(group + "\t" + one.size());
      }
    }
    return lines;
  }

  private Set<String> usersOf(Question question, int group, Condition set) {
    return events.stream()
        .filter(
            it ->
                it.cells.get(question.by) == group
                    && question.where.holdsFor(it)
                    && set.holdsFor(it))
        .map(Event::user)
        .collect(toSet());
  }

  private List<String> ofCommand(int status, Question question) throws Exception {
    return command
        .run(
            status,
            "count",
            folder.resolve("tables"),
            "--where=" + question.where,
            "--set=a:" + question.a,
            "--set=b:" + question.b,
            "--of=a " + question.operator.sign + " b",
            "--by=" + COLUMNS.get(question.by))
        .lines()
        .toList();
  }
}
