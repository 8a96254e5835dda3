package dev.permacode.gateway.flight;

import dev.permacode.client.Assigned;
import dev.permacode.client.BulkEncoder;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Meter;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Role;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnReader;
import dev.permacode.gateway.arrow.ColumnWriter;
import dev.permacode.gateway.service.Assigners;
import dev.permacode.gateway.service.CallBudget;
import dev.permacode.gateway.service.Dictionaries;
import dev.permacode.gateway.service.Fields;
import dev.permacode.gateway.service.Request;
import dev.permacode.web.Gate;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Load, encode and decode of a stream. Each reads all of its rows before it sends anything, since
 * most clients write everything before they read.
 */
public final class BulkCalls {
  private final Scheduler scheduler = new SystemScheduler();
  private final Dictionaries dictionaries;
  private final Assigners assigners;
  private final CallBudget budget;
  private final Disk spill;
  private final int lanes;
  private final Meter meter;

  public BulkCalls(
      Dictionaries dictionaries,
      Assigners assigners,
      CallBudget budget,
      ClientOptions options,
      Meter meter) {
    this.meter = meter;
    this.dictionaries = dictionaries;
    this.assigners = assigners;
    this.budget = budget;
    this.spill = new LocalDisk(options.spillFolder());
    this.lanes = budget.lanes(scheduler.parallelism());
  }

  void answer(Exchange exchange, Optional<Identity> caller, Gate.Pass turn) {
    // Every role may read. Without TLS, whoever is let in may also load.
    Role role = caller.map(Identity::role).orElse(Role.LOAD);
    Fields fields = new Fields(exchange.command());
    String op = fields.requiredText("op");
    Runnable call =
        switch (op) {
          case "load" -> {
            role.require(Role.LOAD);
            yield () -> load(fields.whole(Request.Load::bulk), exchange);
          }
          case "get_or_assign" -> {
            role.require(Role.LOAD);
            yield () -> getOrAssign(fields.whole(Request.Assign::of), exchange, caller, turn);
          }
          case "encode" -> () -> encode(fields.whole(Request.Encode::of), exchange);
          case "decode" -> () -> decode(fields.whole(Request.Decode::of), exchange);
          default ->
              throw PermacodeException.invalid(
                  "\"op\" must be \"load\", \"get_or_assign\", \"encode\" or \"decode\".");
        };
    fields.within(caller.map(Identity::limits).orElse(Limits.NONE), op);
    meter.measure(
        "flight_" + op,
        () -> {
          call.run();
          return op;
        });
  }

  private void load(Request.Load request, Exchange exchange) {
    try (Load load = dictionaries.named(request.dictionary()).begin(request.options())) {
      ValueRows rows = new ValueRows(scheduler, lanes);
      try {
        rows.read(column(exchange, BulkCalls::refuseCodes), load::newStream);
      } catch (PermacodeException failure) {
        if (failure.kind() == PermacodeException.Kind.INVALID) {
          load.refuse(failure.getMessage());
        }
        throw failure;
      }
      exchange.checkCommitAsked();
      LoadResult result = load.commit();
      exchange.send(ColumnWriter.codeSchema(result.mark(), dictionaries.report(request, result)));
      if (request.options().wantCodes()) {
        rows.sendCodes(exchange::send);
      }
    }
  }

  private void getOrAssign(
      Request.Assign request, Exchange exchange, Optional<Identity> caller, Gate.Pass turn) {
    Strings values = readFew(column(exchange, BulkCalls::refuseCodes));
    exchange.checkCommitAsked();
    Assigned assigned = assigners.getOrAssign(caller, request, values, turn);
    exchange.send(ColumnWriter.codeSchema(assigned.mark(), dictionaries.report(request, assigned)));
    exchange.send(ColumnWriter.batch(assigned.codes()));
  }

  private static Strings readFew(ColumnReader column) {
    Strings values = new Strings();
    column.readValues(values);
    if (column.readValues(new Strings())) {
      throw PermacodeException.invalid(
          "A get_or_assign takes up to 32,768 rows and 2 MiB. Send fewer, or make it a load.");
    }
    return values;
  }

  private void encode(Request.Encode request, Exchange exchange) {
    Snapshot snapshot = dictionaries.at(request);
    try (BulkEncoder encoder = snapshot.bulkEncoder()) {
      ValueRows rows = new ValueRows(scheduler, lanes);
      rows.read(column(exchange, BulkCalls::refuseCodes), encoder::newStream);
      encoder.finish();
      if (!request.missesAreNull()) {
        rows.requireCodes(snapshot);
      }
      exchange.send(
          ColumnWriter.codeSchema(
              snapshot.mark(), dictionaries.report(request, snapshot, rows.invalid())));
      rows.sendCodes(exchange::send);
    }
  }

  private static void refuseCodes(Mark mark) {
    throw PermacodeException.invalid(
        "The column holds codes already, of the dictionary %s. Send the column of values."
            .formatted(mark.dictionary()));
  }

  private void decode(Request.Decode request, Exchange exchange) {
    Snapshot snapshot = dictionaries.at(request.pin());
    try (Spool spool = new Spool(scheduler, spill, new Budget(budget.keptBytes()))) {
      CodeRows rows = new CodeRows(snapshot, request.binary(), scheduler, lanes, exchange::send);
      ColumnReader codes = column(exchange, mark -> snapshot.checkMark(mark, "the column"));
      request.pin().mark().ifPresent(codes::addMark);
      rows.read(codes, spool);
      exchange.send(
          ColumnWriter.valueSchema(request.binary(), dictionaries.report(request.pin(), snapshot)));
      rows.sendValues();
    }
  }

  private ColumnReader column(Exchange exchange, Consumer<Mark> marks) {
    return new ColumnReader(exchange::receive, budget.messageBytes(), marks);
  }
}
