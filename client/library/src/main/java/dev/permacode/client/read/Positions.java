package dev.permacode.client.read;

import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.strings.Strings;
import java.util.List;
import java.util.Optional;

/** The two steps of decoding imported codes, for a caller that sorts very many between them. */
public final class Positions {
  private final Lookups lookups;
  private final Lineage version;

  public Positions(Lookups lookups, Lineage version) {
    this.lookups = lookups;
    this.version = version;
  }

  /** Any other code is its own position. */
  public boolean isImported(long code) {
    return version.importOf(code) != null;
  }

  /** The ranges of codes that have no position, since they are retired. */
  public List<Lineage.Resumption> resumptions() {
    return version.resumptions();
  }

  /** The ranges of codes that came with their values. Their gaps are retired too. */
  public List<Lineage.Import> imports() {
    return version.imports();
  }

  /** Those of the codes that have strings, rising. */
  public long[] inUse(long[] codes) {
    return lookups.inUse(version, codes);
  }

  /** Where the strings of these rising codes of the version are stored. */
  public long[] of(long[] codes) {
    return lookups.positionsOf(version, codes, codes.length);
  }

  /**
   * The strings of up to 65,536 distinct codes, or nothing if they exceed {@code maxBytes}. It
   * fails if a position has another code's.
   */
  public Optional<Strings> decode(long[] codes, long[] positions, long maxBytes) {
    return AnswerLimit.within(
        maxBytes, limit -> lookups.decodeAt(version, codes, positions, limit));
  }
}
