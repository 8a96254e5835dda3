package dev.permacode.iceberg.mirror;

import dev.permacode.core.PermacodeException;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.catalog.TableCatalog;
import dev.permacode.iceberg.catalog.TableName;
import java.util.EnumMap;
import java.util.Map;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.BadRequestException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.RESTException;

/**
 * Sends a run's commits, and decides when to stop trying. No single answer proves anything: a
 * "failed" commit may be the repeat of one that landed, and REST calls it a bad request if a rival
 * has just raised the format version. So after any failure nothing is deleted and nothing that was
 * sent is reused, and the next step looks at the table again.
 */
final class CommitTries {
  static final int MOST_TRIES = 5;

  /** Losing a race costs only a new plan, and is the usual lot of a run beside a follower. */
  private static final int MOST_LOST_RACES = 20;

  /** What a run needs of a catalog before it makes any file, and some catalogs don't give. */
  enum Need {
    BRANCH(
        "a branch",
        "A run this large is staged on one, so that readers never see half of it. Give a"
            + " --step-size that takes in all of it, or write it in another catalog."),
    FOLDER(
        "a folder of its own",
        "Its own has another table's files, which removing its orphan files would delete. Give it"
            + " a name that no table has had."),
    SHAPE(
        "the schema and partitions that it needs",
        "It must have the source's field ids, and ids above a million for new columns. Write it in"
            + " another catalog.");

    private final String what;
    private final String advice;

    Need(String what, String advice) {
      this.what = what;
      this.advice = advice;
    }
  }

  private final TableCatalog catalog;
  private final TableName target;
  private final Map<Need, Integer> answers = new EnumMap<>(Need.class);
  private String lastAnswer = "";
  private int setbacks;
  private int lostRaces;

  CommitTries(TableCatalog catalog, TableName target) {
    this.catalog = catalog;
    this.target = target;
  }

  /** Commits a change of files, and tells whether it is known to have landed. */
  boolean commit(PinnedTable base, TableMetadata next) {
    try {
      base.commit(next);
    } catch (RuntimeException e) {
      countSetback(e);
      return false;
    }
    setbacks = 0;
    lostRaces = 0;
    return true;
  }

  /**
   * Asks for a need. The catalog forbids a need that is still unmet after several answers, whatever
   * they were.
   */
  void ask(Need need, PinnedTable base, TableMetadata next) {
    if (answers.getOrDefault(need, 0) == MOST_TRIES) {
      throw TableRefusal.catalogForbids(
          "The catalog won't give %s %s (%s). %s"
              .formatted(target, need.what, lastAnswer, need.advice));
    }
    try {
      base.commit(next);
    } catch (RuntimeException e) {
      if (isRejection(e)) {
        countAnswer(need, catalog.wordsOf(e));
      } else {
        countSetback(e);
      }
      return;
    }
    countAnswer(need, "it accepts the change, and does not keep it");
  }

  private void countAnswer(Need need, String answer) {
    answers.merge(need, 1, Integer::sum);
    lastAnswer = answer;
  }

  void noteMet(Need need) {
    answers.remove(need);
  }

  /** Whether a REST catalog answered 400, 403, 405, 406, 422 or 501. */
  private static boolean isRejection(RuntimeException failure) {
    return switch (failure) {
      case BadRequestException _,
          IllegalArgumentException _,
          ForbiddenException _,
          UnsupportedOperationException _ ->
          true;
      // The library has no types for these, and keeps the status only in its message.
      case RESTException _ ->
          String.valueOf(failure.getMessage()).matches("(?s).*?\\(code: 4(05|06|22),.*");
      default -> false;
    };
  }

  void countSetback(RuntimeException failure) {
    PermacodeException explained = catalog.explain("commit to " + target, failure);
    if (failure instanceof PermacodeException
        || explained.kind() == PermacodeException.Kind.DENIED) {
      throw explained;
    }
    countSetback(catalog.wordsOf(failure));
  }

  void countSetback(String cause) {
    if (++setbacks == MOST_TRIES) {
      throw givingUp(setbacks, cause);
    }
  }

  void countLostRace() {
    if (++lostRaces == MOST_LOST_RACES) {
      throw givingUp(lostRaces, "another program or run changed it meanwhile");
    }
  }

  private PermacodeException givingUp(int tries, String cause) {
    return PermacodeException.unavailable(
        ("%d tries in a row did not bring %s up to date, as far as is known. The last ended so:"
                + " %s. It is safe to run the command again.")
            .formatted(tries, target, cause));
  }
}
