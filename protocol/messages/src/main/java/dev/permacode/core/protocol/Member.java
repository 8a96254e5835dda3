package dev.permacode.core.protocol;

import dev.permacode.core.env.Address;

/** A node of the cluster. Its id is its place in the list of members, and is never reused. */
public record Member(int id, Address address, String rack, boolean draining) {
  @Override
  public String toString() {
    return "node " + address;
  }
}
