package dev.permacode.simulator.checks;

import dev.permacode.client.Erasure;
import dev.permacode.client.Import;
import dev.permacode.client.LoadResult;
import dev.permacode.core.strings.Codes;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Ledger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Promise 5. A version is one whole load, with one run of each part in every shard, and a writer is
 * told the truth about it.
 */
public final class WholeLoads extends Check {
  private final List<Ledger.Input> refused = new ArrayList<>();

  WholeLoads(Cluster cluster, Ledger ledger) {
    super(cluster, ledger);
  }

  @Override
  public void committed(Ledger.Entry entry) {
    if (!ledger.endsWith(entry)) {
      return;
    }
    String id = entry.recorded().loadId();
    require(
        ledger.find(id).orElseThrow().recorded().equals(entry.recorded()),
        () -> id + " was committed twice");
    for (int part = 0; part < entry.inputs().size(); part++) {
      Ledger.Input input = entry.inputs().get(part);
      require(
          (input.isImport() || input.loadId().equals(id))
              && input.part() == part
              && input.parts() == entry.inputs().size(),
          () -> id + " was committed without one run of each part");
    }
    long version = entry.recorded().version();
    require(
        ledger.isHeldAt(version) || !ledger.isHeldAt(version - 1),
        () -> id + " was committed after an import, with no resume");
    int[] expected = new int[cluster.settings.shards()];
    entry.added().forEach(value -> expected[ledger.shardOf(value)]++);
    int[] counts = new int[expected.length];
    for (int index = 0; index < entry.commit().shards().length; index++) {
      counts[entry.commit().shards()[index]] = entry.commit().counts()[index];
    }
    require(
        Arrays.equals(counts, expected),
        () ->
            "%s added %s to the shards, and should have added %s"
                .formatted(id, Arrays.toString(counts), Arrays.toString(expected)));
    refused.forEach(this::requireLeftOut);
  }

  public void checkSaved(Ledger.Input input, LoadResult result) {
    require(
        ledger
            .find(input.loadId())
            .filter(entry -> entry.recorded().version() == result.version())
            .filter(
                entry -> entry.size() == result.size() && entry.added().size() == result.added())
            .isPresent(),
        () -> "a writer was told of " + result + ", which the catalog doesn't have");
    require(!lacksSomething(input), () -> input.loadId() + " was called saved, but lacks strings");
  }

  public void checkErased(List<String> values, long foundIn, Erasure erasure) {
    List<String> found =
        values.stream()
            .distinct()
            .filter(value -> ledger.code(value, foundIn) != Codes.NONE)
            .toList();
    require(
        found.size() == erasure.count()
            && found.stream().allMatch(value -> ledger.isErased(value, erasure.version())),
        () -> "version " + erasure.version() + " was said to erase values that it does not");
  }

  public void checkImported(Ledger.Input input, Import.Result result) {
    require(
        result.version() <= ledger.latest()
            && ledger.size(result.version()) == result.size()
            && input.codes().entrySet().stream()
                .allMatch(pair -> ledger.code(pair.getKey(), result.version()) == pair.getValue()),
        () -> "an importer was told of " + result + ", which lacks its pairs");
  }

  /** The writer was told for certain that its run was not committed. */
  public void checkRefused(Ledger.Input input) {
    refused.add(input);
    requireLeftOut(input);
  }

  /** The writer was told that the load was committed with other input than its own. */
  public void checkOutrun(Ledger.Input input) {
    require(
        ledger.find(input.loadId()).isPresent() && lacksSomething(input),
        () -> "a writer of " + input.loadId() + " was wrongly told that strings are missing");
  }

  public void checkWaited(boolean waited) {
    require(waited, () -> "a load was committed while a shard had no majority");
  }

  private boolean lacksSomething(Ledger.Input input) {
    long version = ledger.find(input.loadId()).orElseThrow().recorded().version();
    return input.rows().stream()
        .anyMatch(row -> row != null && ledger.code(row, version) == Codes.NONE);
  }

  private void requireLeftOut(Ledger.Input input) {
    require(
        ledger.entries().stream().noneMatch(entry -> entry.inputs().contains(input)),
        () -> input.writer() + " was told that its run had failed, and the run is committed");
  }
}
