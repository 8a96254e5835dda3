package dev.permacode.iceberg.mirror;

import static dev.permacode.iceberg.mirror.ModelCommand.BITMAP;
import static dev.permacode.iceberg.mirror.ModelCommand.DECODE;
import static dev.permacode.iceberg.mirror.ModelCommand.ENCODE;
import static dev.permacode.iceberg.mirror.ModelCommand.LOAD;
import static dev.permacode.iceberg.mirror.ModelLake.EVENTS;
import static dev.permacode.iceberg.mirror.ModelRow.CAMPAIGN;
import static dev.permacode.iceberg.mirror.ModelRow.DAY;
import static dev.permacode.iceberg.mirror.ModelRow.ID;
import static dev.permacode.iceberg.mirror.ModelRow.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.TableFields;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.mirror.Mirror.Options;
import dev.permacode.iceberg.mirror.Mirror.Result;
import dev.permacode.iceberg.mirror.TableRefusal.Reason;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.UnprocessableEntityException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What users are told and what a run costs, and cases that the model meets too seldom. */
class MirrorTest {
  private static final Options PLAIN = new Options(Long.MAX_VALUE, false, Set.of());
  private static final Options IN_STEPS = new Options(1, false, Set.of());
  private static final Options REBUILD = new Options(Long.MAX_VALUE, true, Set.of());

  private ModelLake lake;
  private BiConsumer<TableMetadata, Runnable> commits = (_, send) -> send.run();
  private Runnable whileMaking = () -> {};

  @BeforeEach
  void createThreeDays() throws Exception {
    lake = new ModelLake(true, new Random(1));
    PartitionSpec spec = PartitionSpec.builderFor(OtherPrograms.SCHEMA).identity("day").build();
    lake.catalog.createTable(EVENTS.identifier(), OtherPrograms.SCHEMA, spec);
    append(1, "a");
    append(2, "b");
    append(3, "c");
  }

  @AfterEach
  void close() throws Exception {
    lake.close();
  }

  private void append(int day, String user) {
    ModelRow row = new ModelRow(Map.of(ID, 1L, USER, user, DAY, day, CAMPAIGN, 1));
    lake.tables.append(lake.table(EVENTS), "main", List.of(row));
  }

  private Result run(ModelCommand command, Bound bound, Options options) {
    var catalog = new HookedCatalog(lake.catalog, () -> {}, commits);
    return command
        .mirror(catalog, () -> command.view(lake, bound, true, whileMaking), options)
        .run();
  }

  private Result run(ModelCommand command) {
    return run(command, Bound.ALL, PLAIN);
  }

  private static Bound since(int day) {
    return new Bound(DAY, day);
  }

  private Table target(ModelCommand command) {
    return lake.table(command.target());
  }

  private List<String> users(ModelCommand command) {
    return lake.tables.rows(target(command)).stream().map(ModelRow::user).toList();
  }

  private static void assertRefused(ThrowingCallable run, Reason reason, String... words) {
    TableRefusal refusal = catchThrowableOfType(TableRefusal.class, run);
    assertThat(refusal).hasMessageContainingAll(words);
    assertThat(refusal.reason()).isEqualTo(reason);
  }

  private Result catchUp(ModelCommand command, int reach, int bound) {
    return command
        .mirror(
            lake.catalog,
            () -> command.view(lake, since(bound), since(reach), true, () -> {}),
            PLAIN)
        .run();
  }

  @Test
  void daysThatHaveLeftTheBoundGainRowsAndLoseNone() {
    run(LOAD);
    run(BITMAP);
    lake.tables.deleteByCopying(lake.table(EVENTS), row -> row.user().equals("a"), List.of());
    catchUp(LOAD, 1, 3);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c");

    // A run that saw a lagging source doesn't end the catching up.
    catchUp(BITMAP, 1, 3);
    append(1, "late");
    run(LOAD);
    catchUp(BITMAP, 1, 3);
    assertThat(users(BITMAP)).containsExactlyInAnyOrder("a", "b", "c", "late");
  }

