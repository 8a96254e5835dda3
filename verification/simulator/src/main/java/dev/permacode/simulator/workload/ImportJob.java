package dev.permacode.simulator.workload;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Import;
import dev.permacode.client.Origin;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Ledger;
import dev.permacode.simulator.world.SimProcess;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An operator who imports pairs and then resumes, and tries each again until it is done. The values
 * are those that loads are given too, and the new codes follow what the dictionary has at that
 * time.
 */
final class ImportJob extends OperatorJob {
  private boolean imported;

  ImportJob(Workload workload) {
    super(workload);
  }

  @Override
  boolean attempt(SimProcess operator, Permacode client) {
    imported = imported || tryImport(operator, client.dictionary(ledger.dictionary));
    if (imported) {
      operator.sleep(chance.millis(1, 2_000));
      client.resume(ledger.dictionary);
    }
    return imported;
  }

  private boolean tryImport(SimProcess operator, Dictionary dictionary) {
    int base = ledger.latest();
    boolean hasGaps = chance.oneIn(2);
    List<@Nullable String> rows = workload.values.rows();
    Ledger.Input input =
        new Ledger.Input(operator.name(), "an import", 0, 1, rows, codesFor(rows, hasGaps));
    cluster.truth.give(input);
    cluster.world.log(
        operator.name(), () -> "imports " + rows.size() + " rows after version " + base);
    try (Import pairs = dictionary.beginImport(Reading.DEFAULT)) {
      Import.Pairs stream = pairs.newStream(Origin.UNNAMED);
      stream.add(
          Strings.of(rows),
          new Codes(
              rows.stream()
                  .mapToLong(row -> input.codes().getOrDefault(row, Codes.NONE))
                  .toArray()));
      stream.end();
      pairs.check(hasGaps);
      Import.Result result = pairs.commit();
      workload.checks.loads().checkImported(input, result);
      cluster.coverage.reachIf(result.added() > 0, Case.IMPORT_COMMITTED);
      cluster.coverage.reachIf(result.retired() > 0, Case.IMPORT_WITH_GAPS);
      // Only a new version makes its earlier tries' late requests harmless.
      return result.added() > 0;
    } catch (PermacodeException failure) {
      if (failure.kind() != PermacodeException.Kind.OUTCOME_UNKNOWN) {
        workload.checks.loads().checkRefused(input);
      }
      failure.rethrowUnless(PermacodeException.Kind.INVALID);
      if (ledger.latest() == base && !failure.getMessage().contains("called off")) {
        throw failure;
      }
      cluster.coverage.reach(Case.IMPORT_OVERTAKEN);
      return false;
    }
  }

  private Map<String, Long> codesFor(List<@Nullable String> rows, boolean hasGaps) {
    Map<String, Long> codes = new LinkedHashMap<>();
    long last = ledger.size(ledger.latest());
    for (String row : rows) {
      if (row != null && !codes.containsKey(row)) {
        long known = ledger.code(row, ledger.latest());
        if (known == Codes.NONE) {
          last += hasGaps && chance.oneIn(30) ? chance.between(2, 6) : 1;
        }
        codes.put(row, known == Codes.NONE ? last : known);
      }
    }
    return codes;
  }
}
