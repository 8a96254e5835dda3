package dev.permacode.pipeline.folders.output;

import static dev.permacode.store.Audience.EVERYONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.store.Audience;
import dev.permacode.store.FileReplacedException;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.Location.Kind;
import dev.permacode.store.Locations;
import dev.permacode.testkit.Minio;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers and writers rely on, in every kind of store. */
@ParameterizedClass
@EnumSource(StoreContractTest.Store.class)
final class StoreContractTest {
  private static final int RIVALS = 6;

  enum Store {
    LOCAL,
    IN_MEMORY,
    S3
  }

  @Parameter Store store;
  private Location top;

  @BeforeEach
  void makeStore(@TempDir Path folder) throws Exception {
    top =
        switch (store) {
          case LOCAL -> new LocalFile(folder);
          case IN_MEMORY -> new ObjectStore().at("/top");
          case S3 -> Locations.of("s3://" + Minio.shared().newBucket() + "/top");
        };
  }

  @Test
  void aFolderIsNotEveryNameThatStartsLikeIt() throws Exception {
    create("hour=1/a.csv", "1");
    create("hour=1/deep/b.csv", "22");
    create("hour=10/c.csv", "333");
    create("hour=1.csv", "");

    assertThat(top.names()).containsExactly("hour=1", "hour=1.csv", "hour=10");
    assertThat(top.list("hour=1.").keySet()).containsExactly("hour=1.csv");
    var entries = top.resolve("hour=1").list("");
    assertThat(entries.keySet()).containsExactly("a.csv", "deep");
    assertThat(entries.get("deep").kind()).isEqualTo(Kind.FOLDER);
    assertThat(entries.get("a.csv")).isEqualTo(top.resolve("hour=1/a.csv").status());
    assertThat(entries.get("a.csv").sizeBytes()).isEqualTo(1);
    assertThat(top.resolve("hour=1").statuses(Set.of("a.csv", "deep", "dee"))).isEqualTo(entries);
    assertThat(top.resolve("hour=1").isFolder()).isTrue();
    assertThat(top.resolve("hour=1.csv").status().kind()).isEqualTo(Kind.FILE);
    assertThat(top.resolve("hour=1/deep").parent()).isEqualTo(top.resolve("hour=1"));
  }

  @Test
  void whatIsAbsentIsSaidToBe() throws Exception {
    create("hour=10/c.csv", "1");
    Location absent = top.resolve("hour=1");
    assertThat(absent.status()).isNull();
    assertThat(absent.names()).isEmpty();
    assertThatThrownBy(absent::open).isInstanceOf(NoSuchFileException.class);
    absent.delete();
    absent.discard();
    assertThat(top.names()).containsExactly("hour=10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a+b", "a b", "t=12%3A00", "t=12:00", "100%", "é用?#&<\"'*", " a\tb "})
  void aNameIsKeptAsItIs(String name) throws Exception {
    Location file = top.resolve(name).resolve(name);
    file.publish(draft(file, name.getBytes(UTF_8)));
    assertThat(top.names()).contains(name);
    assertThat(top.resolve(name).list("").keySet()).containsExactly(name);
    assertThat(read(file)).asString(UTF_8).isEqualTo(name);
  }

  @Test
  void oneOfManyCreatesAFile() throws Exception {
    for (int round = 0; round < 20; round++) {
      Location file = top.resolve("log/" + round);
      List<Boolean> won = race(rival -> () -> file.create(EVERYONE, new byte[] {(byte) rival}));
      assertThat(won).containsOnlyOnce(true);
      assertThat(read(file)).containsExactly(won.indexOf(true));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 300_000, 700_000, 8 << 20, (16 << 20) + 1})
  void aDraftIsUnseenUntilItIsPublishedWhole(int size) throws Exception {
    Location file = create("out/a", "old");
    byte[] bytes = random(size);
    Location draft = draft(file, bytes);
    assertThat(top.resolve("drafts").names()).containsExactly(draft.name());
    assertThat(read(file)).asString().isEqualTo("old");

    file.publish(draft);
    assertThat(Arrays.mismatch(read(file), bytes)).isEqualTo(-1);
    assertThat(top.resolve("drafts").names()).isEmpty();
  }

  @Test
  void aDiscardedDraftIsNeverPublished() throws Exception {
    Location file = create("out/a", "old");
    Location draft = draft(file, random(5));
    draft.discard();
    assertThat(draft.status()).isNull();
    file.publish(draft);
    assertThat(read(file)).asString().isEqualTo("old");
  }

