package dev.permacode.pipeline.output;

import static dev.permacode.pipeline.output.FolderOutlet.Option.REPLACE_PARTITIONS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.pipeline.manifest.Part;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Pairs of stories that leave a command just the same bytes, although their users want different
 * things of it. No rule can serve both, so each test holds the one that loses no rows.
 */
final class TwinsTest {
  private static final ObjectStore.Hook UNDISTURBED = () -> {};

  private static Work load(String id, String name, String rows, FolderOutlet.Option... options) {
    return new Work(id, Part.WHOLE, Map.of(name, rows), Set.of(options));
  }

  private static String run(Work work, ObjectStore store) {
    return work.run(store, UNDISTURBED, () -> 1);
  }

  /** Apart from the names that are drawn at random. */
  private static List<String> bytesOf(ObjectStore store) {
    return store.objects.entrySet().stream()
        .map(file -> file.getKey() + new String(file.getValue(), UTF_8))
        .map(text -> text.replaceAll("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}", "ID"))
        .map(text -> text.replaceAll("_permacode-[0-9a-f]{32}", "KEY"))
        .sorted()
        .toList();
  }

  /** The first is the dead run's retry, to be refused. The second is the next hour's command. */
  @Test
  void aRunThatDiedBeforeItListedItsFilesMayHaveHadAny() throws Exception {
    Work now = load(null, "a.txt", "ann");
    List<ObjectStore> stores = List.of(new ObjectStore(), new ObjectStore());
    var _ = now.begun(stores.getFirst(), UNDISTURBED);
    var _ = load(null, "earlier.txt", "eve").begun(stores.getLast(), UNDISTURBED);
    for (ObjectStore store : stores) {
      assertThat(run(load("again", "b.txt", "bob", REPLACE_PARTITIONS), store)).isNull();
    }
    assertThat(bytesOf(stores.getFirst())).isEqualTo(bytesOf(stores.getLast()));

    ObjectStore store = stores.getLast();
    String tombstone = run(now, store).replaceAll(".*new rows, delete (\\S+)\\).*", "$1");
    assertThat(store.objects.remove(tombstone)).isNotNull();
    assertThat(run(now, store)).isNull();
    assertThat(Work.read(store, "", UNDISTURBED)).containsOnlyKeys("a.txt", "b.txt");
  }

  /** The first is a late retry, to be refused. The second restates the folder once more. */
  @Test
  void aRunThatDiedBeforeItsClaimMayNeverHaveBeen() throws Exception {
    Work hour = load("hour", "a.txt", "ann", REPLACE_PARTITIONS);
    List<ObjectStore> stores = List.of(new ObjectStore(), new ObjectStore());
    ObjectStore.Hook killing =
        () -> {
          if (!stores.getFirst().uploads.isEmpty()) {
            throw new IOException("The process is dead.");
          }
        };
    assertThat(hour.run(stores.getFirst(), killing, () -> 1)).contains("dead");
    for (ObjectStore store : stores) {
      assertThat(run(load("again", "b.txt", "bob", REPLACE_PARTITIONS), store)).isNull();
    }
    assertThat(bytesOf(stores.getFirst())).isEqualTo(bytesOf(stores.getLast()));

    assertThat(run(hour, stores.getLast())).isNull();
    assertThat(Work.read(stores.getLast(), "", UNDISTURBED)).containsOnlyKeys("a.txt");
  }

  /** The first is a late rerun. The second is the next export of a table that is replaced daily. */
  @Test
  void aLoadThatTheThirdReleaseRestatedMayHaveHadAnyFiles() {
    List<ObjectStore> stores = new ArrayList<>();
    for (String rows : List.of("ann", "eve")) {
      ObjectStore store = new ObjectStore();
      assertThat(run(load(null, "a.txt", rows, REPLACE_PARTITIONS), store)).isNull();
      assertThat(run(load(null, "a.txt", "bob", REPLACE_PARTITIONS), store)).isNull();
      store.objects.replaceAll(
          (_, bytes) -> Work.asTheThirdRelease(new String(bytes, UTF_8)).getBytes(UTF_8));
      stores.add(store);
    }
    assertThat(bytesOf(stores.getFirst())).isEqualTo(bytesOf(stores.getLast()));
  }

  /** A mount that keeps its listing shows each load what a load that is alone would see. */
  @Test
  void loadsOnTwoMountsEachSeemAloneAndTheirReaderIsRefused() throws Exception {
    ObjectStore bucket = new ObjectStore();
    assertThat(run(load("first", "a.txt", "ann"), bucket)).isNull();
    Map<String, byte[]> cached = new TreeMap<>(bucket.objects);
    for (String rows : List.of("bob", "cat")) {
      ObjectStore mount = new ObjectStore();
      mount.objects.putAll(cached);
      assertThat(run(load("load-" + rows, "b.txt", rows), mount)).isNull();
      bucket.objects.putAll(mount.objects);
    }
    assertThat(Work.read(bucket, "", UNDISTURBED)).isNull();
  }
}
