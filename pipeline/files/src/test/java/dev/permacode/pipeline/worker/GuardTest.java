package dev.permacode.pipeline.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.security.Limits;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.records.Frame;
import dev.permacode.records.NodeIdentity;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GuardTest {
  private Path folder;

  @BeforeEach
  void makeRoot(@TempDir Path temporary) throws IOException {
    folder = temporary.toRealPath();
    Files.createDirectories(folder.resolve("lake/team=x"));
  }

  private Path write(String name) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    return Files.writeString(folder.resolve(name), "x");
  }

  private Guard guard(String root, Limits limits, int umask) throws IOException {
    Location safe = new LocalFile(Files.createDirectories(folder.resolve("safe")));
    return new Roots(List.of(new LocalFile(folder.resolve(root))), List.of(safe), List.of())
        .guardFor(limits, umask);
  }

  @Test
  void dotDotAfterAMissingFolderLeadsNowhereElse() throws Exception {
    Path outside = Files.createDirectory(folder.resolve("outside"));
    Files.createSymbolicLink(folder.resolve("lake/link"), outside);
    Guard guard = guard("lake", Limits.NONE, 0);
    assertThat(
            guard.locate(outside + "/made/../../lake/out/a").create(Audience.EVERYONE, new byte[1]))
        .isTrue();
    assertThat(folder.resolve("lake/out/a")).exists();
    assertThatThrownBy(
            () ->
                guard
                    .locate(folder + "/lake/new/../link/x/a")
                    .create(Audience.EVERYONE, new byte[1]))
        .hasMessageContaining("--root");
    assertThat(outside).isEmptyDirectory();
  }

  @Test
  void aLinkIntoARootIsNotTheJobsToDelete() throws Exception {
    Path link = Files.createSymbolicLink(folder.resolve("link"), write("lake/a.txt"));
    assertThatThrownBy(guard("lake", Limits.NONE, 0).locate(link.toString())::delete)
        .hasMessageContaining("--root");
  }

  /** As when a node's {@code data/} and {@code catalog/} are links to another disk. */
  @Test
  void aNodesFoldersAreKnownUnderAnyName() throws Exception {
    Guard guard = guard("lake", Limits.NONE, 0);
    Map<String, byte[]> signs =
        Map.of(
            "strings/identity",
            Frame.encode(NodeIdentity.class, new NodeIdentity(1, 0, FormatLevel.OLDEST)),
            "log/voters",
            "PCVOTER4....".getBytes(UTF_8));
    for (var sign : signs.entrySet()) {
      Path file = write("lake/" + sign.getKey());
      String beside = file.resolveSibling("a.txt").toString();
      assertThat(guard("lake", Limits.NONE, 0).locate(beside).status())
          .as("A user's file")
          .isNull();

      Files.write(file, sign.getValue());

      assertThatThrownBy(() -> guard.locate(beside)).hasMessageContaining("a node's folder");
      assertThatThrownBy(() -> guard("lake", Limits.NONE, 0)).hasMessageContaining("No --root may");
      Files.delete(file);
    }
  }

  @Test
  void aBackupMustBeUnderTheCredentialsRoot() throws Exception {
    write("safe/ours/permacode-backup");
    write("safe/theirs/permacode-backup");
    Guard team = guard("lake", new Limits(List.of(), false, List.of(folder + "/safe/ours")), 0);
    assertThat(team.locateBackup(folder + "/safe/ours").name()).isEqualTo("ours");
    assertThatThrownBy(() -> team.locateBackup(folder + "/safe/theirs"))
        .hasMessageContaining("the credential's --root");
    assertThat(guard("lake", Limits.NONE, 0).locateBackup(folder + "/safe/theirs").name())
        .isEqualTo("theirs");
  }

  @Test
  void aDefaultWitnessIsToldByItsEntries() throws Exception {
    Guard guard = guard("lake", Limits.NONE, 0);
    write("lake/w/0123456789abcdef-0000000000000001-0000000000000002.entry");
    assertThatThrownBy(
            () -> guard.locate(folder + "/lake/w/out/a").create(Audience.EVERYONE, new byte[1]))
        .hasMessageContaining("a witness");
    assertThatThrownBy(() -> guard("lake", Limits.NONE, 0)).hasMessageContaining("a witness");
  }

  @Test
  void theRecordsAboveARootAreReadAsRecordsAlone() throws Exception {
    write("lake/team=x/a.txt");
    Path record = write("lake/_permacode/log/_1");
    Files.createDirectory(folder.resolve("lake/_permacode/open"));
    Guard guard = guard("lake/team=x", Limits.NONE, 0);
    Location root = guard.locate(folder + "/lake/team=x");
    assertThat(Selection.of(root).values(Part.WHOLE).files()).hasSize(1);

    Files.createSymbolicLink(folder.resolve("lake/team=x/b.txt"), record);
    assertThatThrownBy(root.resolve("b.txt")::open).hasMessageContaining("--root");
    assertThatThrownBy(() -> guard.locate(record.toString())).hasMessageContaining("--root");
    assertThatThrownBy(root.parent().resolve("_permacode/log/_1")::delete)
        .hasMessageContaining("--root");
  }

  @Test
  void whatAJobMakesIsUnderItsCommandsUmask() throws Exception {
    assertThat(
            guard("lake", Limits.NONE, 077)
                .locate(folder + "/lake/out/a")
                .create(Audience.EVERYONE, new byte[1]))
        .isTrue();
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(folder.resolve("lake/out"))))
        .isEqualTo("rwx------");
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(folder.resolve("lake/out/a"))))
        .isEqualTo("rw-------");
  }

  @Test
  void aLinkThatComesBetweenTheCheckAndTheUseIsNotFollowed() throws Exception {
    Location file = new LocalFile(write("lake/hour/ids.txt"));
    Path secret = write("outside/ids.txt");
    write("safe/ours/permacode-backup");
    Guard guard = guard("lake", Limits.NONE, 0);
    Location hour = new LocalFile(folder.resolve("lake/hour"));
    Location toRead = guard.toRead(file);
    Location toReadAlone = guard.toRead(new LocalFile(write("lake/alone.txt")));
    Location toList = guard.toList(hour);
    Location toShut = guard.toUse(hour, true);
    Location toChange = guard.toChange(file);
    Location toCreate = guard.toChange(hour.resolve("new/file"));
    Location draft = guard.toChange(new LocalFile(write("lake/draft")));
    Location backup = guard.locateBackup(folder + "/safe/ours");

    swapForLink("lake/hour", secret.getParent());
    swapForLink("safe/ours", secret.getParent());
    swapForLink("lake/alone.txt", secret);

    assertThat(
            List.<ThrowingCallable>of(
                toRead::open,
                toReadAlone::open,
                toList::names,
                () -> toList.list(""),
                () -> toShut.restrictTo(Audience.OWNER),
                toShut::isSafeToShare,
                backup.resolve("ids.txt")::open,
                () -> toCreate.create(Audience.EVERYONE, new byte[1]),
                () -> toCreate.makeLikeParent(Audience.EVERYONE),
                () -> toChange.draft(toCreate, Audience.EVERYONE, false, out -> out.write(1)),
                () -> toChange.publish(draft),
                toChange::delete))
        .allSatisfy(use -> assertThatThrownBy(use).isInstanceOf(IOException.class));
    assertThat(secret.getParent().toFile().list()).containsExactly("ids.txt");
  }

  private void swapForLink(String name, Path target) throws IOException {
    Files.move(folder.resolve(name), folder.resolve(name + ".old"));
    Files.createSymbolicLink(folder.resolve(name), target);
  }
}
