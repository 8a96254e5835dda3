package dev.permacode.server.witness;

/**
 * Where a dictionary has left a history that the witness knows, and has then given a code that may
 * be another string's there.
 *
 * @param version the last that is safe to read
 * @param isFinal whether the other has that code. No resume mends that, since it takes none away.
 */
public record Fork(long version, boolean isFinal, String advice) {
  private static final String WAY_ON =
      " save this dictionary's confirmed versions in a new folder with 'permacode backup --stopped'. Then drop it, restore that backup, and resume it with --after.";

  static Fork of(String name, long version, long code) {
    return new Fork(
        version,
        true,
        ("These folders can't go on with '%1$s'. After version %2$d they gave code %3$d, which the"
                + " witness shows that another history may have confirmed for another string. Stop every"
                + " node, and put back that history's folders, or a backup of version %2$d or earlier.")
            .formatted(name, version, code));
  }

  static Fork withRival(String name, long version, long code, boolean isFinal) {
    String cause =
        "After version %2$d a load that was never confirmed took code %3$d of '%1$s', while another cluster had gone on with the same dictionary."
            .formatted(name, version, code);
    return new Fork(
        version,
        isFinal,
        cause
            + (isFinal
                ? " That one may have given the code to another string, so this one can't be resumed. If the other is in use, drop this one. Otherwise"
                    + WAY_ON
                : " Use that one and drop this, or take the dictionary back with 'permacode resume %s --after CODE'."
                    .formatted(name)));
  }

  /** For one that a relative's entry tells of. */
  Fork toldBy(String entry) {
    return new Fork(
        version,
        isFinal,
        advice
            + " It ran at other addresses (see %s in the witness). To go on here instead, stop it for good, and"
                .formatted(entry)
            + WAY_ON);
  }

  /** Of two in one dictionary. */
  public Fork orWorse(Fork other) {
    Fork worse = (isFinal == other.isFinal ? version <= other.version : isFinal) ? this : other;
    return new Fork(Math.min(version, other.version), worse.isFinal, worse.advice);
  }
}
