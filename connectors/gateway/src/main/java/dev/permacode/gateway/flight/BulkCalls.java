package dev.permacode.gateway.flight;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Meter;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.security.Role;
import dev.permacode.gateway.arrow.ColumnReader;
import dev.permacode.gateway.arrow.ColumnWriter;
import dev.permacode.gateway.service.Budget;
import dev.permacode.gateway.service.Dictionaries;
import dev.permacode.gateway.service.Fields;
import dev.permacode.gateway.service.Request;
import dev.permacode.gateway.service.Rules;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Load, encode and decode of a stream. Each reads all of its rows before it sends anything, since
 * most clients write everything before they read.
 */
public final class BulkCalls {
  private final Scheduler scheduler = new SystemScheduler();
  private final Dictionaries dictionaries;
  private final Budget budget;
  private final Disk spill;
  private final int lanes;
  private final Meter meter;

  public BulkCalls(Dictionaries dictionaries, Budget budget, ClientOptions options, Meter meter) {
    this.meter = meter;
    this.dictionaries = dictionaries;
    this.budget = budget;
    this.spill = new LocalDisk(options.spillFolder());
    this.lanes = budget.lanes(scheduler.parallelism());
  }

  void answer(Exchange exchange, Role caller) {
    Fields fields = new Fields(exchange.command());
    String op = fields.requiredText("op");
    Runnable call =
        switch (op) {
          case "load" -> {
            caller.require(Role.LOAD);
            yield () -> load(fields.whole(Request.Load::bulk), exchange);
          }
          case "encode" -> () -> encode(fields.whole(Request.Encode::of), exchange);
          case "decode" -> () -> decode(fields.whole(Request.Decode::of), exchange);
          default ->
              throw PermacodeException.invalid(
                  "\"op\" must be \"load\", \"encode\" or \"decode\".");
        };
    meter.measure(
        "flight_" + op,
        () -> {
          call.run();
          return op;
        });
  }

  private void load(Request.Load request, Exchange exchange) {
    try (Load load = dictionaries.named(request.dictionary()).begin(request.options());
        Spool nulls = spoolForNulls()) {
      ValueRows rows = new ValueRows(scheduler, lanes, nulls);
      rows.read(column(exchange), load::newStream);
      exchange.checkCommitAsked();
      LoadResult result = load.commit();
      exchange.send(ColumnWriter.codeSchema(dictionaries.report(request, result)));
      if (request.options().wantCodes()) {
        rows.sendCodes((_, _, _) -> {}, exchange::send);
      }
    }
  }

  private void encode(Request.Encode request, Exchange exchange) {
    Snapshot snapshot = dictionaries.at(request.pin());
    try (BulkEncoder encoder = snapshot.bulkEncoder();
        Spool nulls = spoolForNulls()) {
      ValueRows rows = new ValueRows(scheduler, lanes, nulls);
      rows.read(column(exchange), encoder::newStream);
      encoder.finish();
      exchange.send(ColumnWriter.codeSchema(dictionaries.report(request.pin(), snapshot)));
      rows.sendCodes(
          (firstIndex, codes, wereNull) -> {
            if (!request.missesAreNull()) {
              Rules.checkFound(firstIndex, codes, wereNull::get, snapshot);
            }
          },
          exchange::send);
    }
  }

  private void decode(Request.Decode request, Exchange exchange) {
    Snapshot snapshot = dictionaries.at(request.pin());
    try (Spool spool = new Spool(scheduler, spill, new AtomicLong(budget.keptBytes()))) {
      CodeRows rows = new CodeRows(snapshot, request.binary(), scheduler, lanes, exchange::send);
      rows.read(column(exchange), spool);
      exchange.send(
          ColumnWriter.valueSchema(request.binary(), dictionaries.report(request.pin(), snapshot)));
      rows.sendValues();
    }
  }

  private ColumnReader column(Exchange exchange) {
    return new ColumnReader(exchange::receive, budget.messageBytes());
  }

  private Spool spoolForNulls() {
    return new Spool(scheduler, spill, new AtomicLong(budget.messageBytes() / 4));
  }
}
