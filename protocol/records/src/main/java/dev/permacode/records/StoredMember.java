package dev.permacode.records;

import dev.permacode.core.protocol.Member;
import dev.permacode.core.wire.Tag;

/** A {@link Member} on disk. */
public record StoredMember(
    @Tag(1) int id,
    @Tag(2) StoredAddress address,
    @Tag(3) String rack,
    @Tag(4) boolean draining,
    @Tag(value = 5, since = 5) long ticket,
    @Tag(value = 840, since = 6) long process) {
  public static StoredMember of(Member member) {
    return new StoredMember(
        member.id(),
        StoredAddress.of(member.address()),
        member.rack(),
        member.draining(),
        member.ticket(),
        member.process());
  }

  public Member toMember() {
    return new Member(id, address.toAddress(), rack, draining, ticket, process);
  }
}
