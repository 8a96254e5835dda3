package dev.permacode.cli.commands;

import dev.permacode.core.env.Address;
import dev.permacode.pipeline.support.UsageException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The names under which a server's HTTP port answers without TLS. */
final class HttpNames {
  @Option(
      names = "--http-name",
      paramLabel = "NAME",
      description = "A further name by which the HTTP port may be called without TLS. Repeatable.")
  List<String> given = new ArrayList<>();

  /** With that of the server's other port. */
  List<String> with(Address own) {
    for (String name : given) {
      UsageException.check(
          name.matches("[\\w.-]+"),
          "--http-name takes one host name, such as codes.example.com, with no port or wildcard.");
    }
    return Stream.concat(Stream.of(own.host()), given.stream()).toList();
  }
}