  @Test
  void aCopyIsRefusedIfWhatThoseDaysGainMayBeTheirOwnRowsAgain() {
    run(LOAD);
    append(2, "late");
    lake.tables.compact(lake.table(EVENTS), _ -> true);
    assertRefused(
        () -> catchUp(LOAD, 2, 3), Reason.CANNOT_CATCH_UP, ": day=2.", "a time as --since");
    run(LOAD, since(2), PLAIN);
    catchUp(LOAD, 1, 3);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c", "late");
  }

  @Test
  void soIsOneThatSawThoseRowsGoInAnEarlierRun() {
    run(LOAD);
    lake.tables.deleteByCopying(lake.table(EVENTS), row -> row.user().equals("b"), List.of());
    catchUp(LOAD, 2, 3);
    append(2, "b");
    assertRefused(() -> catchUp(LOAD, 2, 3), Reason.CANNOT_CATCH_UP, ": day=2.");
  }

  @Test
  void aKilledRunsWiderBoundRemovesNothingThatRetentionHasReachedSince() {
    append(1, "early");
    run(LOAD);
    append(2, "d");
    append(3, "e");
    whileMaking =
        () -> {
          throw new IllegalStateException("killed");
        };
    assertThatThrownBy(() -> run(LOAD, since(1), IN_STEPS)).hasMessage("killed");
    whileMaking = () -> {};
    lake.tables.deleteByCopying(lake.table(EVENTS), row -> row.user().equals("early"), List.of());
    run(LOAD, since(2), PLAIN);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("early", "a", "b", "c", "d", "e");
  }

  @Test
  void anotherTableOrDictionaryIsRefusedEvenWithRebuild() {
    lake.catalog.createTable(ENCODE.target().identifier(), OtherPrograms.SCHEMA);
    assertRefused(() -> run(ENCODE, Bound.ALL, REBUILD), Reason.ANOTHER_RECIPE, "did not make it");
    run(LOAD);
    lake.dictionary.importCopy();
    lake.dictionary.swapNames();
    assertRefused(() -> run(LOAD, Bound.ALL, REBUILD), Reason.ANOTHER_RECIPE, "dictionaries");
    lake.dictionary.swapNames();
    assertThat(run(LOAD)).isEqualTo(new Result(false, 0, 0, 0));
  }

  @Test
  void othersCompactionIsUndoneAndTheirChangesNeedLeave() {
    run(LOAD);
    lake.tables.compact(target(LOAD), task -> task.partition().get(0, Integer.class) == 1);
    assertThat(run(LOAD)).isEqualTo(new Result(true, 1, 1, 1));
    lake.tables.deleteByCopying(target(LOAD), row -> row.user().equals("b"), List.of());
    lake.tables.compact(target(LOAD), _ -> true);
    assertRefused(() -> run(LOAD), Reason.CHANGED_BY_OTHERS, "--rebuild");
    run(LOAD, Bound.ALL, REBUILD);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c");
  }

  private void insertIntoTheTarget(int day) {
    ModelRow row =
        new ModelRow(Map.of(ID, 9L, USER, "eve", DAY, day, CAMPAIGN, 1, ModelRow.CODE, 1L));
    lake.tables.append(target(LOAD), "main", List.of(row));
  }

