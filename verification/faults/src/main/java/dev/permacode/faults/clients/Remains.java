package dev.permacode.faults.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.records.BackupManifest;
import dev.permacode.records.Frame;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Searches files for the bytes of values that were erased. */
final class Remains {
  private Remains() {}

  /** Names the files below the folders that have any of the texts, in any case. */
  static List<String> of(Collection<String> texts, List<Path> folders) {
    List<String> found = new ArrayList<>();
    folders.forEach(folder -> search(folder.toFile(), texts, found));
    return found;
  }

  private static void search(File file, Collection<String> texts, List<String> found) {
    File[] entries = file.listFiles();
    if (entries != null) {
      Stream.of(entries).forEach(entry -> search(entry, texts, found));
      return;
    }
    try {
      String bytes = readable(file.toPath()).toLowerCase(Locale.ROOT);
      texts.stream()
          .filter(text -> bytes.contains(text.toLowerCase(Locale.ROOT)))
          .forEach(text -> found.add(file + " has " + text));
    } catch (NoSuchFileException justDeleted) {
      // So nothing remains in it.
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException(file.toString(), e);
    }
  }

  /** A backup's manifest counts with all that its keys open. */
  private static String readable(Path file) throws IOException, GeneralSecurityException {
    byte[] bytes = Files.readAllBytes(file);
    StringBuilder all = new StringBuilder(new String(bytes, ISO_8859_1));
    if (file.toString().endsWith(".manifest")) {
      BackupManifest manifest = Frame.decode(BackupManifest.class, bytes, file.toString());
      List<BackupManifest.Part> parts = new ArrayList<>(manifest.parts());
      for (BackupManifest.PartsFile page : manifest.partsFiles()) {
        byte[] frame =
            cipherOf(page.key()).doFinal(Files.readAllBytes(file.resolveSibling(page.name())));
        parts.addAll(Frame.decode(BackupManifest.PartsPage.class, frame, page.name()).parts());
      }
      for (BackupManifest.Part part : parts) {
        byte[] blocks = Files.readAllBytes(file.resolveSibling(part.name()));
        int offset = 0;
        for (BackupManifest.Block block : part.blocks()) {
          all.append(
              new String(
                  cipherOf(block.key()).doFinal(blocks, offset, block.length()), ISO_8859_1));
          offset += block.length();
        }
      }
    }
    return all.toString();
  }

  private static Cipher cipherOf(String key) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
    cipher.init(
        Cipher.DECRYPT_MODE,
        new SecretKeySpec(HexFormat.of().parseHex(key), "AES"),
        new IvParameterSpec(new byte[16]));
    return cipher;
  }
}
