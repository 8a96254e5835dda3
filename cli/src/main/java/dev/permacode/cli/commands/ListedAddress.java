package dev.permacode.cli.commands;

import dev.permacode.core.env.Address;
import picocli.CommandLine.ITypeConverter;

/** An address as status lists it. A node that was missing when its cluster moved has port 0. */
final class ListedAddress implements ITypeConverter<Address> {
  @Override
  public Address convert(String text) {
    return text.endsWith(":0")
        ? new Address(Address.parse(text + "1").host(), 0)
        : Address.parse(text);
  }
}
