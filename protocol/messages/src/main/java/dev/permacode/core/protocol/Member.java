package dev.permacode.core.protocol;

import dev.permacode.core.env.Address;
import dev.permacode.core.wire.Tag;

/**
 * A node of the cluster. Its id is its place in the list of members, and is never reused.
 *
 * @param ticket that of the empty folder which last took the id, or 0
 */
public record Member(
    @Tag(1) int id,
    @Tag(2) Address address,
    @Tag(3) String rack,
    @Tag(4) boolean draining,
    @Tag(Tag.SKIPPABLE) long ticket) {
  public Member(int id, Address address, String rack, boolean draining) {
    this(id, address, rack, draining, 0);
  }

  @Override
  public String toString() {
    return "node " + address;
  }
}
