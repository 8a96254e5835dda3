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
import dev.permacode.iceberg.mirror.ModelCommand.Words;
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

  private static final Words SINCE_ALL = new Words(Bound.ALL, true, false);

  private ModelLake lake;
  private long rowIds;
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
    ModelRow row = new ModelRow(Map.of(ID, ++rowIds, USER, user, DAY, day, CAMPAIGN, 1));
    lake.tables.append(lake.table(EVENTS), "main", List.of(row));
  }

  private Result run(ModelCommand command, Words words, Options options) {
    var catalog = new HookedCatalog(lake.catalog, () -> {}, commits);
    return command
        .mirror(
            catalog,
            held ->
                command.view(
                    lake, held.apply(lake.pin(command.source())), words, true, whileMaking),
            options)
        .run();
  }

  private Result run(ModelCommand command, Bound bound, Options options) {
    return run(command, Words.since(bound), options);
  }

  private static Result did(int made, int removed, int ofOthers) {
    return new Result(made + removed > 0, made, removed, ofOthers, 0, List.of());
  }

  private void delete(String... users) {
    lake.tables.deleteByCopying(
        lake.table(EVENTS), row -> List.of(users).contains(row.user()), List.of());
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

  @Test
  void daysBeforeTheBoundGainRowsAndLoseNone() {
    run(LOAD, since(3), PLAIN);
    run(BITMAP, since(3), PLAIN);
    delete("a");
    append(0, "backfilled");
    append(2, "late");
    assertThat(run(LOAD, since(3), PLAIN).partitionsKept()).isOne();
    run(BITMAP, since(3), PLAIN);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c", "backfilled", "late");
    assertThat(users(BITMAP)).containsExactlyInAnyOrderElementsOf(users(LOAD));
  }

  @Test
  void aCopyIsRefusedIfADayLeavesTheBoundWithRowsThatCannotBeToldFromItsOwn() {
    run(LOAD, since(2), PLAIN);
    append(2, "late");
    lake.tables.compact(lake.table(EVENTS), _ -> true);
    assertRefused(
        () -> run(LOAD, since(3), PLAIN), Reason.CANNOT_CATCH_UP, ": day=2.", "--since 2 ");
    run(LOAD, since(2), PLAIN);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c", "late");
  }

  @Test
  void ofAnOlderSuchDayEachRunWarns() {
    run(LOAD, since(3), PLAIN);
    delete("b");
    run(LOAD, since(3), PLAIN);
    append(2, "b");
    append(2, "late");
    for (int i = 0; i < 2; i++) {
      assertThat(run(LOAD, since(3), PLAIN).warnings())
          .singleElement()
          .asString()
          .contains("left out", ": day=2.", "--since 2 ");
      assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c");
    }
    assertThat(run(LOAD, since(2), PLAIN).warnings()).isEmpty();
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c", "late");
  }

  @Test
  void aDeleteInADayThatHasJustLeftTheBoundStopsNothing() {
    append(2, "heavy");
    append(3, "heavy");
    lake.tables.compact(lake.table(EVENTS), _ -> true);
    run(LOAD, since(2), PLAIN);
    delete("heavy");
    append(3, "new");
    assertThat(run(LOAD, since(3), PLAIN).warnings())
        .singleElement()
        .asString()
        .contains("may have been left out", ": day=2.");
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "heavy", "c", "new");
  }

  @Test
  void theOldestDayFollowsADeleteButNotTheLossOfItsEarliestRow() {
    append(1, "second");
    append(1, "third");
    run(LOAD);
    run(BITMAP, since(0), PLAIN);
    delete("second");
    run(LOAD);
    run(BITMAP, since(0), PLAIN);
    assertThat(users(BITMAP)).containsExactlyInAnyOrder("a", "third", "b", "c");

    delete("a");
    run(LOAD);
    assertRefused(
        () -> run(BITMAP, since(0), PLAIN), Reason.MAY_BE_RETENTION, ": day=1.", "--since 2.");
    run(BITMAP, since(2), PLAIN);
    assertThat(run(BITMAP).warnings()).singleElement().asString().contains(": day=1.");
    assertThat(users(BITMAP)).contains("a");
    run(BITMAP, since(2), new Options(1, false, Set.of("day=1")));
    assertThat(users(BITMAP)).containsExactlyInAnyOrder("third", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLateRowDoesNotHideRetention(int itsDay) {
    append(3, "d");
    run(LOAD, since(4), PLAIN);
    delete("a", "b", "c");
    append(itsDay, "late");
    for (int i = 0; i < 2; i++) {
      append(4, "new" + i);
      run(LOAD, SINCE_ALL, PLAIN);
      assertThat(users(LOAD)).contains("a", "b", "c", "d");
    }
  }

  @Test
  void norDoesAnOldDayThatRetentionPassesOver() {
    append(3, "d");
    run(LOAD, since(4), PLAIN);
    delete("b", "c");
    assertThat(run(LOAD, SINCE_ALL, PLAIN).warnings())
        .singleElement()
        .asString()
        .contains(": day=2, day=3.");
    assertRefused(() -> run(LOAD), Reason.MAY_BE_RETENTION, ": day=2, day=3.");
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c", "d");
  }

  @Test
  void emptyReachesNothingBeforeTheBound() {
    run(LOAD, since(3), PLAIN);
    delete("a");
    Options emptying = new Options(1, false, Set.of(), Set.of("day=1"));
    run(LOAD, since(3), emptying);
    assertThat(users(LOAD)).contains("a");
    run(LOAD, since(1), emptying);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void missesBeforeTheBoundAreFilledIn() {
    run(ENCODE, since(3), PLAIN);
    run(LOAD);
    run(ENCODE, since(3), PLAIN);
    assertThat(lake.tables.rows(target(ENCODE)))
        .map(ModelRow::code)
        .hasSize(3)
        .doesNotContainNull();
  }

  @Test
  void aLateRowDoesNotHideTheDayThatRetentionIsIn() {
    append(2, "evening");
    run(LOAD, since(4), PLAIN);
    delete("a", "b");
    append(1, "late");
    run(LOAD, SINCE_ALL, PLAIN);
    assertThat(users(LOAD)).contains("a", "b", "evening");
  }

  @Test
  void aCopyThatHasKeptDaysIsNotMadeExactUnasked() {
    run(LOAD, since(3), PLAIN);
    delete("a");
    run(LOAD, since(3), PLAIN);
    assertRefused(() -> run(LOAD), Reason.MAY_BE_RETENTION, ": day=1.", "--restate");
    run(LOAD, Bound.ALL, new Options(1, false, Set.of("day=1")));
    delete("b");
    run(LOAD);
    assertThat(users(LOAD)).containsExactly("c");
  }

  @Test
  void aRunWithNothingToDoLeavesAWiderRunsStepsAlone() {
    run(LOAD, since(4), PLAIN);
    lake.tables.compact(lake.table(EVENTS), _ -> true);
    run(LOAD, since(4), PLAIN);
    whileMaking = () -> assertThat(run(LOAD, since(4), PLAIN).changed()).isFalse();
    assertThat(run(LOAD, SINCE_ALL, IN_STEPS)).isEqualTo(did(3, 3, 0));
  }

  @Test
  void aWiderRunEndsBesideABusyFollowerAndMakesFewFilesTwice() {
    run(LOAD, since(4), PLAIN);
    for (int day = 1; day <= 3; day++) {
      append(day, "more" + day);
    }
    run(LOAD, since(4), PLAIN);
    lake.tables.compact(lake.table(EVENTS), _ -> true);
    Runnable follower =
        new Runnable() {
          private int calls;

          @Override
          public void run() {
            assertThat(++calls).as("calls while files are made").isLessThanOrEqualTo(10);
            whileMaking = () -> {};
            append(4, "new" + calls);
            MirrorTest.this.run(LOAD, since(4), PLAIN);
            whileMaking = this;
          }
        };
    whileMaking = follower;
    assertThat(run(LOAD, SINCE_ALL, IN_STEPS).filesRemoved()).isEqualTo(6);
    assertThat(users(LOAD))
        .containsExactlyInAnyOrderElementsOf(
            lake.tables.rows(lake.table(EVENTS)).stream().map(ModelRow::user).toList());
  }

  @Test
  void aRunPublishesTheSnapshotThatItBeganWith() {
    whileMaking =
        () -> {
          assertThat(rowIds).as("rows added during one run").isLessThan(12);
          append(3, "d" + rowIds);
          lake.tables.compact(lake.table(EVENTS), _ -> true);
        };
    assertThat(run(LOAD, Bound.ALL, IN_STEPS)).isEqualTo(did(3, 0, 0));
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void steadyErasuresLetADecodeEndAndTheNextRunTakesThemIn() {
    run(LOAD);
    lake.dictionary.erase("a");
    whileMaking =
        () -> {
          assertThat(++rowIds).as("erasures during one run").isLessThan(12);
          lake.dictionary.load(List.of("gone" + rowIds));
          lake.dictionary.erase("gone" + rowIds);
          lake.dictionary.erase("b");
        };
    assertThat(run(DECODE, Bound.ALL, IN_STEPS)).isEqualTo(did(3, 0, 0));
    assertThat(decoded()).doesNotContain("a");
    whileMaking = () -> {};
    assertThat(run(DECODE)).isEqualTo(did(3, 3, 0));
    assertThat(decoded()).containsExactlyInAnyOrder(null, null, "c");
  }

  private List<Object> decoded() {
    return lake.tables.rows(target(DECODE)).stream()
        .map(row -> row.cells().get(ModelRow.DECODED))
        .toList();
  }

  @Test
  void aKilledRunsWiderBoundRemovesNothingThatRetentionHasReachedSince() {
    append(1, "early");
    run(LOAD, since(1), PLAIN);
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
    assertThat(run(LOAD)).isEqualTo(did(0, 0, 0));
  }

  @Test
  void othersCompactionIsUndoneAndTheirChangesNeedLeave() {
    run(LOAD);
    lake.tables.compact(target(LOAD), task -> task.partition().get(0, Integer.class) == 1);
    assertThat(run(LOAD)).isEqualTo(did(1, 1, 1));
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
    run(LOAD, since(1), PLAIN);
    insertIntoTheTarget(1);
    assertRefused(() -> run(LOAD, since(2), REBUILD), Reason.CANNOT_UNDO, "day=1");
    lake.tables.compact(target(LOAD), _ -> true);
    assertRefused(() -> run(LOAD, since(2), REBUILD), Reason.CANNOT_UNDO, "day=1");
    run(LOAD, since(1), REBUILD);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c");
  }

  @Test
  void aRebuildPutsBackWhatOthersDeletedOrNamesTheSnapshotThatHasIt() {
    run(LOAD, since(3), PLAIN);
    delete("a");
    run(LOAD, since(3), PLAIN);
    long whole = target(LOAD).currentSnapshot().snapshotId();
    lake.tables.deleteByCopying(target(LOAD), row -> row.number(DAY) < 3, List.of());
    assertRefused(
        () -> run(LOAD, since(3), REBUILD), Reason.CANNOT_UNDO, ": day=1.", "snapshot " + whole);
    target(LOAD).manageSnapshots().rollbackTo(whole).commit();
    run(LOAD, since(3), PLAIN);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("a", "b", "c");

    // This is how a user is deleted from a day that has outlived its events.
    lake.tables.deleteByCopying(target(LOAD), row -> row.number(DAY) < 3, List.of());
    run(LOAD, new Words(since(3), true, true), REBUILD);
    assertThat(users(LOAD)).containsExactlyInAnyOrder("b", "c");
  }

  @Test
  void aRollbackToTheMiddleOfARunIsAChangeByOthers() {
    run(LOAD, Bound.ALL, IN_STEPS);
    Table coded = target(LOAD);
    coded.manageSnapshots().rollbackTo(coded.currentSnapshot().parentId()).commit();
    assertThat(new MirroredTable(lake.pin(LOAD.target())).wasChangedByOthers()).isTrue();
    assertRefused(() -> run(LOAD, since(3), PLAIN), Reason.CHANGED_BY_OTHERS, "--rebuild");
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
    run(LOAD);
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
    assertRefused(() -> run(BITMAP), Reason.MAY_BE_RETENTION, "record: day=1.");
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
    assertThat(run(LOAD, since(4), REBUILD)).isEqualTo(did(1, 1, 0));
    assertThat(run(LOAD, SINCE_ALL, REBUILD).changed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theUserCanVouchForKeptDaysOnlyIfNoCodeIsRetired(boolean retires) {
    run(LOAD);
    run(BITMAP, since(3), PLAIN);
    delete("a");
    if (retires) {
      lake.dictionary.restore(1, true);
    } else {
      lake.dictionary.restoreAndImport(1);
    }
    run(LOAD, Bound.ALL, REBUILD);
    Words vouching = new Words(since(3), true, true);
    if (retires) {
      assertRefused(() -> run(BITMAP, vouching, REBUILD), Reason.KEEPS_RETIRED_CODES, ": day=1");
    } else {
      assertRefused(
          () -> run(BITMAP, since(3), REBUILD),
          Reason.KEEPS_LOST_CODES,
          ": day=1",
          "--assume-same");
      run(BITMAP, vouching, REBUILD);
      PinnedTable bitmaps = lake.pin(BITMAP.target());
      assertThat(new MirroredTable(bitmaps).markOf(bitmaps.files("main")))
          .isEqualTo(lake.dictionary.latest().tableMark());
    }
    assertThat(users(BITMAP)).containsOnly("a", "b", "c");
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
    assertRefused(() -> run(BITMAP), Reason.SOURCE_HAS_LOST_CODES, "--rebuild");
    assertThat(lake.has(BITMAP.target())).isFalse();
  }

  @Test
  void anUnchangedSourceCostsNoPlanButHidesNoWiderBoundOrErasure() {
    run(LOAD, since(3), PLAIN);
    delete("b");
    run(LOAD, since(3), PLAIN);
    append(2, "b");
    run(LOAD, since(3), PLAIN);
    assertThat(run(LOAD, SINCE_ALL, PLAIN)).isEqualTo(did(1, 1, 0));
    run(DECODE);
    lake.dictionary.erase("a");
    assertThat(run(DECODE)).isEqualTo(did(3, 3, 0));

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
    assertThat(run(ENCODE)).isEqualTo(did(2, 2, 0));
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
    assertThat(target(LOAD).currentSnapshot()).isNull();
    assertThat(lake.dictionary.latest().values()).isEmpty();
    assertThat(lake.files.paths()).noneMatch(path -> path.contains("/pc-"));
    lake.catalog.dropTable(LOAD.target().identifier(), false);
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
      assertForbiddenWithNothingChanged(IN_STEPS, "a branch", "not here", "--step-size");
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
  void aRefusedRunLeavesItsTableToARivalThatNeedsNoBranch() {
    forbid(MirroredTable.STAGING, new ValidationException("not here"));
    assertRefused(() -> run(LOAD, Bound.ALL, IN_STEPS), Reason.CATALOG_FORBIDS, "a branch");
    String created = lake.pin(LOAD.target()).metadata().uuid();
    run(LOAD);
    assertThat(lake.pin(LOAD.target()).metadata().uuid()).isEqualTo(created);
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
    lake.table(EVENTS).updateSchema().deleteColumn("user").commit();
    assertRefused(() -> run(LOAD), Reason.UNSUPPORTED, "has lost the column");
    lake.table(EVENTS).updateProperties().set("format-version", "4").commit();
    assertRefused(() -> run(LOAD), Reason.UNSUPPORTED, "format version 4");
    assertThat(lake.has(LOAD.target())).isFalse();
  }
}
