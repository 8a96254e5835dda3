package dev.permacode.server.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.permacode.core.env.SystemScheduler;
import dev.permacode.store.LocalFile;
import dev.permacode.testkit.KnownIssue;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VanishingWitnessTest {
  @Test
  void aFolderThatGoesBetweenALookAndANoteIsNotMadeAgain(@TempDir Path share) throws Exception {
    Path folder = Files.createDirectory(share.resolve("witness"));
    Path away = share.resolve("away");
    WitnessStore store = new LocationStore(new LocalFile(folder));
    WitnessStore goesAfterALook =
        (WitnessStore)
            Proxy.newProxyInstance(
                WitnessStore.class.getClassLoader(),
                new Class<?>[] {WitnessStore.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(store, arguments);
                  if (method.getName().equals("exists") && Files.notExists(away)) {
                    Files.move(folder, away);
                  }
                  return result;
                });
    LeaseNotes notes = Witness.named(goesAfterALook).leaseNotes(new SystemScheduler());

    var _ = catchThrowable(() -> notes.add(7));

    assertThat(away).exists();
    KnownIssue.expectFailure(
        "lease-notes-make-the-witness-again", () -> assertThat(folder).doesNotExist());
  }
}
