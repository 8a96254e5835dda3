package dev.permacode.bench.data;

import java.util.List;
import java.util.Locale;

/** What the ids look like, and how lopsided the traffic is. */
public enum Workload {
  /** Random UUIDs as text. */
  STANDARD(0),
  /** Ids of many kinds, a placeholder on a tenth of the rows, and files of very uneven size. */
  MIXED(0.1),
  /** The same in files of one size, as when each machine has one of its own. */
  MIXED_EVEN(0.1),
  /** UUIDs, one of them on half of the rows. */
  HOT_ID(0.5),
  /** One 100-byte prefix before every UUID. */
  PREFIX(0),
  /** Random letters and digits, as long as {@link #PREFIX}'s ids. */
  ORDINARY_136(0),
  /** 72-byte ids that all have the same {@link String#hashCode}. */
  EQUAL_HASHCODE(0),
  /** Random letters and digits, as long as {@link #EQUAL_HASHCODE}'s ids. */
  ORDINARY_72(0),
  /** Integers of up to 11 digits, as text. */
  INTEGER(0),
  /** URLs of 280 to 320 bytes. */
  URL(0),
  /** UUIDs, of which an hour has only 1,000, and none new. */
  FEW(0);

  private final double hotShare;

  Workload(double hotShare) {
    this.hotShare = hotShare;
  }

  /** The share of an hour's rows that carry id 0. */
  double hotShare() {
    return hotShare;
  }

  /** Options of create. The mixed ids have digests of 32 digits, which might be their UUIDs. */
  public List<String> rule() {
    return this == MIXED || this == MIXED_EVEN ? List.of("--as", "bytes") : List.of();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
