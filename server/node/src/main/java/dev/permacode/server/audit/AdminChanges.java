package dev.permacode.server.audit;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Reply;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * What the audit log says of an admin's requests. Rules and messages may quote values, so it has
 * neither.
 */
final class AdminChanges {
  /** What was asked for. */
  record Asked(String action, AuditLine details) {}

  private AdminChanges() {}

  /** Empty for a request that changes nothing, or is a load's. */
  static Optional<Asked> of(CatalogRequest<?> request, LongFunction<String> names) {
    LongFunction<AuditLine> about = id -> named(names.apply(id));
    return Optional.ofNullable(
        switch (request) {
          case CatalogRequest.Create it ->
              new Asked(
                  "create",
                  named(it.spec().name())
                      .with("shards", it.spec().shards())
                      .with("replicas", it.spec().replicas()));
          case CatalogRequest.Alter it -> new Asked("alter", about.apply(it.dictionary()));
          case CatalogRequest.Rename it ->
              new Asked("rename", about.apply(it.dictionary()).with("to", it.name()));
          case CatalogRequest.Drop it -> new Asked("drop", named(it.name()));
          case CatalogRequest.Replace it ->
              new Asked("replace", named(it.name()).with("with", names.apply(it.copy())));
          case CatalogRequest.HoldLoads it -> new Asked("hold", about.apply(it.dictionary()));
          case CatalogRequest.OldSideStopped it ->
              new Asked("old-side-stopped", about.apply(it.dictionary()));
          case CatalogRequest.PlanImport it ->
              new Asked("import", about.apply(it.dictionary()).with("values", it.plan().count()));
          case CatalogRequest.Erase it ->
              new Asked(
                  "erase",
                  about
                      .apply(it.dictionary())
                      .with("values", it.positions().length)
                      .with("purge_within_seconds", it.purgeWithinMillis() / 1000));
          case CatalogRequest.NoteBackup it ->
              new Asked("backup-done", about.apply(it.dictionary()));
          case CatalogRequest.BeginRestore it ->
              new Asked(
                  "restore",
                  named(it.spec().name())
                      .with("version", it.target().version())
                      .with("highest_code", it.target().size())
                      .with("erase_again", it.eraseAgain()));
          case CatalogRequest.ContinueRestore it ->
              new Asked("restore-done", about.apply(it.dictionary()));
          case CatalogRequest.Resume it ->
              new Asked(
                  "resume",
                  named(it.name())
                      .with("after", it.after())
                      .with("old_rule", it.oldRule())
                      .with("erase_again", it.eraseAgain()));
          case CatalogRequest.Drain it ->
              new Asked("drain", AuditLine.EMPTY.with("node", it.node()));
          case CatalogRequest.DoWithout it ->
              new Asked(
                  "resume",
                  AuditLine.EMPTY.with(
                      "without",
                      it.voters().stream().map(Object::toString).collect(Collectors.joining(","))));
          case CatalogRequest.Init _ -> new Asked("init", AuditLine.EMPTY);
          case CatalogRequest.Upgrade _ -> new Asked("upgrade", AuditLine.EMPTY);
          default -> null;
        });
  }

  private static AuditLine named(String dictionary) {
    return AuditLine.EMPTY.with("dictionary", dictionary);
  }

  /** How it ended. Empty if the answer only has the caller ask again, here or elsewhere. */
  static Optional<AuditLine> outcomeOf(CatalogRequest<?> request, Reply reply) {
    AuditLine ok = AuditLine.EMPTY.with("outcome", "ok");
    return switch (reply) {
      case Reply.Failure it -> Optional.of(failure(it.kind(), it.isAfterChange()));
      // A voter that takes an operator's word has no leader yet.
      case Reply.Elsewhere _ ->
          Optional.of(AuditLine.EMPTY.with("outcome", "unknown")).filter(_ -> givesAWord(request));
      case Reply.Heeded it -> Optional.of(ok).filter(_ -> it.token() == 0);
      case Reply.Resumed it -> Optional.of(ok).filter(_ -> it.token() == 0);
      case Reply.Restoring it -> Optional.of(ok).filter(_ -> it.waitingFor().isEmpty());
      case LoadState.Committed it ->
          Optional.of(AuditLine.EMPTY.with("version", it.version().version()).then(ok));
      default -> Optional.of(ok);
    };
  }

  private static boolean givesAWord(CatalogRequest<?> request) {
    return request instanceof CatalogRequest.Resume resume && resume.token() != 0;
  }

  static AuditLine failure(PermacodeException.Kind kind, boolean isAfterChange) {
    return AuditLine.EMPTY.with(
        "outcome", isAfterChange ? "unknown" : kind.name().toLowerCase(Locale.ROOT));
  }
}
