package dev.permacode.server.witness;

/**
 * Where a dictionary has left a history that the witness knows, and has then given a code that may
 * be another string's there. No resume mends that, since it takes no code away.
 *
 * @param version the last that is safe to read
 * @param code the lowest that may have two strings
 * @param relative the entry that tells of it, if that is from other addresses; or empty
 */
public record Fork(String name, long version, long code, String relative) {
  public Fork toldBy(String entry) {
    return new Fork(name, version, code, entry);
  }

  public String advice() {
    return ("These folders can't go on with '%1$s'. After version %2$d they gave code %3$d, which the"
                + " witness shows that another history may have confirmed for another string. Stop every"
                + " node, and put back that history's folders, or a backup of version %2$d or earlier.")
            .formatted(name, version, code)
        + (relative.isEmpty()
            ? ""
            : " It ran at other addresses. Only if it was a copy whose codes nobody keeps, stop it for good, and move %s out of the witness."
                .formatted(relative));
  }
}
