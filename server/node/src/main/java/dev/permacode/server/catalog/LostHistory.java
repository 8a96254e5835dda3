package dev.permacode.server.catalog;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import java.util.List;
import java.util.stream.Collectors;

/** What people are told when a dictionary may have lost versions. */
public final class LostHistory {

  /** The evidence for a dictionary that is created while no other can be resumed. */
  public static final String BORN_STOPPED =
      "It was created while every other dictionary was stopped or lost. Unless it takes the place of one that the catalog has lost, its highest code is 0. A restored backup can be resumed after its own size, and then stays held for an import.";

  /** The evidence for every dictionary, once an operator has had one go on without the witness. */
  public static final String WITNESS_REPLACED =
      "The cluster has done without the witness that it had, on an operator's word. If no disk was restored, run 'permacode resume --nothing-lost'.";

  static final String RESTORED =
      "It was restored from a backup, and more codes may have been given since that.";

  static final String ON_COPIES =
      "The catalog runs on copies of its folders, which may be old. If nothing was loaded since, run 'permacode resume --nothing-lost'.";

  private static final String STOPPED = "are stopped, so that no code is given out twice";

  private LostHistory() {}

  /** Whether a status tells of a dictionary that only an operator can open again. */
  public static boolean isToldIn(String problems) {
    return problems.contains(STOPPED);
  }

  public static String unfinishedRestore(String name) {
    return "'%s' is being restored. If that has stopped, run 'permacode restore' again, or drop it."
        .formatted(name);
  }

  public static String witnessBeside(String voters) {
    return "The witness is on the same file system as the catalog of %s. One snapshot would take both back, and confirmed codes could then be given again. Move the witness to storage of its own (docs/history.md)."
        .formatted(voters);
  }

  /** Refuses to resume below a code that is known to be in use. */
  public static void requireAbove(long highestSeen, String name, long after) {
    if (after < highestSeen) {
      throw PermacodeException.invalid(
          "A node or the witness has seen codes of '%s' up to %d. Resume after that code, or a higher one."
              .formatted(name, highestSeen));
    }
  }

  /**
   * A code below those that survive is not the highest in use. The message names no code that would
   * pass, since the least such would give the lost ones again.
   */
  public static void requireSizeCovered(
      CatalogRequest.Resume word, DictionarySpec spec, Head surviving) {
    if (!word.nothingLost()
        && word.after(surviving) < surviving.size()
        && surviving.size() > spec.emptyHead().size()) {
      throw PermacodeException.invalid(
          "%d is not the highest code of '%s': the surviving versions have higher ones, and lost versions may have added more. Give the largest size that any load of this dictionary has reported, or more. If no version is lost, run 'permacode resume --nothing-lost'."
              .formatted(word.after(), word.name()));
    }
  }

  public static PermacodeException ruleRefusal(
      String name, List<AlteredRule> lost, AlteredRule own) {
    return PermacodeException.invalid(
        """
        The catalog has lost an alter of '%1$s', and under the old rule an id could get a second code.
        %2$s
        The old rule: %3$s
        %4$s, resume %1$s with --after and --old-rule."""
            .formatted(
                name,
                lost.stream()
                    .map(it -> "The lost rule: " + show(it))
                    .collect(Collectors.joining("\n")),
                show(own),
                (lost.size() == 1
                        ? "Bring the lost one back with 'permacode alter %s', and resume again. To give it up"
                        : "Its histories and restores differ, so set the right rule with 'permacode alter %s'. Then, to give up the rest")
                    .formatted(name)));
  }

  /** Voters and the witness belong to the whole cluster. */
  public static void requireRightToGiveUp(String what, CatalogRequest.Resume word) {
    if (word.isLimited()) {
      throw PermacodeException.denied(
          "This would give up %s for every dictionary, and the credential given is only for some. Ask an admin of the whole cluster."
              .formatted(what));
    }
  }

  private static String show(AlteredRule rule) {
    return rule.options().isEmpty() ? "no options" : rule.options();
  }

  /** The evidence is a sentence that says how it is known. */
  public static PermacodeException refusal(
      String name, Head surviving, String evidence, boolean mayGoBack) {
    return new PermacodeException(
        Kind.HALTED,
        "Loads into '%s' %s. %s It survives up to version %d and code %d. %s"
            .formatted(
                name,
                STOPPED,
                evidence,
                surviving.version(),
                surviving.size(),
                nextStep(name, mayGoBack)));
  }

  /** For a catalog that has no dictionary to stop. */
  public static String withNoDictionary(String evidence) {
    return "New dictionaries %s. %s Put back the newest folders. Or give those up for good: create or restore a dictionary, and run 'permacode resume DICT --after CODE'."
        .formatted(STOPPED, evidence);
  }

  /** For a catalog that has no leader, and so names no dictionary. */
  public static String lastResort() {
    return "Failing that: " + nextStep("DICT", false);
  }

  /** Either step can lose data, and the command's help says how. */
  private static String nextStep(String name, boolean mayGoBack) {
    return "Read 'permacode resume --help'. Then %sgive up the rest for good with 'permacode resume %s --after CODE'."
        .formatted(mayGoBack ? "put back the newest catalog folders, or " : "", name);
  }
}