  @Test
  void aDraftWhoseWriterFailsIsGone() throws Exception {
    Location.Contents failing =
        out -> {
          out.write(random(9 << 20));
          throw new IOException("No more.");
        };
    assertThatThrownBy(
            () -> top.resolve("out/a").draft(top.resolve("drafts/a"), EVERYONE, false, failing))
        .hasMessage("No more.");
    assertThat(top.resolve("drafts").names()).isEmpty();
    assertThat(top.resolve("out").names()).isEmpty();
  }

  @Test
  void eachOfManyPublishersSeesTheFileWhenItReturns() throws Exception {
    for (int round = 0; round < 20; round++) {
      Location file = top.resolve("out/" + round);
      byte[] bytes = random(200_000 + round);
      Location draft = draft(file, bytes);
      List<byte[]> seen =
          race(
              _ ->
                  () -> {
                    file.publish(draft);
                    return read(file);
                  });
      assertThat(seen).allMatch(each -> Arrays.equals(each, bytes));
    }
  }

  /** Whoever is first to find the file deletes it, while the others are still publishing. */
  @Test
  void aSlowPublisherDoesNotBringADeletedFileBack() throws Exception {
    for (int round = 0; round < 20; round++) {
      Location file = top.resolve("out/" + round);
      Location draft = draft(file, random(200_000));
      race(
          rival ->
              () -> {
                file.publish(draft);
                if (rival == 0) {
                  file.delete();
                }
                return rival;
              });
      file.publish(draft);
      assertThat(file.status()).isNull();
    }
  }

  @Test
  void readsAnywhereGiveTheFilesBytes() throws Exception {
    byte[] bytes = random(9_000_001);
    Location file = top.resolve("a");
    file.publish(draft(file, bytes));
    Random random = new Random(1);
    try (SeekableByteChannel channel = file.open(file.status())) {
      for (int i = 0; i < 100; i++) {
        int start = random.nextBoolean() ? random.nextInt(bytes.length) : (int) channel.position();
        int length = Math.min(random.nextInt(1 << random.nextInt(23)), bytes.length - start);
        byte[] read = Channels.newInputStream(channel.position(start)).readNBytes(length);
        assertThat(Arrays.equals(read, 0, length, bytes, start, start + length)).isTrue();
      }
      assertThat(channel.position(bytes.length).read(ByteBuffer.allocate(1))).isEqualTo(-1);
    }
  }

  @Test
  void aReaderLearnsThatItsFileWasReplaced() throws Exception {
    Location file = create("a", "old");
    Location.Status seen = file.status();
    assertThat(file.changedUnderReaders(seen)).isFalse();
    file.publish(draft(file, random(4)));
    try (SeekableByteChannel channel = file.open(seen)) {
      channel.read(ByteBuffer.allocate(3));
      assertThat(file.changedUnderReaders(seen)).isTrue();
    } catch (FileReplacedException told) {
      assertThat(store).isEqualTo(Store.S3);
    }
  }

  private Location create(String name, String text) throws IOException {
    assertThat(top.resolve(name).create(EVERYONE, text.getBytes(UTF_8))).isTrue();
    return top.resolve(name);
  }

  private Location draft(Location file, byte[] bytes) throws IOException {
    Location draft = top.resolve("drafts/" + UUID.randomUUID());
    if (store == Store.LOCAL) {
      file.parent().makeLikeParent(Audience.EVERYONE);
    }
    file.draft(draft, EVERYONE, false, out -> out.write(bytes));
    return draft;
  }

  private static byte[] read(Location file) throws IOException {
    try (InputStream in = Channels.newInputStream(file.open())) {
      return in.readAllBytes();
    }
  }

  private static byte[] random(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  private static <R> List<R> race(IntFunction<Callable<R>> work) throws Exception {
    CyclicBarrier start = new CyclicBarrier(RIVALS);
    List<Future<R>> rivals = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int rival = 0; rival < RIVALS; rival++) {
        Callable<R> its = work.apply(rival);
        rivals.add(
            threads.submit(
                () -> {
                  start.await();
                  return its.call();
                }));
      }
    }
    List<R> results = new ArrayList<>();
    for (Future<R> rival : rivals) {
      results.add(rival.get());
    }
    return results;
  }
}
