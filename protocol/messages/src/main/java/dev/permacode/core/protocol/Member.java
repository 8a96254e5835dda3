package dev.permacode.core.protocol;

import dev.permacode.core.env.Address;
import dev.permacode.core.wire.Tag;

/**
 * A node of the cluster. Its id is its place in the list of members, and is never reused.
 *
 * @param ticket that of the empty folder which last took the id, or 0
 * @param process the random name of the one that last joined under the id, or 0. No other may
 *     answer for it (R10).
 */
public record Member(
    @Tag(1) int id,
    @Tag(2) Address address,
    @Tag(3) String rack,
    @Tag(4) boolean draining,
    @Tag(Tag.SKIPPABLE) long ticket,
    @Tag(Tag.SKIPPABLE + 40) long process) {
  public Member(int id, Address address, String rack, boolean draining) {
    this(id, address, rack, draining, 0, 0);
  }

  public Member at(Address other) {
    return new Member(id, other, rack, draining, ticket, process);
  }

  public Member drained() {
    return new Member(id, address, rack, true, ticket, process);
  }

  @Override
  public String toString() {
    return "node " + address;
  }
}
