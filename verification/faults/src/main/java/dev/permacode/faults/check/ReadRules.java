package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Decoded;
import dev.permacode.faults.check.Event.Encoded;
import dev.permacode.faults.check.Event.Listed;
import dev.permacode.faults.check.Event.Operation;
import dev.permacode.faults.check.Event.Pinned;
import dev.permacode.faults.check.Violation.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Every answer to a reader is what the ledger gives at that reader's version. */
record ReadRules(Ledger ledger, Findings findings) {
  /** The version that a read saw, or -1 if this is not a read that saw one. */
  static long versionSeen(Operation operation) {
    return switch (operation) {
      case Pinned read -> read.version();
      case Encoded read -> read.version();
      case Event.Assigned read -> read.version();
      case Decoded read -> read.version();
      case Listed read -> read.versions().size();
      default -> -1;
    };
  }

  void check(Operation operation) {
    long version = versionSeen(operation);
    if (version > ledger.newest()) {
      findings.add(Rule.SAVED, "version", version, "was read, and is lost", operation.call());
      return;
    }
    String difference =
        switch (operation) {
          case Pinned read when read.size() != ledger.size(version) ->
              "version " + version + " had the size " + read.size();
          case Listed read
              when !read.versions().equals(ledger.versions().subList(0, (int) version)) ->
              "the list of versions changed afterwards";
          case Encoded read -> ledger.difference(read.values(), read.codes(), version);
          case Decoded read -> difference(read);
          case Event.Assigned read when version >= 0 ->
              ledger.holdsAll(read.values(), version)
                  ? ledger.difference(read.values(), read.codes(), version)
                  : "assigned strings are not in version " + version;
          default -> null;
        };
    if (difference != null) {
      findings.add(Rule.PINNED, difference, operation.call());
    }
  }

  private @Nullable String difference(Decoded read) {
    List<@Nullable String> right = new ArrayList<>();
    read.codes().forEach(code -> right.add(ledger.value(code, read.version())));
    return Objects.equals(read.values(), right.contains(null) ? null : right)
        ? null
        : "version %d decoded %s as %s, not %s"
            .formatted(read.version(), read.codes(), read.values(), right);
  }
}
