package dev.permacode.server.witness;

/**
 * Where a dictionary has left a history that the witness knows, and has then given a code that may
 * be another string's there.
 *
 * @param version the last that is safe to read
 * @param isFinal whether the other has that code. No resume mends that, since it takes none away.
 */
public record Fork(long version, boolean isFinal, String advice) {
  static Fork of(String name, long version, long code) {
    return new Fork(
        version,
        true,
        ("These folders can't go on with '%1$s'. After version %2$d they gave code %3$d, which the"
                + " witness shows that another history may have confirmed for another string. Stop every"
                + " node, and put back that history's folders, or a backup of version %2$d or earlier.")
            .formatted(name, version, code));
  }

  static Fork withRival(String name, long version, long code, String entry, boolean isFinal) {
    return new Fork(
        version,
        isFinal,
        ("After version %2$d a load that was never confirmed took code %3$d of '%1$s', while another"
                + " cluster had gone on with the same dictionary. Use that one, and drop this. Only if"
                + " nobody keeps the other's codes, drop it there, or move %4$016x-* out of the witness if"
                + " its cluster is gone. Then resume this one.")
            .formatted(name, version, code, WitnessFiles.clusterOf(entry)));
  }

  /** For one that a relative's entry tells of. */
  Fork toldBy(String entry) {
    return new Fork(
        version,
        isFinal,
        advice
            + " It ran at other addresses. Only if it was a copy whose codes nobody keeps, stop it for good, and move %s out of the witness."
                .formatted(entry));
  }

  /** Of two in one dictionary. */
  public Fork orWorse(Fork other) {
    Fork worse = (isFinal == other.isFinal ? version <= other.version : isFinal) ? this : other;
    return new Fork(Math.min(version, other.version), worse.isFinal, worse.advice);
  }
}
