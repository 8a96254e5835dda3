package dev.permacode.records;

import dev.permacode.core.env.Address;
import dev.permacode.core.wire.Tag;

/** An {@link Address} on disk. */
public record StoredAddress(@Tag(1) String host, @Tag(2) int port) {
  public static StoredAddress of(Address address) {
    return new StoredAddress(address.host(), address.port());
  }

  public Address toAddress() {
    return new Address(host, port);
  }
}
