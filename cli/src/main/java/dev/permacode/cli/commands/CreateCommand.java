package dev.permacode.cli.commands;

import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.values.Rule;
import dev.permacode.pipeline.support.UsageException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Make an empty dictionary.")
final class CreateCommand extends DictionaryCommand {
  @Option(names = "--shards", paramLabel = "S", description = "Default: by the cluster's size.")
  @Nullable Integer shards;

  @Option(names = "--replicas", paramLabel = "R", description = "Default: ${DEFAULT-VALUE}.")
  int replicas = DictionaryOptions.defaults().replicas();

  @Mixin RuleOptions rule = new RuleOptions();

  @Option(names = "--test-seed", hidden = true)
  @Nullable Long seed;

  @Option(names = "--test-hash-bits", hidden = true)
  int hashBits = DictionaryOptions.defaults().hashBits();

  @Option(names = "--test-first-code", hidden = true)
  long firstCode = DictionaryOptions.defaults().firstCode();

  record Report(String dictionary, String identity, int shards, int replicas) {}

  @Override
  void checkUsage() {
    UsageException.check(shards == null || shards > 0, "--shards must be at least 1.");
    UsageException.check(replicas > 0, "--replicas must be at least 1.");
  }

  @Override
  boolean reportsAChange() {
    return true;
  }

  @Override
  void run(Permacode permacode) {
    DictionaryOptions options =
        new DictionaryOptions(
            shards == null ? DictionaryOptions.defaults().shards() : shards,
            replicas,
            seed == null ? OptionalLong.empty() : OptionalLong.of(seed),
            hashBits,
            firstCode,
            rule.applyTo(Rule.DEFAULT));
    Dictionary made = cluster.firstAnswer(() -> permacode.create(name, options));
    printer.print(
        new Report(name, made.identity(), made.shards(), made.replicas()),
        "Created %s (shards: %d, replicas: %d).".formatted(name, made.shards(), made.replicas()));
  }
}