  @Test
  void aRebuildDoesNotVouchForOthersRowsThatItLeavesAlone() {
    run(LOAD);
    insertIntoTheTarget(1);
    assertRefused(() -> run(LOAD, since(2), REBUILD), Reason.CHANGED_OUTSIDE_THE_BOUND, ": day=1.");
    lake.tables.compact(target(LOAD), _ -> true);
    assertRefused(() -> run(LOAD, since(2), REBUILD), Reason.CHANGED_OUTSIDE_THE_BOUND, ": day=1.");
    run(LOAD, since(1), REBUILD);

    // The target's own retention stands in nobody's way.
    lake.tables.deleteByCopying(target(LOAD), row -> row.number(DAY) == 1, List.of());
    insertIntoTheTarget(3);
    run(LOAD, since(2), REBUILD);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void aRollbackToTheMiddleOfARunIsAChangeByOthers() {
    run(LOAD, Bound.ALL, IN_STEPS);
    Table coded = target(LOAD);
    coded.manageSnapshots().rollbackTo(coded.currentSnapshot().parentId()).commit();
    assertThat(new MirroredTable(lake.pin(LOAD.target())).wasChangedByOthers()).isTrue();
    assertRefused(() -> run(LOAD, since(3), REBUILD), Reason.CHANGED_OUTSIDE_THE_BOUND, "middle");
    assertThat(run(LOAD, Bound.ALL, REBUILD).filesMade()).isEqualTo(1);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void whatATargetWasMadeFromOutlastsItsSnapshots() {
    run(LOAD);
    SourceSnapshot source = new MirroredTable(lake.pin(LOAD.target())).source().orElseThrow();
    target(LOAD).rewriteManifests().clusterBy(_ -> 1).commit();
    ModelTables.expire(target(LOAD));
    assertThat(target(LOAD).snapshots()).hasSize(1);
    assertThat(new MirroredTable(lake.pin(LOAD.target())).source()).contains(source);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColumnThatTheTargetIsPartitionedByCanGo(boolean unusedSpecsExpire) {
    lake.table(EVENTS).updateSpec().addField("campaign").commit();
    lake.tables.deleteByCopying(lake.table(EVENTS), _ -> true, List.of());
    append(3, "d");
    run(LOAD);
    target(LOAD)
        .expireSnapshots()
        .expireOlderThan(Long.MAX_VALUE)
        .cleanExpiredMetadata(unusedSpecsExpire)
        .commit();
    assertThat(target(LOAD).specs().values().stream().noneMatch(PartitionSpec::isUnpartitioned))
        .isEqualTo(unusedSpecsExpire);

    lake.table(EVENTS).updateSpec().removeField("campaign").commit();
    lake.tables.deleteByCopying(lake.table(EVENTS), _ -> true, List.of());
    append(3, "e");
    lake.table(EVENTS).updateSchema().deleteColumn("campaign").commit();
    run(LOAD, since(2), PLAIN);
    assertThat(users(LOAD)).containsExactly("e");
    assertThat(target(LOAD).spec().compatibleWith(lake.table(EVENTS).spec())).isTrue();
  }

  private void replaceTheLastColumn(NestedField by) {
    Schema schema = TypeUtil.join(OtherPrograms.SCHEMA.select("id", "user", "day"), new Schema(by));
    PinnedTable events = lake.pin(EVENTS);
    TableMetadata old = events.metadata();
    events.commit(
        old.buildReplacement(schema, old.spec(), old.sortOrder(), old.location(), Map.of()));
  }

  @Test
  void aSourceThatIsReplacedWithOtherTypesIsRefused() {
    run(LOAD);
    Schema before = target(LOAD).schema();
    replaceTheLastColumn(NestedField.optional(9, "campaign", Types.StringType.get()));
    assertRefused(() -> run(LOAD, Bound.ALL, REBUILD), Reason.ANOTHER_RECIPE, "from int to string");
    replaceTheLastColumn(NestedField.required(9, "more", Types.StringType.get()));
    assertRefused(() -> run(LOAD), Reason.ANOTHER_RECIPE, "more is new and required");
    assertThat(target(LOAD).schema().sameSchema(before)).isTrue();
  }

  @Test
  void retentionByDeleteFilesDoesNotEmptyBitmaps() throws IOException {
    run(LOAD);
    run(BITMAP);
    Table events = lake.table(EVENTS);
    lake.tables.deleteAt(events, lake.tables.tasks(events).getFirst(), 0);
    run(LOAD);
    assertRefused(() -> run(BITMAP), Reason.WOULD_EMPTY_PARTITIONS, "record: day=1.");
    run(BITMAP, since(2), PLAIN);
    assertThat(users(BITMAP)).containsExactlyInAnyOrder("a", "b", "c");
    run(BITMAP, Bound.ALL, new Options(1, false, Set.of("day=1")));
    assertThat(users(BITMAP)).containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void aRebuildMakesOnlyTheFilesWithLostCodes() {
    run(LOAD);
    append(3, "d");
    run(LOAD);
    lake.dictionary.restore(1, true);
    assertRefused(() -> run(LOAD), Reason.LOST_HISTORY, "--rebuild");
    assertRefused(() -> run(LOAD, since(4), REBUILD), Reason.LOST_OUTSIDE_THE_BOUND, ": day=3.");
    assertThat(run(LOAD, since(3), REBUILD)).isEqualTo(new Result(true, 1, 1, 0));
    assertThat(run(LOAD, Bound.ALL, REBUILD).changed()).isFalse();
  }

  @Test
  void lostCodesThatARollbackBringsBackAreNotCoveredByTheNewMark() {
    run(LOAD);
    long lost = target(LOAD).currentSnapshot().snapshotId();
    lake.tables.compact(target(LOAD), _ -> true);
    long compacted = target(LOAD).currentSnapshot().snapshotId();
    lake.dictionary.restore(1, false);
    lake.dictionary.load(List.of("c", "b", "a"));
    run(LOAD, Bound.ALL, REBUILD);

    for (long snapshot : List.of(lost, compacted)) {
      target(LOAD).manageSnapshots().setCurrentSnapshot(snapshot).commit();
      assertRefused(() -> run(BITMAP), Reason.SOURCE_HAS_LOST_CODES, "--rebuild");
    }
    ModelTables.expire(target(LOAD));
    assertRefused(
        () -> run(LOAD, since(3), REBUILD), Reason.LOST_OUTSIDE_THE_BOUND, "day=1, day=2");
    assertThat(lake.has(BITMAP.target())).isFalse();
  }

  @Test
  void anUnchangedSourceCostsNoPlanButHidesNoWiderBoundOrErasure() {
    run(LOAD, since(3), PLAIN);
    assertThat(run(LOAD)).isEqualTo(new Result(true, 2, 0, 0));
    run(DECODE);
    lake.dictionary.erase("a");
    assertThat(run(DECODE)).isEqualTo(new Result(true, 3, 3, 0));

    for (Table table : List.of(lake.table(EVENTS), target(LOAD))) {
      table.io().deleteFile(table.currentSnapshot().manifestListLocation());
    }
    assertThat(run(LOAD, since(2), PLAIN).changed()).isFalse();
  }

  @Test
  void decodedValuesTakeNoBound() {
    run(LOAD);
    assertRefused(() -> run(DECODE, since(2), PLAIN), Reason.UNSUPPORTED, "erased values");
    assertThat(lake.has(DECODE.target())).isFalse();
    run(DECODE);
    assertRefused(() -> run(DECODE, since(2), PLAIN), Reason.UNSUPPORTED, "erased values");
    lake.dictionary.load(List.of("z"));
    assertThat(run(DECODE).changed()).isFalse();
  }

  @Test
  void aBusyDictionaryLetsAStagedEncodeEndAndOnlyMissesAreMadeAgain() {
    lake.dictionary.load(List.of("a"));
    whileMaking =
        () -> {
          int size = lake.dictionary.latest().values().size();
          assertThat(size).as("loads during one run").isLessThan(20);
          lake.dictionary.load(List.of("other" + size));
        };
    assertThat(run(ENCODE, Bound.ALL, IN_STEPS).filesMade()).isEqualTo(3);
    assertThat(run(ENCODE)).isEqualTo(new Result(true, 2, 2, 0));
  }

  @Test
  void aKilledRunResumesWhereItWas() {
    whileMaking =
        () -> {
          if (lake.dictionary.latest().codeOf("c") != null) {
            throw new IllegalStateException("killed");
          }
        };
    assertThatThrownBy(() -> run(LOAD, Bound.ALL, IN_STEPS)).hasMessage("killed");
    assertThat(users(LOAD)).isEmpty();
    whileMaking = () -> {};
    assertThat(run(LOAD).filesMade()).isEqualTo(1);
    assertThat(target(LOAD).refs()).containsOnlyKeys("main");
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void fiveUnknownCommitsEndTheRunAndDeleteNothing() {
    run(LOAD);
    append(3, "d");
    commits =
        (_, _) -> {
          throw new CommitStateUnknownException(new IOException("no answer"));
        };
    PermacodeException failure = catchThrowableOfType(PermacodeException.class, () -> run(LOAD));
    assertThat(failure).hasMessageContainingAll("no answer", "safe to run the command again");
    assertThat(failure.kind()).isEqualTo(PermacodeException.Kind.UNAVAILABLE);
    assertThat(lake.files.paths()).filteredOn(path -> path.contains("/pc-")).hasSize(3 + 5);
  }

  /** Makes the server refuse each commit that has this in its JSON. */
  private void forbid(String inCommit, RuntimeException answer) {
    lake.server.beforeEachRequest(
        request -> {
          if (request.body() instanceof UpdateTableRequest commit
              && UpdateTableRequestParser.toJson(commit).contains(inCommit)) {
            throw answer;
          }
        });
  }

  private void assertForbiddenWithNothingChanged(Options options, String... words) {
    assertRefused(() -> run(LOAD, Bound.ALL, options), Reason.CATALOG_FORBIDS, words);
    assertThat(lake.has(LOAD.target())).isFalse();
    assertThat(lake.dictionary.latest().values()).isEmpty();
    assertThat(lake.files.paths()).noneMatch(path -> path.contains("/pc-"));
  }

  @Test
  void aCatalogThatForbidsBranchesOrOurIdsIsRefusedWithNothingChanged() {
    for (RuntimeException answer :
        List.of(
            new ValidationException("not here"),
            new IllegalArgumentException("not here"),
            new ForbiddenException("not here"),
            new UnsupportedOperationException("not here"),
            new UnprocessableEntityException("not here"))) {
      forbid(MirroredTable.STAGING, answer);
      assertForbiddenWithNothingChanged(IN_STEPS, "a branch", "not here", "--since");
      forbid("\"id\":1000001", answer);
      assertForbiddenWithNothingChanged(IN_STEPS, "field ids", "not here");
    }
  }

  @Test
  void soIsOneThatPassesOverThemInSilence() {
    commits = (_, _) -> {};
    assertForbiddenWithNothingChanged(IN_STEPS, "a branch", "does not keep it");
    assertForbiddenWithNothingChanged(PLAIN, "field ids", "does not keep it");
  }

  @Test
  void withoutBranchesATableIsKeptAndCanGrowByWideningTheBound() {
    forbid(MirroredTable.STAGING, new ValidationException("not here"));
    run(LOAD, since(3), IN_STEPS);
    String before = lake.pin(LOAD.target()).metadata().metadataFileLocation();
    lake.table(EVENTS).updateSchema().renameColumn("user", "person").commit();
    assertRefused(() -> run(LOAD, Bound.ALL, IN_STEPS), Reason.CATALOG_FORBIDS, "a branch");
    assertThat(lake.pin(LOAD.target()).metadata().metadataFileLocation()).isEqualTo(before);
    run(LOAD, since(2), IN_STEPS);
    run(LOAD, Bound.ALL, IN_STEPS);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void theNameMappingGainsTheNewColumn() {
    String key = "schema.name-mapping.default";
    String mapping = "[{\"field-id\": 2, \"names\": [\"user\", \"code\"]}]";
    // Older files may have another column by the new one's name.
    lake.table(EVENTS).updateProperties().set(key, mapping).commit();
    run(LOAD);
    NameMapping copied = NameMappingParser.fromJson(target(LOAD).properties().get(key));
    assertThat(
            List.of(
                copied.find("code").id(), copied.find(TableFields.nameById(ModelRow.CODE)).id()))
        .containsExactly(USER, ModelRow.CODE);
  }

  @Test
  void sourcesThatCannotBeCopiedAreRefusedBeforeATableIsCreated() {
    lake.table(EVENTS).updateSchema().addColumn("CODE", Types.LongType.get()).commit();
    assertRefused(() -> run(LOAD), Reason.UNSUPPORTED, "has a column code already");
    lake.table(EVENTS).updateSchema().deleteColumn("CODE").commit();
    assertRefused(() -> run(LOAD, new Bound(ID, 1), PLAIN), Reason.ASTRIDE_THE_BOUND, "day=", "id");
    lake.table(EVENTS).updateSchema().deleteColumn("user").commit();
    assertRefused(() -> run(LOAD), Reason.UNSUPPORTED, "has lost the column");
    lake.table(EVENTS).updateProperties().set("format-version", "4").commit();
    assertRefused(() -> run(LOAD), Reason.UNSUPPORTED, "format version 4");
    assertThat(lake.has(LOAD.target())).isFalse();
  }
}
