package dev.permacode.testkit;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which right each operation needs, as docs/security.md has it. The tests of every port try each
 * {@link Holder} against this one table.
 */
public final class Rights {
  /** The dictionary that operations are to be tried on. */
  public static final String DICTIONARY = "a";

  /** A port's own names for its operations. */
  public enum Port {
    NODE,
    WORKER,
    GATEWAY,
    MONITOR
  }

  /** What {@code --dictionary} must allow. */
  private enum Scope {
    NOTHING,
    ONE,
    ALL
  }

  private record Row(Role role, Scope scope, boolean decodes, Port port, String operations) {}

  private static final List<Row> TABLE =
      """
      READ  NOTHING -       NODE    ListDictionaries Status Probe
      READ  NOTHING -       MONITOR / /metrics
      READ  ONE     -       NODE    Describe Revision Latest ListVersions Locate Encode
      READ  ONE     -       GATEWAY encode
      READ  ONE     decodes NODE    Decode ReadLabels
      READ  ONE     decodes GATEWAY decode
      LOAD  NOTHING -       WORKER  Join End Cancel Fetch ReadBitmaps FinishOwn
      LOAD  ONE     -       NODE    Begin Report Queue Survey Withdraw Offer Resolve Bundle Assign
      LOAD  NOTHING -       NODE    AskJoiner
      LOAD  ONE     -       GATEWAY load get_or_assign
      LOAD  ONE     -       WORKER  Deliver WriteCodes Encode Assemble ReadOwn ChooseOwn FailOwn
      LOAD  ONE     decodes WORKER  Decode
      ADMIN ONE     -       NODE    Create Alter Rename Drop Replace HoldLoads PlanImport Erase CheckErased Resume
      ADMIN ONE     -       NODE    Verify ListFiles CheckFile ListErasedCodes CheckErasedPairs
      ADMIN ONE     -       NODE    ReadRecords NoteBackup BeginRestore ContinueRestore Feed
      ADMIN ONE     -       WORKER  ReadPairs
      ADMIN ONE     decodes NODE    Salvage
      ADMIN ALL     -       NODE    Drain Init DoWithout Upgrade OldSideStopped
      ADMIN ALL     decodes WORKER  BackUp RewriteBackup Feed
      """
          .lines()
          .map(line -> line.split(" +", 5))
          .map(
              cell ->
                  new Row(
                      Role.valueOf(cell[0]),
                      Scope.valueOf(cell[1]),
                      cell[2].equals("decodes"),
                      Port.valueOf(cell[3]),
                      cell[4]))
          .toList();

  private Rights() {}

  /** A client's credential. */
  public record Holder(Role role, Limits limits) {
    /** It must be refused all others. */
    public List<String> allowedAt(Port port) {
      return TABLE.stream()
          .filter(row -> row.port == port && may(row))
          .flatMap(row -> Stream.of(row.operations.split(" ")))
          .toList();
    }

    private boolean may(Row row) {
      return role.compareTo(row.role) >= 0
          && !(row.decodes && limits.noDecode())
          && (row.scope == Scope.NOTHING
              || limits.dictionaries().isEmpty()
              || (row.scope == Scope.ONE && limits.dictionaries().contains(DICTIONARY)));
    }
  }

  /** Every role with every limit. */
  public static List<Holder> holders() {
    List<Holder> all = new ArrayList<>();
    for (Role role : List.of(Role.READ, Role.LOAD, Role.ADMIN)) {
      for (List<String> names : List.of(List.<String>of(), List.of(DICTIONARY), List.of("other"))) {
        all.add(new Holder(role, new Limits(names, false)));
        all.add(new Holder(role, new Limits(names, true)));
      }
    }
    return all;
  }

  public static boolean isLetThrough(Runnable check) {
    try {
      check.run();
      return true;
    } catch (PermacodeException refusal) {
      refusal.rethrowUnless(PermacodeException.Kind.DENIED);
      return false;
    }
  }
}
